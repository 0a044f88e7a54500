package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage.FetchFinished;
import io.tidewater.log.copy.LogMessage.FinishedFetched;
import io.tidewater.log.store.entry.Finished;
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

  /** How far a peer has answered, and the number of the oldest record that it has sent. */
  private record Progress(long from, long oldest, boolean hasGaps) {}

  private final int shard;
  private final FinishedJobs finished;
  private final Group group;
  private final Platform platform;
  private final int replyBytes;
  private final Map<Integer, Progress> awaited = new TreeMap<>();
  private @Nullable TableMend mend;
  private boolean busy;
  private boolean metWholePeer;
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

  public void tick() {
    if (mend == null) {
      busy = busy || finished.beginMend(now() >= retryAtMillis, this::begin);
    } else if (!finished.needs(mend)) {
      end();
    } else if (now() >= giveUpAtMillis) {
      if (hasHeardMost()) {
        finished.giveUp(mend, awaited.isEmpty());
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

  private void begin(TableMend read) {
    LOG.warn("Shard {}: a table of finished jobs is damaged on this disk", shard);
    mend = read;
    askAtMillis = now();
    giveUpAtMillis = now() + PATIENCE_MILLIS;
    if (read.hasAll()) {
      finished.rewrite(read);
    } else {
      group
          .voters()
          .forEach(voter -> awaited.put(voter, new Progress(read.from(), Long.MAX_VALUE, false)));
      awaited.remove(platform.self());
    }
  }

  private void end() {
    mend = null;
    busy = false;
    metWholePeer = false;
    awaited.clear();
  }

  private void ask(int peer, long from) {
    platform.network().send(peer, new FetchFinished(shard, from));
  }

  public void serve(int asker, FetchFinished request, long lastHash) {
    finished.readForPeer(
        request.from(),
        replyBytes,
        (read, hasGaps) ->
            platform
                .network()
                .send(
                    asker,
                    new FinishedFetched(
                        shard, request.from(), read.records(), read.below(), hasGaps, lastHash)));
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
    long oldest =
        reply.records().stream().mapToLong(Finished::number).reduce(before.oldest, Math::min);
    boolean isThrough = reply.below() > mend.through();
    if (!isThrough && reply.below() > reply.from()) {
      awaited.put(peer, new Progress(reply.below(), oldest, hasGaps));
      ask(peer, reply.below());
      return;
    }
    awaited.remove(peer);
    mend.doWithoutAbove(reply.lastHash());
    metWholePeer |= isThrough && !hasGaps && mend.needsNoneBelow(oldest);
    // A peer does not know of gaps from before its start, or that it copied in a catch-up. So a
    // record counts as shed only if none has it.
    if (mend.hasAll()
        ? metWholePeer || awaited.isEmpty()
        : metWholePeer
            && awaited.isEmpty()
            && mend.mayHaveShrunkBy(platform.clock().passedMillis())) {
      awaited.clear();
      finished.rewrite(mend);
    }
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
