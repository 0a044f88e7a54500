package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.store.Damage;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Platform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mends a replica's damaged records from its peers, and looks for more at a throttled rate. */
public final class Repair {
  private static final long ASK_EVERY_MILLIS = 100;
  private static final int JOBS_PER_FETCH = 512;
  private static final long SCRUB_BYTES_PER_MILLI = 2_000;
  private static final long SCRUB_REST_MILLIS = 3_000;
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

  private final int shard;
  private final ShardStore store;
  private final Group group;
  private final Platform platform;
  private final Damage damage;
  private final StoreReads reads;
  private final int replyBytes;
  private long askAtMillis;
  private long scrubAtMillis;
  private boolean rechecking;
  private boolean warned;

  public Repair(int shard, ShardStore store, Group group, Platform platform, int replyBytes) {
    this.shard = shard;
    this.store = store;
    this.group = group;
    this.platform = platform;
    this.replyBytes = replyBytes;
    damage = new Damage(store);
    reads = new StoreReads(store);
    askAtMillis = platform.clock().monotonicMillis();
    scrubAtMillis = askAtMillis + SCRUB_REST_MILLIS;
  }

  /** Empty unless jobs are damaged here. */
  public String trouble() {
    if (damage.count() == 0) {
      return "";
    }
    return damage.count()
        + " jobs are damaged on this disk, and "
        + (peers().isEmpty() || store.hasOnlyLastingDamage()
            ? "have no other copy; listings show them with a last error that starts with \"damaged\""
            : "wait for a peer's copy");
  }

  private List<Integer> peers() {
    return group.voters().stream().filter(voter -> voter != platform.self()).toList();
  }

  private void warn() {
    if (!warned && damage.count() > 0) {
      LOG.warn("Shard {}: {}", shard, trouble());
      warned = true;
    }
  }

  public void tick() {
    long now = platform.clock().monotonicMillis();
    if (now >= scrubAtMillis) {
      scrubAtMillis = Long.MAX_VALUE;
      damage.scrubNext(bytes ->
          scrubAtMillis =
              platform.clock().monotonicMillis()
                  + (bytes == 0
                      ? SCRUB_REST_MILLIS
                      : bytes / SCRUB_BYTES_PER_MILLI + ASK_EVERY_MILLIS));
    }
    if (damage.count() > 0 && now >= askAtMillis) {
      askAtMillis = now + ASK_EVERY_MILLIS;
      if (!rechecking) {
        rechecking = true;
        damage.recheck(
            JOBS_PER_FETCH,
            () -> {
              rechecking = false;
              // A replica that knows no voters has yet to learn whom to ask.
              if (!group.voters().isEmpty()) {
                damage.judge(peers());
              }
            });
      }
      ask(damage.wanted(JOBS_PER_FETCH));
    }
    warned &= damage.count() > 0;
  }

  private void ask(long[] wanted) {
    if (wanted.length == 0) {
      return;
    }
    warn();
    peers().forEach(peer -> platform.network().send(peer, new LogMessage.Fetch(shard, wanted)));
  }

  public void serve(int asker, LogMessage.Fetch request) {
    // The asker would give up a record that is still in this replica's log.
    long knownBelow = group.hasEntriesToApply() ? store.nextSequence() : Long.MAX_VALUE;
    long[] lacking =
        Arrays.stream(request.sequences())
            .filter(each -> each < knownBelow && damage.lacks(each))
            .toArray();
    reads.find(
        Arrays.stream(request.sequences()).filter(each -> !damage.lacks(each)).toArray(),
        found -> {
          // The start varies, or jobs that are damaged here too would block the rest.
          List<JobRef> jobs = new ArrayList<>(found.values());
          Collections.shuffle(jobs, platform.random());
          int count = 0;
          for (long bytes = 0; count < jobs.size() && bytes < replyBytes; count++) {
            bytes += jobs.get(count).length();
          }
          reads.loadRecords(
              jobs.subList(0, count),
              records ->
                  platform
                      .network()
                      .send(
                          asker,
                          new LogMessage.Fetched(shard, List.copyOf(records.values()), lacking)));
        });
  }

  public void receive(int from, LogMessage.Fetched reply) {
    reply.records().forEach(damage::mend);
    if (reply.lacking() != null) {
      damage.noteLackedBy(from, reply.lacking());
    }
  }
}
