package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage.FetchFinished;
import io.tidewater.log.copy.LogMessage.FinishedFetched;
import io.tidewater.log.store.finished.FinishedJobs;
import io.tidewater.log.store.finished.TableMend;
import io.tidewater.platform.Platform;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mends a replica's damaged tables of finished jobs, one at a time, from all of its peers. */
public final class FinishedRepair {
  /** Reads wait for a mend, so a silent minority is soon done without. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final long ASK_EVERY_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(FinishedRepair.class);

  /** How far a peer has answered. */
  private record Progress(long from, boolean hasGaps) {}

  private final int shard;
  private final FinishedJobs finished;
  private final Group group;
  private final Platform platform;
  private final int replyBytes;
  private final Map<Integer, Progress> awaited = new TreeMap<>();
  private @Nullable TableMend mend;
  private boolean busy;
  private long askAtMillis;
  private long giveUpAtMillis;
  private long retryAtMillis = Long.MIN_VALUE;

  public FinishedRepair(
      int shard, FinishedJobs finished, Group group, Platform platform, int replyBytes) {
    this.shard = shard;
    this.finished = finished;
    this.group = group;
    this.platform = platform;
    this.replyBytes = replyBytes;
  }

  public void tick(boolean peersCanAnswer) {
    if (mend == null) {
      busy =
          busy || finished.beginMend(now() >= retryAtMillis, read -> begin(read, peersCanAnswer));
    } else if (!finished.needs(mend)) {
      end();
    } else if (now() >= giveUpAtMillis) {
      if (hasHeardMost()) {
        finished.giveUp(mend);
        retryAtMillis = now() + (awaited.isEmpty() ? RETRY_MILLIS : PATIENCE_MILLIS);
      }
      end();
    } else if (now() >= askAtMillis) {
      askAtMillis = now() + ASK_EVERY_MILLIS;
      awaited.forEach((peer, progress) -> ask(peer, progress.from));
    }
  }

  /** Until then the shard serves nothing, so reads lose nothing by waiting. */
  private boolean hasHeardMost() {
    return awaited.isEmpty() || 2 * awaited.size() < group.voters().size();
  }

  private void begin(TableMend read, boolean peersCanAnswer) {
    LOG.warn("Shard {}: a table of finished jobs is damaged on this disk", shard);
    mend = read;
    askAtMillis = now();
    giveUpAtMillis = now() + PATIENCE_MILLIS;
    if (read.hasAll()) {
      finished.rewrite(read);
    } else if (peersCanAnswer) {
      group.voters().forEach(voter -> awaited.put(voter, new Progress(read.from(), false)));
      awaited.remove(platform.self());
    }
  }

  private void end() {
    mend = null;
    busy = false;
    awaited.clear();
  }

  private void ask(int peer, long from) {
    platform.network().send(peer, new FetchFinished(shard, from));
  }

  public void serve(int asker, FetchFinished request) {
    finished.readForPeer(
        request.from(),
        replyBytes,
        (read, hasGaps) ->
            platform
                .network()
                .send(
                    asker,
                    new FinishedFetched(
                        shard, request.from(), read.records(), read.below(), hasGaps)));
  }

  public void receive(int peer, FinishedFetched reply) {
    TableMend current = mend;
    if (current != null && awaited.containsKey(peer)) {
      finished.gather(current, reply.records(), () -> advance(current, peer, reply));
    }
  }

  private void advance(TableMend gathering, int peer, FinishedFetched reply) {
    Progress before = awaited.get(peer);
    if (mend == null || !mend.equals(gathering) || before == null || before.from != reply.from()) {
      return;
    }
    giveUpAtMillis = now() + PATIENCE_MILLIS;
    boolean hasGaps = before.hasGaps || reply.hasGaps();
    boolean isThrough = reply.below() > mend.through();
    if (!isThrough && reply.below() > reply.from()) {
      awaited.put(peer, new Progress(reply.below(), hasGaps));
      ask(peer, reply.below());
      return;
    }
    awaited.remove(peer);
    // What a peer with no gaps lacks has expired.
    if ((isThrough && !hasGaps) || (awaited.isEmpty() && mend.hasAll())) {
      awaited.clear();
      finished.rewrite(mend);
    }
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
