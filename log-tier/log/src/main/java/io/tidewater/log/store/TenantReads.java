package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.TenantWalk;
import io.tidewater.log.store.index.TimedLines;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One leader's reads of cold jobs by tenant. These may be scattered all over the backlog, so they
 * get only a part of the time. Past that, jobs are read in order until there is time again.
 */
public final class TenantReads {
  /** They rest for so many times as long as they took. */
  private static final int RESTS = 3;

  private static final long REST_NANOS_OWED_MAX = 300_000_000;

  /** Records this close together cost little more than one. */
  private static final int BLOCK_BITS = 16;

  /** Finding the jobs costs about as much as reading so many blocks. */
  private static final int BLOCKS_PER_WALK = 8;

  /** One record in so many is asked whether it is cached, which costs more than a read. */
  private static final int RECORDS_PER_SAMPLE = 64;

  /** Jobs with a status to be read too, of which none waits before {@code from}. */
  public record Timed(TimedLines lines, Position from) {}

  /** {@code loaded} has the records of the lap's first jobs, but for damaged ones. */
  public record Walked(TenantWalk.Lap lap, List<TenantWalk.Line> timed, Map<Long, Job> loaded) {}

  /** {@code scattered} is the part of the work that reading in order would have saved. */
  private record Priced(Walked walked, double scattered, long wastedNanos) {}

  private final ShardStore store;
  private final Clock clock;
  private long restUntilNanos;

  public TenantReads(ShardStore store) {
    this.store = store;
    clock = store.storage().platform().clock();
    restUntilNanos = clock.monotonicNanos();
  }

  /** Has every job be found again. */
  public void forgetMarks() {
    store.index().slots().forgetMarks();
  }

  /** Whether any of a lane's cold jobs may have a tenant. */
  public boolean mayFindAny(TypeName name) {
    if (!store.index().slots().hasTenants()) {
      return false;
    }
    Rows.Lane lane = store.cold().lanes().cached(name);
    return lane == null
        ? !store.cold().lanes().isWhole()
        : store.index().slots().hasTenantsIn(lane.number());
  }

  public boolean hasTime() {
    return restUntilNanos - clock.monotonicNanos() < REST_NANOS_OWED_MAX;
  }

  /**
   * Finds about so many plain jobs and so many timed ones, and loads so many bytes of the first.
   */
  public void walk(
      TypeName name,
      TenantWalk.Start start,
      @Nullable Timed timed,
      int count,
      long bytes,
      Consumer<Walked> done) {
    long nowMillis = clock.wallMillis();
    Rows.Lane cached = store.cold().lanes().cached(name);
    IntFunction<TenantWalk> walks = store.index().slots().walksFrom(start);
    store
        .gate()
        .run(
            Pool.READ,
            () -> {
              long startNanos = clock.monotonicNanos();
              Rows.Lane lane = cached != null ? cached : store.index().lanes().read(name);
              TenantWalk.Lap lap =
                  lane == null
                      ? new TenantWalk.Lap(List.of(), true, start.untenantedFrom(), List.of())
                      : walks.apply(lane.number()).walk(count);
              List<Extent> extents = firstExtents(lap, bytes);
              var walked = new Walked(lap, List.of(), load(extents));
              double scattered = scatteredPartOf(extents);
              var plain =
                  new Priced(
                      walked,
                      scattered,
                      (long) (scattered * (clock.monotonicNanos() - startNanos)));
              return lane == null || timed == null
                  ? plain
                  : addTimed(plain, lane.number(), timed, nowMillis, count);
            },
            priced -> {
              long startNanos = clock.monotonicNanos();
              done.accept(priced.walked());
              long now = clock.monotonicNanos();
              long wastedNanos =
                  priced.wastedNanos() + (long) (priced.scattered() * (now - startNanos));
              restUntilNanos = now + Math.max(0, restUntilNanos - now) + RESTS * wastedNanos;
            });
  }

  private Priced addTimed(Priced plain, int lane, Timed timed, long nowMillis, int count)
      throws IOException {
    long startNanos = clock.monotonicNanos();
    List<TenantWalk.Line> lines =
        timed.lines().read(store.index(), lane, timed.from(), nowMillis, count);
    int given = lines.stream().mapToInt(line -> line.jobs().size()).sum();
    double wasted = 1 - (double) given / (timed.lines().rowsRead() + BLOCKS_PER_WALK);
    return new Priced(
        new Walked(plain.walked().lap(), lines, plain.walked().loaded()),
        plain.scattered(),
        plain.wastedNanos() + (long) (wasted * (clock.monotonicNanos() - startNanos)));
  }

  private static List<Extent> firstExtents(TenantWalk.Lap lap, long bytesMax) {
    List<Extent> extents = new ArrayList<>();
    long bytes = 0;
    for (TenantWalk.Line line : lap.lines()) {
      for (TenantWalk.Found found : line.jobs()) {
        Extent extent = Extent.of(found.job());
        bytes += extent.length();
        if (bytes <= bytesMax) {
          extents.add(extent);
        }
      }
    }
    return extents;
  }

  private Map<Long, Job> load(List<Extent> extents) throws IOException {
    List<Extent> sample =
        IntStream.range(0, extents.size() / RECORDS_PER_SAMPLE)
            .mapToObj(i -> extents.get(i * RECORDS_PER_SAMPLE))
            .toList();
    if (sample.isEmpty() || !store.reader().areCached(sample)) {
      store.reader().fetch(extents);
    }
    Map<Long, Job> loaded = HashMap.newHashMap(extents.size());
    var _ =
        store
            .reader()
            .read(
                extents,
                (extent, bytes, at) -> loaded.put(extent.sequence(), JobRecords.jobAt(bytes, at)));
    return loaded;
  }

  private static double scatteredPartOf(List<Extent> extents) {
    LongHashSet blocks = new LongHashSet();
    extents.forEach(
        extent -> blocks.add(extent.file() << Integer.SIZE | extent.position() >> BLOCK_BITS));
    return (double) (blocks.size() + BLOCKS_PER_WALK) / (extents.size() + BLOCKS_PER_WALK);
  }

  /** In the walk's callback. Null if the job has changed. */
  public @Nullable JobRef current(TenantWalk.Found found, TypeName name) {
    return new StoreReads(store).ifUnchanged(found.job(), name);
  }
}
