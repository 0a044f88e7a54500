package io.tidewater.log.store;

import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.cold.ReadAhead;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.OneTenantRows;
import io.tidewater.log.store.index.OneTenantRows.Part;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotRow;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Background;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads of a store that may need the disk. Each result is true at the moment of its callback, which
 * comes within the call when memory suffices. A {@link JobRef} may be loaded only in that callback.
 */
public final class StoreReads {
  /**
   * Part of a type's cold jobs in order, and where to go on: {@link Position#END} after the last.
   */
  public record Stretch(List<JobRef> jobs, Position next) {}

  private record Scanned(
      List<Rows.Stored> plain, @Nullable List<Rows.Stored> timed, @Nullable SlotRow ahead) {}

  private final ShardStore store;
  private final Pool pool;

  public StoreReads(ShardStore store) {
    this(store, Pool.READ);
  }

  private StoreReads(ShardStore store, Pool pool) {
    this.store = store;
    this.pool = pool;
  }

  /** The same reads, ahead of those of backlogs and of replicas that catch up. */
  public StoreReads promptly() {
    return new StoreReads(store, Pool.PROMPT_READ);
  }

  /** Those of these jobs that exist, by number. */
  public void find(long[] sequences, Consumer<Map<Long, JobRef>> done) {
    LongArrayList plain = new LongArrayList();
    LongArrayList withStatus = new LongArrayList();
    for (long sequence : sequences) {
      SpillFile file = store.cold().fileOf(sequence);
      if (file != null) {
        (file.withStatus().contains(file.bit(sequence)) ? withStatus : plain).addLong(sequence);
      }
    }
    Map<Long, JobRef> found = new LinkedHashMap<>();
    addResidents(sequences, found);
    withStatus.removeIfLong(found::containsKey);
    if (plain.isEmpty() && withStatus.isEmpty()) {
      done.accept(found);
      return;
    }
    // These may leave memory before the read ends, so it must cover them too.
    long[] residents = found.keySet().stream().mapToLong(Long::longValue).toArray();
    ColdLanes.Names names = store.cold().lanes().names();
    store
        .gate()
        .run(
            pool,
            () -> {
              List<Rows.Stored> rows = new ArrayList<>();
              for (long[] candidates : List.of(withStatus.toLongArray(), residents)) {
                for (long sequence : candidates) {
                  Rows.Stored row = store.index().findStatus(sequence);
                  if (row != null) {
                    rows.add(row);
                  } else {
                    plain.addLong(sequence);
                  }
                }
              }
              rows.addAll(store.index().slots().locate(sorted(plain)));
              names.read(rows);
              return rows;
            },
            rows -> {
              found.clear();
              store.cold().current(rows, names).forEach(job -> found.put(job.sequence(), job));
              addResidents(sequences, found);
              done.accept(found);
            });
  }

  /** Like {@link #find}, but saves the read of the cold jobs that have no status. */
  public void findChanged(long[] sequences, Consumer<Map<Long, JobRef>> done) {
    find(
        Arrays.stream(sequences)
            .filter(sequence -> {
              SpillFile file = store.cold().fileOf(sequence);
              return file == null || file.withStatus().contains(file.bit(sequence));
            })
            .toArray(),
        done);
  }

  private void addResidents(long[] sequences, Map<Long, JobRef> found) {
    for (long sequence : sequences) {
      JobRef job = store.resident(sequence);
      if (job != null) {
        found.put(sequence, job);
      }
    }
  }

  public void findIds(List<ScopedId> ids, Namesakes.Wanted wanted, Consumer<IdMatches> done) {
    IdMatches.find(store, ids, wanted, done);
  }

  /** Gives every dead letter too, but only for so many of the first IDs, and at least for one. */
  public void findAllOfFirstIds(List<ScopedId> ids, ObjIntConsumer<IdMatches> done) {
    IdMatches.findAllOfFirst(store, ids, done);
  }

  public void findIdInEveryQueue(String id, Namesakes.Wanted wanted, Consumer<IdMatches> done) {
    findIdsInEveryQueue(List.of(id), wanted, done);
  }

  public void findIdsInEveryQueue(
      List<String> ids, Namesakes.Wanted wanted, Consumer<IdMatches> done) {
    IdMatches.findInEveryQueue(store, ids, wanted, done);
  }

  /**
   * Where a type's cold jobs are to be read from, and how many of each kind.
   *
   * @param timedAlways whether jobs with a status are wanted even if {@code count} others are older
   */
  public record Scan(Position plainFrom, Position timedFrom, int count, boolean timedAlways) {
    /** Retries wait behind a backlog for long, and a seek for them would cost more than a pull. */
    boolean needsTimed(List<Rows.Stored> plain) {
      if (timedAlways || plain.size() < count) {
        return true;
      }
      for (int i = 0; i < count; i++) {
        if (plain.get(i).slot().enqueuedAtMillis() >= timedFrom.atMillis()) {
          return true;
        }
      }
      return false;
    }
  }

  /** A type's jobs that are not resident: those with no status, and those with one by due time. */
  public void scan(TypeName name, Scan scan, BiConsumer<Stretch, Stretch> done) {
    Rows.Lane cached = store.cold().lanes().cached(name);
    if (cached != null
        || store.cold().lanes().isWhole()
        || scan.plainFrom().min(scan.timedFrom()).equals(Position.END)) {
      scanLane(cached, scan, done);
    } else {
      store
          .gate()
          .run(
              pool,
              () -> Optional.ofNullable(store.index().lanes().read(name)),
              lane -> scanLane(lane.orElse(null), scan, done));
    }
  }

  /**
   * Like {@link #scan}, for one tenant's jobs.
   *
   * @param timedTo only jobs with a status that lie before this are wanted
   */
  public void scanTenant(
      TypeName name, long tenant, Scan scan, Position timedTo, BiConsumer<Stretch, Stretch> done) {
    if (scan.plainFrom().min(scan.timedFrom()).equals(Position.END)) {
      done.accept(stretch(name, Part.NONE), stretch(name, Part.NONE));
      return;
    }
    Rows.Lane cached = store.cold().lanes().cached(name);
    run(
        () -> {
          Rows.Lane lane = cached != null ? cached : store.index().lanes().read(name);
          if (lane == null) {
            return List.of(Part.NONE, Part.NONE);
          }
          var rows = new OneTenantRows(store.index(), lane.number(), tenant);
          return List.of(
              scan.plainFrom().equals(Position.END)
                  ? Part.NONE
                  : rows.plain(scan.plainFrom().sequence(), scan.count()),
              rows.timed(scan.timedFrom(), timedTo, scan.count()));
        },
        parts -> done.accept(stretch(name, parts.getFirst()), stretch(name, parts.getLast())));
  }

  private Stretch stretch(TypeName name, Part part) {
    return new Stretch(
        part.rows().stream().map(row -> ifUnchanged(row, name)).filter(Objects::nonNull).toList(),
        part.next());
  }

  private void scanLane(Rows.@Nullable Lane lane, Scan scan, BiConsumer<Stretch, Stretch> done) {
    long now = store.storage().platform().clock().wallMillis();
    boolean readPlain =
        lane != null && lane.tally().mayHavePlain() && !scan.plainFrom().equals(Position.END);
    boolean hasTimed = lane != null && lane.tally().timed() + lane.tally().leased() > 0;
    boolean timedDue = hasTimed && scan.timedFrom().atMillis() <= now;
    Stretch noPlain = new Stretch(List.of(), Position.END);
    Stretch noTimed = new Stretch(List.of(), hasTimed ? scan.timedFrom() : Position.END);
    if (lane == null || !(readPlain || timedDue)) {
      done.accept(noPlain, noTimed);
      return;
    }
    int count = scan.count();
    long from = scan.plainFrom().sequence();
    List<Rows.Stored> ahead =
        readPlain ? store.readAhead().take(lane.number(), from, count, store.nowMillis()) : null;
    if (ahead != null && !(timedDue && scan.needsTimed(ahead))) {
      done.accept(stretch(lane.name(), ahead, count, now), noTimed);
      return;
    }
    int countToRead = store.readAhead().countToRead(count);
    run(
        () -> {
          List<Rows.Stored> plain =
              readPlain
                  ? store.index().slots().readPlain(lane.number(), from, count, countToRead)
                  : List.of();
          return new Scanned(
              plain.subList(0, Math.min(count, plain.size())),
              timedDue && scan.needsTimed(plain)
                  ? store.index().readTimed(lane.number(), scan.timedFrom(), now, count)
                  : null,
              plain.size() > count ? SlotRow.of(plain) : null);
        },
        rows -> {
          if (rows.ahead() != null) {
            store.readAhead().keep(lane.number(), new ReadAhead.Run(from, rows.ahead()));
          }
          done.accept(
              readPlain ? stretch(lane.name(), rows.plain(), count, now) : noPlain,
              rows.timed() != null ? stretch(lane.name(), rows.timed(), count, now) : noTimed);
        });
  }

  private Stretch stretch(TypeName name, List<Rows.Stored> rows, int count, long nowMillis) {
    List<JobRef> jobs = new ArrayList<>(rows.size());
    Position next = Position.END;
    for (Rows.Stored row : rows) {
      long sequence = row.slot().sequence();
      Position position = Position.of(row.status(), sequence);
      if (position.atMillis() > nowMillis) {
        return new Stretch(jobs, position);
      }
      JobRef job = ifUnchanged(row, name);
      if (job != null) {
        jobs.add(job);
      }
      next = new Position(position.atMillis(), sequence + 1);
    }
    return new Stretch(jobs, rows.size() < count ? Position.END : next);
  }

  /** The job, if it is cold and still as the index described it during a read. */
  @Nullable JobRef ifUnchanged(Rows.Stored row, TypeName name) {
    long sequence = row.slot().sequence();
    SpillFile file = store.cold().fileOf(sequence);
    boolean belongs =
        file != null
            && (row.status() == null
                ? !file.withStatus().contains(file.bit(sequence))
                    && !file.blocked().contains(file.bit(sequence))
                : !store.cold().unflushed().containsKey(sequence));
    return belongs ? store.cold().current(row, name) : null;
  }

  /**
   * Like {@link #find}, with the records that have those jobs' newest payloads among the result.
   */
  public void findWithVersions(long[] sequences, Consumer<Map<Long, JobRef>> done) {
    find(
        sequences,
        found -> {
          LongHashSet wanted = new LongHashSet();
          Arrays.stream(sequences).forEach(wanted::add);
          boolean lacksAny = false;
          for (JobRef job : List.copyOf(found.values())) {
            Long version = job.version();
            JobRef resident = version == null ? null : store.resident(version);
            if (resident != null) {
              found.put(resident.sequence(), resident);
            } else if (version != null) {
              lacksAny |= wanted.add(version);
            }
          }
          if (lacksAny) {
            findWithVersions(wanted.stream().mapToLong(Long::longValue).sorted().toArray(), done);
          } else {
            done.accept(found);
          }
        });
  }

  /**
   * Reads just these records, by number, so the caller knows how much that takes. A job that has a
   * {@link JobRef#version} is not to be had from its own. Damaged ones are left out, and noted for
   * repair.
   */
  public void load(Collection<JobRef> records, Consumer<Map<Long, Job>> done) {
    load(records, new HashMap<>(), done);
  }

  /** The same, adding to some that have been read already. */
  public void load(
      Collection<JobRef> records, Map<Long, Job> loaded, Consumer<Map<Long, Job>> done) {
    read(records, loaded, JobRecords::jobAt, done);
  }

  /** Gives the bytes of the jobs' own records, but for damaged ones. */
  public void loadRecords(Collection<JobRef> jobs, Consumer<Map<Long, byte[]>> done) {
    read(
        jobs,
        new HashMap<>(),
        (bytes, offset) ->
            Arrays.copyOfRange(bytes, offset, offset + JobRecords.lengthAt(bytes, offset)),
        done);
  }

  private interface Parser<T> {
    T parse(byte[] bytes, int offset);
  }

  private <T> void read(
      Collection<JobRef> jobs, Map<Long, T> loaded, Parser<T> parser, Consumer<Map<Long, T>> done) {
    List<Extent> extents = new ArrayList<>(jobs.size());
    LongArrayList unlocated = new LongArrayList();
    for (JobRef job : jobs) {
      if (store.hot().contains(job.sequence())) {
        extents.add(Extent.of(store.hot().get(job.sequence())));
      } else if (job.file() != 0) {
        extents.add(new Extent(job.sequence(), job.file(), job.offset(), job.length()));
        if (job.file() < 0) {
          store.sharedScan().taken(job);
        }
      } else {
        unlocated.addLong(job.sequence());
      }
    }
    if (!loaded.isEmpty()) {
      extents.removeIf(extent -> loaded.containsKey(extent.sequence()));
    }
    if (extents.isEmpty() && unlocated.isEmpty()) {
      done.accept(loaded);
      return;
    }
    Background.Task<List<Rows.Stored>> locate =
        store.index().slots().locateLater(sorted(unlocated));
    run(
        () -> {
          locate.run().forEach(row -> extents.add(Extent.of(row)));
          return store
              .reader()
              .read(
                  extents,
                  (extent, bytes, offset) ->
                      loaded.put(extent.sequence(), parser.parse(bytes, offset)));
        },
        unread -> fetchOwed(unread, loaded, parser, done));
  }

  /** A peer's disk stands in for this one. What it does not supply is as good as damaged. */
  private <T> void fetchOwed(
      List<Long> unread, Map<Long, T> loaded, Parser<T> parser, Consumer<Map<Long, T>> done) {
    if (unread.isEmpty()) {
      done.accept(loaded);
      return;
    }
    Runnable leave = store.gate().hold();
    store
        .debt()
        .holders()
        .fetch(
            unread.stream().mapToLong(Long::longValue).filter(store.debt()::contains).toArray(),
            records -> {
              records.forEach((sequence, record) -> loaded.put(sequence, parser.parse(record, 0)));
              store.noteDamaged(
                  unread.stream()
                      .filter(each -> !records.containsKey(each) && store.contains(each))
                      .toList());
              done.accept(loaded);
              leave.run();
            });
  }

  private <T> void run(Background.Task<T> task, Consumer<T> done) {
    if (pool == Pool.READ) {
      store.gate().runInBatch(task, done);
    } else {
      store.gate().run(pool, task, done);
    }
  }

  private static long[] sorted(LongArrayList sequences) {
    long[] array = sequences.toLongArray();
    Arrays.sort(array);
    return array;
  }
}
