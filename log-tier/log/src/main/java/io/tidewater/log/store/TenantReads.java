package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.TenantWalk;
import io.tidewater.log.store.index.TimedLines;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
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

  /** Jobs with a status to be read too, of which none waits before {@code from}. */
  public record Timed(TimedLines lines, Position from) {}

  private record Walked(TenantWalk.Lap lap, List<TenantWalk.Line> timed, long wastedNanos) {}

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
   * Finds about so many plain jobs and so many timed ones, and brings so many bytes of the first
   * into the page cache.
   */
  public void walk(
      TypeName name,
      TenantWalk.Start start,
      @Nullable Timed timed,
      int count,
      long bytes,
      BiConsumer<TenantWalk.Lap, List<TenantWalk.Line>> done) {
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
                      ? new TenantWalk.Lap(List.of(), true, start.untenantedFrom())
                      : walks.apply(lane.number()).walk(count);
              double scattered = fetch(lap, bytes);
              long wastedNanos = (long) (scattered * (clock.monotonicNanos() - startNanos));
              return lane == null || timed == null
                  ? new Walked(lap, List.of(), wastedNanos)
                  : addTimed(
                      new Walked(lap, List.of(), wastedNanos),
                      lane.number(),
                      timed,
                      nowMillis,
                      count);
            },
            walked -> {
              long now = clock.monotonicNanos();
              restUntilNanos =
                  now + Math.max(0, restUntilNanos - now) + RESTS * walked.wastedNanos();
              done.accept(walked.lap(), walked.timed());
            });
  }

  private Walked addTimed(Walked plain, int lane, Timed timed, long nowMillis, int count)
      throws IOException {
    long startNanos = clock.monotonicNanos();
    List<TenantWalk.Line> lines =
        timed.lines().read(store.index(), lane, timed.from(), nowMillis, count);
    int given = lines.stream().mapToInt(line -> line.jobs().size()).sum();
    double wasted = 1 - (double) given / (timed.lines().rowsRead() + BLOCKS_PER_WALK);
    return new Walked(
        plain.lap(),
        lines,
        plain.wastedNanos() + (long) (wasted * (clock.monotonicNanos() - startNanos)));
  }

  /** Returns the part of the work that reading in order would have saved. */
  private double fetch(TenantWalk.Lap lap, long bytesMax) throws IOException {
    List<Extent> extents = new ArrayList<>();
    LongHashSet blocks = new LongHashSet();
    long bytes = 0;
    for (TenantWalk.Line line : lap.lines()) {
      for (TenantWalk.Found found : line.jobs()) {
        Extent extent = Extent.of(found.job());
        bytes += extent.length();
        if (bytes <= bytesMax) {
          extents.add(extent);
          blocks.add(extent.file() << Integer.SIZE | extent.position() >> BLOCK_BITS);
        }
      }
    }
    store.reader().fetch(extents);
    return (double) (blocks.size() + BLOCKS_PER_WALK) / (extents.size() + BLOCKS_PER_WALK);
  }

  /** In the walk's callback. Null if the job has changed. */
  public @Nullable JobRef current(TenantWalk.Found found, TypeName name) {
    return new StoreReads(store).ifUnchanged(found.job(), name);
  }
}
