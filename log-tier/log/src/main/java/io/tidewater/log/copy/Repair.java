package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.store.Damage;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Platform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mends a replica's damaged records from its peers, and looks for more at a throttled rate. */
public final class Repair {
  private static final long ASK_EVERY_MILLIS = 100;
  private static final int JOBS_PER_FETCH = 512;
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
  private boolean scanning;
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

  public Damage damage() {
    return damage;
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
              bytes == 0
                  ? platform.clock().monotonicMillis() + SCRUB_REST_MILLIS
                  : store.storage().scrubPace().nextTurnAfter(bytes));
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
    NavigableSet<Long> unapplied = new TreeSet<>();
    Arrays.stream(request.sequences())
        .filter(each -> each >= store.nextSequence())
        .forEach(unapplied::add);
    long[] applied =
        Arrays.stream(request.sequences()).filter(each -> !unapplied.contains(each)).toArray();
    if (applied.length > 0) {
      serveFromStore(asker, applied);
    }
    if (!unapplied.isEmpty() && !scanning) {
      serveFromLog(asker, unapplied);
    }
  }

  /**
   * The asker gives up a record that every peer lacks. Waiting to hear what has committed could
   * take for ever, as this replica may need the asker's placeholder in order to catch up.
   */
  private void serveFromLog(int asker, NavigableSet<Long> unmet) {
    scanning = true;
    List<byte[]> records = new ArrayList<>();
    group.scanUnapplied(
        entry -> {
          long sequence = 0;
          int end = EntryBuilder.recordsEnd(entry);
          for (int at = EntryBuilder.RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
            sequence = JobRecords.sequenceAt(entry, at);
            if (unmet.remove(sequence)) {
              records.add(Arrays.copyOfRange(entry, at, at + JobRecords.lengthAt(entry, at)));
              cutToReply(records, record -> record.length);
            }
          }
          return unmet.higher(sequence) != null;
        },
        () -> {
          scanning = false;
          long[] lacking =
              unmet.stream().mapToLong(Long::longValue).filter(damage::lacks).toArray();
          platform
              .network()
              .send(asker, new LogMessage.Fetched(shard, List.of(), lacking, records));
        });
  }

  private void serveFromStore(int asker, long[] sequences) {
    long[] lacking = Arrays.stream(sequences).filter(damage::lacks).toArray();
    reads.find(
        Arrays.stream(sequences).filter(each -> !damage.lacks(each)).toArray(),
        found -> {
          List<JobRef> jobs = new ArrayList<>(found.values());
          cutToReply(jobs, JobRef::length);
          reads.loadRecords(
              jobs,
              records ->
                  platform
                      .network()
                      .send(
                          asker,
                          new LogMessage.Fetched(
                              shard, List.copyOf(records.values()), lacking, null)));
        });
  }

  /** The choice varies, or records that are of no use to the asker would block the rest. */
  private <T> void cutToReply(List<T> items, ToIntFunction<T> length) {
    Collections.shuffle(items, platform.random());
    int count = 0;
    for (long bytes = 0; count < items.size() && bytes < replyBytes; count++) {
      bytes += length.applyAsInt(items.get(count));
    }
    items.subList(count, items.size()).clear();
  }

  public void receive(int from, LogMessage.Fetched reply) {
    reply.records().forEach(damage::mend);
    if (reply.lacking() != null) {
      damage.noteLackedBy(from, reply.lacking());
    }
    if (reply.unapplied() != null) {
      mendIfTheSame(from, reply.unapplied());
    }
  }

  private void mendIfTheSame(int from, List<byte[]> records) {
    reads.find(
        records.stream().mapToLong(record -> JobRecords.sequenceAt(record, 0)).sorted().toArray(),
        found -> {
          for (byte[] record : records) {
            long sequence = JobRecords.sequenceAt(record, 0);
            JobRef job = found.get(sequence);
            if (job != null
                && JobRecords.isIntact(record, 0, record.length, sequence)
                && job.hash() == JobRecords.hashAt(record, 0)
                && job.enqueuedAtMillis() == JobRecords.headAt(record, 0).enqueuedAtMillis()) {
              damage.mend(record);
            } else {
              damage.noteLackedBy(from, new long[] {sequence});
            }
          }
        });
  }
}
