package io.tidewater.log.store.kept;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.files.RecordReader;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.index.Columns;
import io.tidewater.log.store.index.SlotTables;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Paces a leader's drain of kept segments, where jobs lie in order of arrival and a type's next
 * jobs are far apart. A read for each job would be too many for most disks. So a spill that many
 * jobs are wanted from is read into the page cache in one pass, and types take their jobs from
 * there together. A type that gets ahead of that waits for the next pass, or for its turn at single
 * reads.
 *
 * <p>It only decides when a job is read. The read itself is the same whether the cache has it or
 * not.
 */
public final class SharedScan {
  /** A pass goes through about so many bytes in the time of four single reads. */
  private static final int BYTES_PER_WANTED_JOB = 256 << 10;

  /**
   * While the cache is full of jobs that nobody takes, passes use one part in so many of the time.
   */
  private static final int WASTE_PARTS = 16;

  private static final int SINGLES_PER_TURN = 128;
  private static final int SINGLES_PER_TYPE_MIN = 8;

  /**
   * Types past a number in proportion to the node's memory do not wait, and read for themselves.
   */
  private static final int MEMORY_BYTES_PER_WAITER = 4 << 10;

  /**
   * A type whose next job is not thought to be cached.
   *
   * @param wanted how many of its jobs lie in the spill of the first
   * @param spacing how far apart they are, on average
   * @param retry is told through which number they have been fetched
   */
  private record Waiter(
      long ticket,
      SpillFile file,
      List<JobRef> jobs,
      int wanted,
      long spacing,
      LongConsumer retry) {}

  private static final Comparator<Waiter> OLDEST_FIRST = Comparator.comparingLong(Waiter::ticket);

  private record Passed(List<Extent> sample, long liveBytes, long nanos) {}

  /** The waiters at one spill. */
  private static final class Demand {
    final Set<Waiter> waiters = new TreeSet<>(OLDEST_FIRST);
    long jobs;
  }

  private final SlotTables slots;
  private final ColdJobs cold;
  private final ReadGate gate;
  private final RecordReader reader;
  private final Clock clock;
  private final int fileBytesMax;
  private final CachedSpills cached;
  private final SingleReadPace singles = new SingleReadPace();
  private final Map<SpillFile, Demand> demands = new HashMap<>();
  private final TreeSet<SpillFile> worthAPass =
      new TreeSet<>(Comparator.comparingLong((SpillFile file) -> file.first()));
  private final TreeSet<Waiter> byAge = new TreeSet<>(OLDEST_FIRST);
  private final TreeSet<Waiter> byRarity =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::spacing).reversed().thenComparing(OLDEST_FIRST));
  private long nextTicket;
  private int waiters;
  private @Nullable SpillFile passing;
  private boolean fetching;

  private long restUntilNanos = Long.MIN_VALUE;

  public SharedScan(
      SlotTables slots,
      ColdJobs cold,
      ReadGate gate,
      RecordReader reader,
      Clock clock,
      int fileBytesMax) {
    this.slots = slots;
    this.cold = cold;
    this.gate = gate;
    this.reader = reader;
    this.clock = clock;
    this.fileBytesMax = fileBytesMax;
    cached = new CachedSpills(cold, gate, reader, clock, fileBytesMax);
  }

  /** How many of a type's next jobs may be loaded now. */
  public int countReady(List<JobRef> jobs, long fetchedThrough) {
    if (waiters >= Math.max(SINGLES_PER_TURN, fileBytesMax / MEMORY_BYTES_PER_WAITER)) {
      return jobs.size();
    }
    next();
    int ready = 0;
    while (ready < jobs.size() && isReady(jobs.get(ready), fetchedThrough)) {
      ready++;
    }
    return ready;
  }

  private boolean isReady(JobRef job, long fetchedThrough) {
    return job.file() >= 0
        || job.sequence() <= fetchedThrough
        || cached.has(Objects.requireNonNull(cold.fileOf(job.sequence())));
  }

  /** Notes that a job in a kept segment is being loaded. */
  public void taken(JobRef job) {
    SpillFile file = cold.fileOf(job.sequence());
    if (file != null && cached.has(file)) {
      singles.countPassed();
      cached.taken(file, job.length());
    }
  }

  /**
   * Calls back once some of the jobs, of which none is ready, may be.
   *
   * @param isLast whether the type has no more
   */
  public void await(List<JobRef> jobs, boolean isLast, LongConsumer retry) {
    SpillFile file = Objects.requireNonNull(cold.fileOf(jobs.getFirst().sequence()));
    int wanted = Columns.search(jobs.size(), at -> jobs.get(at).sequence(), file.last() + 1);
    long spacing =
        isLast && jobs.size() <= SINGLES_PER_TURN
            ? Long.MAX_VALUE
            : (jobs.getLast().sequence() - jobs.getFirst().sequence()) / jobs.size();
    List<JobRef> first = List.copyOf(jobs.subList(0, Math.min(jobs.size(), singlesEach())));
    waiters++;
    Waiter waiter = new Waiter(nextTicket++, file, first, wanted, spacing, retry);
    Demand demand = demands.computeIfAbsent(file, _ -> new Demand());
    demand.waiters.add(waiter);
    demand.jobs += wanted;
    if (!file.equals(passing)) {
      byAge.add(waiter);
      byRarity.add(waiter);
      long costInJobs =
          Math.min(file.bytes() / BYTES_PER_WANTED_JOB, file.live().getCardinality() / 4);
      if (demand.jobs + file.singleReads() >= costInJobs) {
        worthAPass.add(file);
      }
    }
    next();
  }

  public void tick() {
    if (waiters > 0) {
      next();
    }
  }

  private void next() {
    cached.probeIfDue();
    while (passing == null
        && !worthAPass.isEmpty()
        && (cached.hasRoom() || nowNanos() >= restUntilNanos)) {
      // The oldest, so that types which have fallen behind rejoin the others.
      SpillFile file = worthAPass.removeFirst();
      if (cold.has(file)) {
        pass(file);
      }
    }
    if (!fetching && !byAge.isEmpty() && singles.allowsTurn(nowNanos())) {
      fetchSingles();
    }
  }

  private void pass(SpillFile file) {
    passing = file;
    Objects.requireNonNull(demands.get(file)).waiters.forEach(this::leaveLine);
    long[] live = file.sequencesOf(file.live());
    gate.run(
        Pool.READ,
        () -> {
          long startNanos = nowNanos();
          List<Extent> extents = slots.locate(live).stream().map(Extent::of).toList();
          List<Extent> sample = CachedSpills.sampleOf(extents);
          reader.fetch(extents);
          return new Passed(
              sample, extents.stream().mapToLong(Extent::length).sum(), nowNanos() - startNanos);
        },
        passed -> {
          restUntilNanos = nowNanos() + (WASTE_PARTS - 1) * passed.nanos();
          passing = null;
          file.forgetSingleReads();
          cached.add(file, passed.sample(), passed.liveBytes());
          Objects.requireNonNull(demands.remove(file)).waiters.forEach(waiter -> wake(waiter, 0));
          next();
        });
  }

  /**
   * Turns go by halves to the types that have waited longest, and to those that a pass helps least.
   */
  private void fetchSingles() {
    fetching = true;
    List<Extent> extents = new ArrayList<>();
    List<Runnable> retries = new ArrayList<>();
    while (!byAge.isEmpty()
        && extents.size() < SINGLES_PER_TURN
        && retries.size() < SINGLES_PER_TURN) {
      Waiter waiter = retries.size() % 2 == 0 ? byAge.first() : byRarity.first();
      withdraw(waiter);
      List<JobRef> jobs = waiter.jobs();
      for (JobRef job : jobs) {
        SpillFile file = cold.fileOf(job.sequence());
        if (file != null && file.kept() != null) {
          file.countSingleRead();
          extents.add(new Extent(job.sequence(), job.file(), job.offset(), job.length()));
        }
      }
      retries.add(() -> wake(waiter, jobs.getLast().sequence()));
    }
    singles.beginTurn(extents.size(), nowNanos());
    gate.run(
        Pool.READ,
        () -> {
          reader.fetch(extents);
          return extents;
        },
        _ -> {
          singles.endTurn(nowNanos());
          retries.forEach(Runnable::run);
          fetching = false;
          next();
        });
  }

  private int singlesEach() {
    return Math.max(SINGLES_PER_TYPE_MIN, SINGLES_PER_TURN / (waiters + 1));
  }

  private void wake(Waiter waiter, long fetchedThrough) {
    check(waiters-- > 0, "a waiter is woken once", waiter.ticket());
    waiter.retry().accept(fetchedThrough);
  }

  private void withdraw(Waiter waiter) {
    leaveLine(waiter);
    Demand demand = Objects.requireNonNull(demands.get(waiter.file()));
    demand.waiters.remove(waiter);
    demand.jobs -= waiter.wanted();
    if (demand.waiters.isEmpty()) {
      demands.remove(waiter.file());
      worthAPass.remove(waiter.file());
    }
  }

  private long nowNanos() {
    return clock.monotonicNanos();
  }

  private void leaveLine(Waiter waiter) {
    byAge.remove(waiter);
    byRarity.remove(waiter);
  }
}
