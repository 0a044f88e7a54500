package io.tidewater.log.store;

import io.tidewater.log.store.IdFilters.Probe;
import io.tidewater.log.store.RecordReader.Extent;
import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** The jobs that have some IDs. It is good only within the callback that is given it. */
public final class IdMatches {
  private record Match(String id, Rows.Stored row) {}

  private final ShardStore store;
  private final Long2ObjectHashMap<List<Match>> coldByHash = new Long2ObjectHashMap<>();

  /** Jobs that have one of the hashes, and whose IDs could not be read. */
  private final List<Rows.Stored> damaged = new ArrayList<>();

  private IdMatches(ShardStore store) {
    this.store = store;
  }

  static void find(ShardStore store, long[] hashes, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store);
    List<Probe> probes = store.ids.filters.probesFor(hashes);

    if (probes.isEmpty()) {
      done.accept(matches);
    } else {
      store.gate.run(
          Pool.LOOKUP,
          () -> matches.read(probes),
          damaged -> {
            store.damaged.addAll(damaged);
            done.accept(matches);
          });
    }
  }

  /** Blocks. Returns the numbers of the records that are damaged. */
  private List<Long> read(List<Probe> probes) throws IOException {
    LongArrayList withoutId = new LongArrayList();
    for (Probe probe : probes) {
      long[] hashes = probe.hashes().toLongArray();
      Arrays.sort(hashes);
      for (int i = 0; i < hashes.length; i++) {
        if (i == 0 || hashes[i] != hashes[i - 1]) {
          readBucket(probe, hashes[i], withoutId);
        }
      }
    }
    return withoutId.isEmpty()
        ? List.of()
        : readRecords(withoutId.longStream().sorted().distinct().toArray());
  }

  private void readBucket(Probe probe, long hash, LongArrayList withoutId) throws IOException {
    IdTable table = probe.table();
    long key = IdTable.keyOf(hash);
    for (IdEntries run :
        store.index.ids.read(table, probe.directory(), table.bucketOf(key), table.bucketOf(key))) {
      for (int entry = 0; entry < run.end(); entry = run.after(entry)) {
        long head = run.headOf(entry);
        if (table.fingerprintOf(head) == table.fingerprintOf(key)) {
          IdEntries.Described job = run.describe(entry, table.sequenceOf(head), hash);
          if (job.id() != null) {
            add(job.id(), hash, withStatus(new Rows.Stored(job.slot(), 0, null)));
          } else {
            withoutId.addLong(job.slot().sequence());
          }
        }
      }
    }
  }

  private List<Long> readRecords(long[] sequences) throws IOException {
    Map<Long, Rows.Stored> rows = new HashMap<>();
    List<Extent> extents = new ArrayList<>();
    for (Rows.Stored row : store.index.slots.locate(sequences)) {
      rows.put(row.slot().sequence(), withStatus(row));
      extents.add(Extent.of(row));
    }

    List<Long> unreadable =
        store.reader.read(
            extents,
            (extent, bytes, offset) -> {
              Rows.Stored row = Objects.requireNonNull(rows.get(extent.sequence()));
              byte[] id = JobRecords.headAt(bytes, offset).id();
              add(new String(id, StandardCharsets.UTF_8), row.slot().hash(), row);
            });
    unreadable.forEach(sequence -> damaged.add(Objects.requireNonNull(rows.get(sequence))));
    return unreadable;
  }

  private Rows.Stored withStatus(Rows.Stored plain) throws IOException {
    long sequence = plain.slot().sequence();
    Rows.Stored changed =
        store.index.slots.mayHaveStatusRow(sequence) ? store.index.readStatus(sequence) : null;
    return changed != null ? changed : plain;
  }

  private void add(String id, long hash, Rows.Stored row) {
    coldByHash.computeIfAbsent(hash, (long _) -> new ArrayList<>(1)).add(new Match(id, row));
  }

  /** IDs are compared whole. */
  public List<JobRef> of(String id, long hash) {
    List<JobRef> hot = store.hot.withId(id, hash);
    List<Match> matches = coldByHash.get(hash);
    if (matches == null) {
      return hot;
    }

    List<JobRef> jobs = new ArrayList<>(matches.size() + hot.size());
    for (Match match : matches) {
      JobRef job = match.id().equals(id) ? store.cold.current(match.row()) : null;
      if (job != null) {
        jobs.add(job);
      }
    }
    jobs.addAll(hot);
    return jobs;
  }

  /**
   * The jobs with the ID's hash that are known to be damaged. Those whose IDs only a peer's copy
   * can tell are not among {@link #of}.
   */
  public List<JobRef> damagedWith(long hash) {
    if (store.damaged.isEmpty()) {
      return List.of();
    }
    return store.cold.current(
        Stream.concat(
                damaged.stream().filter(row -> row.slot().hash() == hash),
                coldByHash.getOrDefault(hash, List.of()).stream()
                    .map(Match::row)
                    .filter(row -> store.damaged.contains(row.slot().sequence())))
            .toList());
  }
}
