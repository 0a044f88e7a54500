package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.log.store.Damage;
import io.tidewater.log.store.Debt;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Platform;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Fetches records that this replica owes, a page at a time from one peer after another, and serves
 * its peers' requests.
 */
final class OwedFetches implements Debt.Holders {
  private static final int JOBS_PER_REQUEST = 1_024;
  private static final long PATIENCE_MILLIS_MIN = 1_000;
  private static final long PATIENCE_MILLIS_MAX = 8_000;

  private static final class Fetch {
    final TreeSet<Long> unasked = new TreeSet<>();
    final List<Long> forNextPeer = new ArrayList<>();
    final Map<Long, byte[]> records = new HashMap<>();
    final ArrayDeque<Integer> peers;
    final Consumer<Map<Long, byte[]>> done;
    long giveUpAtMillis;

    Fetch(List<Integer> peers, Consumer<Map<Long, byte[]>> done) {
      this.peers = new ArrayDeque<>(peers);
      this.done = done;
    }
  }

  private final ShardStore store;
  private final Group group;
  private final Platform platform;
  private final Damage damage;
  private final StoreReads reads;
  private final int replyBytes;
  private final Map<Long, Fetch> awaited = new LinkedHashMap<>();
  private long patienceMillis = PATIENCE_MILLIS_MIN;
  private long silences;
  private boolean stopped;

  /** It is asked last: it leads and is busy, or it led and may be gone, or it has just failed. */
  private int shunned;

  private int leader;

  OwedFetches(ShardStore store, Group group, Damage damage, int replyBytes) {
    this.store = store;
    this.group = group;
    this.damage = damage;
    this.replyBytes = replyBytes;
    platform = store.storage().platform();
    reads = new StoreReads(store);
  }

  @Override
  public void fetch(long[] sequences, Consumer<Map<Long, byte[]>> done) {
    List<Integer> peers =
        group.voters().stream()
            .filter(voter -> voter != platform.self())
            .sorted(Comparator.comparing(voter -> voter == shunned))
            .toList();
    Fetch fetch = new Fetch(peers, done);
    Arrays.stream(sequences).forEach(fetch.unasked::add);
    proceed(fetch);
  }

  private void proceed(Fetch fetch) {
    if (fetch.unasked.isEmpty()) {
      turnToNextPeer(fetch);
    }
    if (fetch.unasked.isEmpty() || fetch.peers.isEmpty() || stopped) {
      fetch.done.accept(fetch.records);
      return;
    }
    long id = platform.random().nextLong();
    long[] wanted =
        fetch.unasked.stream().limit(JOBS_PER_REQUEST).mapToLong(Long::longValue).toArray();
    fetch.giveUpAtMillis = store.nowMillis() + patienceMillis;
    awaited.put(id, fetch);
    platform
        .network()
        .send(fetch.peers.element(), new LogMessage.FetchOwed(store.shard(), id, wanted));
  }

  private static void turnToNextPeer(Fetch fetch) {
    fetch.peers.poll();
    fetch.unasked.addAll(fetch.forNextPeer);
    fetch.forNextPeer.clear();
  }

  void receive(int from, LogMessage.OwedFetched reply) {
    Fetch fetch = awaited.remove(reply.id());
    if (fetch == null) {
      return;
    }
    for (byte[] record : reply.records()) {
      long sequence = JobRecords.sequenceAt(record, 0);
      if (JobRecords.isIntact(record, 0, record.length, sequence)
          && fetch.unasked.remove(sequence)) {
        fetch.records.put(sequence, record);
      }
    }
    while (!fetch.unasked.isEmpty() && fetch.unasked.first() <= reply.through()) {
      fetch.forNextPeer.add(fetch.unasked.removeFirst());
    }
    if (reply.records().isEmpty()) {
      shunned = from;
    } else {
      patienceMillis = Math.max(PATIENCE_MILLIS_MIN, patienceMillis / 2);
    }
    proceed(fetch);
  }

  void tick() {
    if (group.leader() != leader && group.leader() != 0) {
      leader = group.leader();
      shunned = leader == platform.self() ? shunned : leader;
    }
    if (awaited.isEmpty()) {
      return;
    }
    List<Long> overdue =
        awaited.entrySet().stream()
            .filter(each -> stopped || store.nowMillis() >= each.getValue().giveUpAtMillis)
            .map(Map.Entry::getKey)
            .toList();
    if (!overdue.isEmpty()) {
      silences++;
      patienceMillis = Math.min(PATIENCE_MILLIS_MAX, 2 * patienceMillis);
    }
    for (Fetch fetch : overdue.stream().map(awaited::remove).toList()) {
      shunned = fetch.peers.element();
      turnToNextPeer(fetch);
      proceed(fetch);
    }
  }

  /** It grows whenever a peer has failed to answer in time. */
  long silences() {
    return silences;
  }

  /** Ends the fetches, for the reads that wait on them. */
  void stop() {
    stopped = true;
    tick();
  }

  /** Only from this disk, or two debtors would ask each other for ever. */
  void serve(int asker, LogMessage.FetchOwed request) {
    long[] sequences = request.sequences();
    reads.find(
        Arrays.stream(sequences).filter(each -> !damage.lacks(each)).toArray(),
        found -> {
          List<JobRef> jobs = new ArrayList<>();
          int count = 0;
          for (long bytes = 0; count < sequences.length && bytes < replyBytes; count++) {
            JobRef job = found.get(sequences[count]);
            if (job != null && !damage.lacks(job.sequence())) {
              jobs.add(job);
              bytes += job.length();
            }
          }
          long through = count == 0 ? 0 : sequences[count - 1];
          reads.loadRecords(
              jobs,
              records ->
                  platform
                      .network()
                      .send(
                          asker,
                          new LogMessage.OwedFetched(
                              store.shard(),
                              request.id(),
                              List.copyOf(records.values()),
                              through)));
        });
  }
}
