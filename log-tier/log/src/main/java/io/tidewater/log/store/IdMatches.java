package io.tidewater.log.store;

import io.tidewater.log.store.Namesakes.Match;
import io.tidewater.log.store.Namesakes.Wanted;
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
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The jobs that have some IDs. It is good only within the callback that is given it. */
public final class IdMatches {
  private static final int RECORDS_PER_READ = 4_096;

  private record Unreadable(Probe probe, Rows.Stored row) {}

  private final ShardStore store;
  private final Long2ObjectHashMap<List<Match>> coldByHash = new Long2ObjectHashMap<>();

  /** Jobs that have one of the hashes, and whose IDs could not be read. */
  private final List<Unreadable> damaged = new ArrayList<>();

  private final Namesakes namesakes;
  private ColdLanes.Names names;

  private final OwedIds owed;
  private @Nullable Set<String> hotQueues;

  private IdMatches(ShardStore store, Wanted wanted, OwedIds owed) {
    this.store = store;
    this.owed = owed;
    namesakes = new Namesakes(wanted, this::withStatus, store.storage().fileBytesMax() / 32);
    names = store.cold().lanes().names();
  }

  static void find(ShardStore store, List<ScopedId> ids, Wanted wanted, Consumer<IdMatches> done) {
    find(store, ids, wanted, new OwedIds(), done);
  }

  private static void find(
      ShardStore store, List<ScopedId> ids, Wanted wanted, OwedIds owed, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store, wanted, owed);
    List<Probe> probes = probesFor(store.ids().filters().tables(), ids);
    if (probes.isEmpty()) {
      done.accept(matches);
    } else {
      matches.read(
          Pool.LOOKUP,
          () -> probes,
          () -> {
            List<Probe> current = probesFor(store.ids().filters().tables(), ids);
            return () -> current;
          },
          () ->
              matches.end(() -> done.accept(matches), () -> find(store, ids, wanted, owed, done)));
    }
  }

  static void findAllOfFirst(ShardStore store, List<ScopedId> ids, ObjIntConsumer<IdMatches> done) {
    findAllOfFirst(store, ids, new OwedIds(), done);
  }

  private static void findAllOfFirst(
      ShardStore store, List<ScopedId> ids, OwedIds owed, ObjIntConsumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store, Wanted.latest(_ -> false).and(_ -> true), owed);
    List<Filtered> tables = store.ids().filters().tables();
    if (probesFor(tables, ids).isEmpty()) {
      done.accept(matches, ids.size());
      return;
    }

    store
        .gate()
        .run(
            Pool.LOOKUP,
            () -> matches.readUntilFull(tables, ids),
            count ->
                matches.end(
                    () -> done.accept(matches, count),
                    () -> findAllOfFirst(store, ids, owed, done)));
  }

  /** Blocks. Returns how many of the IDs it has read. */
  private int readUntilFull(List<Filtered> tables, List<ScopedId> ids) throws IOException {
    Set<Probe> made = new HashSet<>();
    int count = 0;
    for (; count < ids.size() && !namesakes.isFull(); count++) {
      read(probesFor(tables, List.of(ids.get(count))).stream().filter(made::add).toList());
    }
    endRead();
    return count;
  }

  /** Tries each queue that has jobs here, in the background, where it holds up no enqueue. */
  static void findInEveryQueue(
      ShardStore store, List<String> ids, Wanted wanted, Consumer<IdMatches> done) {
    findInEveryQueue(store, ids, wanted, new OwedIds(), done);
  }

  private static void findInEveryQueue(
      ShardStore store, List<String> ids, Wanted wanted, OwedIds owed, Consumer<IdMatches> done) {
    IdMatches matches = new IdMatches(store, wanted, owed);
    if (store.ids().filters().tables().isEmpty()) {
      done.accept(matches);
    } else {
      matches.read(
          Pool.PROMPT_READ,
          probesInEveryQueue(store, ids),
          () -> probesInEveryQueue(store, ids),
          () ->
              matches.end(
                  () -> done.accept(matches),
                  () -> findInEveryQueue(store, ids, wanted, owed, done)));
    }
  }

  private static Background.Task<List<Probe>> probesInEveryQueue(
      ShardStore store, List<String> ids) {
    List<Filtered> tables = store.ids().filters().tables();
    // Hot jobs count too, since a table lists them shortly before their lanes turn cold.
    Set<String> queues = store.hot().queues();
    return () -> {
      List<ScopedId> unscoped = ids.stream().map(id -> ScopedId.of("", id)).toList();
      store.index().lanes().forEachQueue(queues::add);
      // A table from before cluster format 3 gives every queue the same probe.
      Set<Probe> probes = new LinkedHashSet<>();
      for (String queue : queues) {
        probes.addAll(
            probesFor(
                tables,
                unscoped.stream()
                    .map(id -> new ScopedId(queue, id.id(), id.hash(), id.ownHash()))
                    .toList()));
      }
      return List.copyOf(probes);
    };
  }

  private static List<Probe> probesFor(List<Filtered> tables, List<ScopedId> ids) {
    List<Probe> probes = new ArrayList<>();
    tables.forEach(table -> table.addProbes(ids, probes));
    return probes;
  }

  /**
   * A further read needs {@code freshProbes}, as jobs may be spilled to a new table before it ends.
   */
  private void read(
      Pool pool,
      Background.Task<List<Probe>> probes,
      Supplier<Background.Task<List<Probe>>> freshProbes,
      Runnable done) {
    store
        .gate()
        .run(
            pool,
            () -> {
              read(probes.run());
              endRead();
              return namesakes;
            },
            read -> {
              if (read.confirm(store)) {
                done.run();
              } else {
                damaged.clear();
                names = store.cold().lanes().names();
                read(pool, freshProbes.get(), freshProbes, done);
              }
            });
  }

  private void endRead() throws IOException {
    namesakes.endRead();
    names.read(damaged.stream().map(Unreadable::row).toList());
    names.read(namesakes.all().stream().map(Match::row).toList());
  }

  /** A result must be of one moment, so the search begins again once owed IDs have come. */
  private void end(Runnable done, Runnable searchAgain) {
    if (!owed.tryFetch(
        store, damaged.stream().mapToLong(each -> each.row.slot().sequence()), searchAgain)) {
      adopt();
      done.run();
    }
  }

  private void adopt() {
    store.noteDamaged(damaged.stream().map(each -> each.row.slot().sequence()).toList());
    for (Match match : namesakes.all()) {
      coldByHash.computeIfAbsent(match.hash(), (long _) -> new ArrayList<>(1)).add(match);
    }
  }

  /** Blocks. */
  private void read(List<Probe> probes) throws IOException {
    SortedMap<Long, Probe> withoutId = new TreeMap<>();
    for (Probe probe : probes) {
      readBucket(probe, withoutId);
    }
    readRecords(withoutId);
  }

  private void readBucket(Probe probe, SortedMap<Long, Probe> withoutId) throws IOException {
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
            add(job.id(), hash, new Rows.Stored(job.slot(), 0, null));
          } else {
            withoutId.put(job.slot().sequence(), probe);
            if (withoutId.size() == RECORDS_PER_READ) {
              readRecords(withoutId);
            }
          }
        }
      }
    }
  }

  /** Reads the IDs that only the records have, and empties the map. */
  private void readRecords(SortedMap<Long, Probe> withoutId) throws IOException {
    if (withoutId.isEmpty()) {
      return;
    }
    List<Rows.Stored> rows =
        store
            .index()
            .slots()
            .locate(withoutId.keySet().stream().mapToLong(Long::longValue).toArray());
    Map<Long, byte[]> ids = new HashMap<>();
    List<Long> unreadable =
        store
            .reader()
            .read(
                new ArrayList<>(rows.stream().map(Extent::of).toList()),
                (extent, bytes, offset) ->
                    ids.put(extent.sequence(), JobRecords.headAt(bytes, offset).id()));
    for (Rows.Stored row : rows) {
      long sequence = row.slot().sequence();
      byte[] id = ids.containsKey(sequence) ? ids.get(sequence) : owed.idOf(sequence);
      if (id != null) {
        add(new String(id, StandardCharsets.UTF_8), row.slot().hash(), row);
      } else if (unreadable.contains(sequence)) {
        damaged.add(
            new Unreadable(Objects.requireNonNull(withoutId.get(sequence)), withStatus(row)));
      }
    }
    withoutId.clear();
  }

  private Rows.Stored withStatus(Rows.Stored plain) throws IOException {
    Rows.Stored changed = store.index().findStatus(plain.slot().sequence());
    return changed != null ? changed : plain;
  }

  private void add(String id, long hash, Rows.Stored row) throws IOException {
    namesakes.add(new Match(id, hash, row));
  }

  /** IDs are compared whole. */
  public List<JobRef> of(ScopedId id) {
    return withCold(store.hot().withId(id), id.id(), id.hash(), id.queue()::equals);
  }

  /** Whether a record may have the ID, and only a peer's copy could tell. */
  public boolean hasUnreadable(ScopedId id) {
    return unreadableWith(id).findAny().isPresent();
  }

  /**
   * Like {@link #of}, with such records too: their hashes and statuses are known, and they are not
   * absent. For a reader that has waited for a mend, or cannot.
   */
  public List<JobRef> withUnreadable(ScopedId id) {
    return damaged.isEmpty() ? of(id) : Stream.concat(of(id).stream(), unreadableWith(id)).toList();
  }

  private Stream<JobRef> unreadableWith(ScopedId id) {
    if (damaged.isEmpty()) {
      return Stream.empty();
    }
    List<Rows.Stored> rows =
        damaged.stream()
            .filter(each -> mayHave(each, id.id(), id.hash()))
            .map(Unreadable::row)
            .toList();
    return store.cold().current(rows, names).stream()
        .filter(job -> job.name().queue().equals(id.queue()));
  }

  /** The IDs that have this hash, and perhaps others, after a search by {@link ScopedId#ofHash}. */
  public Set<String> idsWithHashOf(ScopedId probe) {
    Set<String> ids = new TreeSet<>(store.hot().idsWithHashOf(probe));
    coldByHash.getOrDefault(probe.hash(), List.of()).forEach(match -> ids.add(match.id()));
    return ids;
  }

  /** Like {@link #of}, after a search in every queue. */
  public List<JobRef> inEveryQueue(String id, long hash) {
    List<JobRef> hot = new ArrayList<>();
    hotQueues = hotQueues != null ? hotQueues : store.hot().queues();
    hotQueues.forEach(queue -> hot.addAll(store.hot().withId(new ScopedId(queue, id, hash))));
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

  /**
   * The jobs that may have the ID and are known to be damaged. Those whose IDs only a peer's copy
   * can tell are not among {@link #of}.
   */
  public List<JobRef> damagedWith(ScopedId id) {
    List<JobRef> jobs = damagedInEveryQueue(id.id(), id.hash());
    return jobs.isEmpty()
        ? jobs
        : jobs.stream().filter(job -> job.name().queue().equals(id.queue())).toList();
  }

  /** Like {@link #damagedWith}, after a search in every queue. */
  public List<JobRef> damagedInEveryQueue(String id, long hash) {
    if (store.damaged().isEmpty()) {
      return List.of();
    }
    Stream<Rows.Stored> unnamed =
        damaged.stream().filter(each -> mayHave(each, id, hash)).map(Unreadable::row);
    Stream<Rows.Stored> named =
        coldByHash.getOrDefault(hash, List.of()).stream()
            .filter(match -> match.id().equals(id) && store.damaged().contains(match.sequence()))
            .map(Match::row);
    return store.cold().current(Stream.concat(unnamed, named).toList(), names);
  }

  /** The jobs of an order key share their hash, but not their places in a table. */
  private boolean mayHave(Unreadable job, String id, long hash) {
    TypeName name = names.of(job.row.slot().lane());
    IdTable table = job.probe.table();
    return name != null
        && job.row.slot().hash() == hash
        && table.fingerprintOf(job.probe.key())
            == table.fingerprintOf(
                table.keyOf(name.queue(), new ScopedId(name.queue(), id, hash).ownHash()));
  }
}
