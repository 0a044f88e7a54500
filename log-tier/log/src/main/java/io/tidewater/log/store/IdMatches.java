package io.tidewater.log.store;

import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.ids.IdEntries;
import io.tidewater.log.store.ids.IdFilters.Filtered;
import io.tidewater.log.store.ids.IdFilters.Probe;
import io.tidewater.log.store.ids.IdTable;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Background;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.JobKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  private final ColdLanes.Names names;

  private IdMatches(ShardStore store) {
    this.store = store;
    names = store.cold().lanes().names();
  }

  static void find(ShardStore store, List<ScopedId> ids, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store);
    List<Probe> probes = probesFor(store.ids().filters().tables(), ids);
    if (probes.isEmpty()) {
      done.accept(matches);
    } else {
      matches.read(Pool.LOOKUP, () -> probes, done);
    }
  }

  /** Tries each queue that has jobs here, in the background, where it holds up no enqueue. */
  static void findInEveryQueue(ShardStore store, String id, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store);
    List<Filtered> tables = store.ids().filters().tables();
    if (tables.isEmpty()) {
      done.accept(matches);
      return;
    }
    // Hot jobs count too, since a table lists them shortly before their lanes turn cold.
    Set<String> queues = store.hot().queues();

    matches.read(
        Pool.PROMPT_READ,
        () -> {
          long hash = JobKey.hashOf(id);
          store.index().lanes().forEachQueue(queues::add);
          return probesFor(
              tables, queues.stream().map(queue -> new ScopedId(queue, id, hash)).toList());
        },
        done);
  }

  private static List<Probe> probesFor(List<Filtered> tables, List<ScopedId> ids) {
    List<Probe> probes = new ArrayList<>();
    tables.forEach(table -> table.addProbes(ids, probes));
    return probes;
  }

  private void read(Pool pool, Background.Task<List<Probe>> probes, Consumer<IdMatches> done) {
    store
        .gate()
        .run(
            pool,
            () -> {
              List<Long> unreadable = read(probes.run());
              names.read(damaged);
              for (List<Match> matches : coldByHash.values()) {
                names.read(matches.stream().map(Match::row).toList());
              }
              return unreadable;
            },
            unreadable -> {
              store.noteDamaged(unreadable);
              done.accept(this);
            });
  }

  /** Blocks. Returns the numbers of the records that are damaged. */
  private List<Long> read(List<Probe> probes) throws IOException {
    LongArrayList withoutId = new LongArrayList();
    for (Probe probe : probes) {
      readBucket(probe, withoutId);
    }
    return withoutId.isEmpty()
        ? List.of()
        : readRecords(withoutId.longStream().sorted().distinct().toArray());
  }

  private void readBucket(Probe probe, LongArrayList withoutId) throws IOException {
    IdTable table = probe.table();
    long key = probe.key();
    long hash = probe.hash();
    for (IdEntries run :
        store
            .ids()
            .rows()
            .read(table, probe.directory(), table.bucketOf(key), table.bucketOf(key))) {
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
    for (Rows.Stored row : store.index().slots().locate(sequences)) {
      rows.put(row.slot().sequence(), withStatus(row));
      extents.add(Extent.of(row));
    }

    List<Long> unreadable =
        store
            .reader()
            .read(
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
    Rows.Stored changed = store.index().findStatus(plain.slot().sequence());
    return changed != null ? changed : plain;
  }

  private void add(String id, long hash, Rows.Stored row) {
    coldByHash.computeIfAbsent(hash, (long _) -> new ArrayList<>(1)).add(new Match(id, row));
  }

  /** IDs are compared whole. */
  public List<JobRef> of(ScopedId id) {
    return withCold(store.hot().withId(id), id.id(), id.hash(), id.queue()::equals);
  }

  /** Like {@link #of}, after a search in every queue. */
  public List<JobRef> inEveryQueue(String id, long hash) {
    List<JobRef> hot = new ArrayList<>();
    store
        .hot()
        .queues()
        .forEach(queue -> hot.addAll(store.hot().withId(new ScopedId(queue, id, hash))));
    return withCold(hot, id, hash, _ -> true);
  }

  private List<JobRef> withCold(List<JobRef> hot, String id, long hash, Predicate<String> queues) {
    List<Match> matches = coldByHash.get(hash);
    if (matches == null) {
      return hot;
    }

    List<JobRef> jobs = new ArrayList<>(matches.size() + hot.size());
    for (Match match : matches) {
      JobRef job =
          match.id().equals(id)
              ? store.cold().current(match.row(), names.of(match.row().slot().lane()))
              : null;
      if (job != null && queues.test(job.name().queue())) {
        jobs.add(job);
      }
    }
    jobs.addAll(hot);
    return jobs;
  }

  /** Those of {@link #damagedWith(long)} that are in the ID's queue. */
  public List<JobRef> damagedWith(ScopedId id) {
    List<JobRef> jobs = damagedWith(id.hash());
    return jobs.isEmpty()
        ? jobs
        : jobs.stream().filter(job -> job.name().queue().equals(id.queue())).toList();
  }

  /**
   * The jobs with the ID's hash that are known to be damaged. Those whose IDs only a peer's copy
   * can tell are not among {@link #of}.
   */
  public List<JobRef> damagedWith(long hash) {
    if (store.damaged().isEmpty()) {
      return List.of();
    }
    return store
        .cold()
        .current(
            Stream.concat(
                    damaged.stream().filter(row -> row.slot().hash() == hash),
                    coldByHash.getOrDefault(hash, List.of()).stream()
                        .map(Match::row)
                        .filter(row -> store.damaged().contains(row.slot().sequence())))
                .toList(),
            names);
  }
}
