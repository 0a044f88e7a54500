package io.tidewater.log.store;

import io.tidewater.log.store.RecordReader.Extent;
import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** The jobs that have some IDs. It is good only within the callback that is given it. */
public final class IdMatches {
  private record Probe(IdTable table, long key) {}

  private final ShardStore store;
  private final Map<String, List<Rows.Stored>> cold = new HashMap<>();

  /** Jobs that have one of the hashes, and whose IDs could not be read. */
  private final List<Rows.Stored> damaged = new ArrayList<>();

  private IdMatches(ShardStore store) {
    this.store = store;
  }

  static void find(ShardStore store, long[] hashes, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store);
    List<Probe> probes = new ArrayList<>();
    for (IdTable table : store.ids.tables()) {
      store.ids.filters.forEachMaybe(table, hashes, key -> probes.add(new Probe(table, key)));
    }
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
    LongArrayList sequences = new LongArrayList();
    for (Probe probe : probes) {
      store.index.ids.find(probe.table(), probe.key(), sequences);
    }
    if (sequences.isEmpty()) {
      return List.of();
    }
    Map<Long, Rows.Stored> rows = new HashMap<>();
    List<Extent> extents = new ArrayList<>();
    for (Rows.Stored row :
        store.index.locate(sequences.longStream().sorted().distinct().toArray())) {
      Rows.Stored changed = store.index.readStatus(row.slot().sequence());
      rows.put(row.slot().sequence(), changed != null ? changed : row);
      extents.add(Extent.of(row));
    }
    List<Long> unreadable =
        store.reader.read(
            extents,
            (extent, bytes, offset) ->
                cold.computeIfAbsent(
                        new String(JobRecords.headAt(bytes, offset).id(), StandardCharsets.UTF_8),
                        _ -> new ArrayList<>())
                    .add(Objects.requireNonNull(rows.get(extent.sequence()))));
    unreadable.forEach(sequence -> damaged.add(Objects.requireNonNull(rows.get(sequence))));
    return unreadable;
  }

  /** IDs are compared whole. */
  public List<JobRef> of(String id, long hash) {
    List<JobRef> hot = store.hot.withId(id, hash);
    List<Rows.Stored> rows = cold.isEmpty() ? null : cold.get(id);
    if (rows == null) {
      return hot;
    }
    List<JobRef> jobs = store.cold.current(rows);
    jobs.addAll(hot);
    return jobs;
  }

  /** The jobs that have the ID's hash, and whose own IDs only a peer's copy can tell. */
  public List<JobRef> damagedWith(long hash) {
    return damaged.isEmpty()
        ? List.of()
        : store.cold.current(damaged.stream().filter(row -> row.slot().hash() == hash).toList());
  }
}
