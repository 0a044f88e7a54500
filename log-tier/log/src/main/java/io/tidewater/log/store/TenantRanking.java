package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotRow;
import io.tidewater.log.store.index.SlotSample;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Finds the tenants with most jobs in one shard, when asked. Nothing is kept for a tenant between
 * requests, so enqueues pay nothing for this. Hot jobs are all counted, and cold ones by a {@link
 * SlotSample}. The work on the store's thread comes in slices. It is used once.
 */
public final class TenantRanking {
  private static final int JOBS_PER_SLICE = 2_048;

  /** Each takes a read of the index, so more than these are sampled again. */
  private static final int STATUSES_MAX = 8_192;

  /** Only a job's record has its tenant's name, and comes with a payload of up to 1 MiB. */
  private static final int RECORDS_PER_READ = 8;

  /**
   * The largest tenants, in no order.
   *
   * @param unlisted no tenant that is left out has more jobs than this, by the query's measure. It
   *     is 0 only if none is left out
   */
  public record Ranked(List<TenantCount> tenants, long unlisted, boolean isSampled) {}

  private record Key(String queue, long tenant) {}

  private static final class Tally {
    long waiting;
    long failing;

    /** Its newest job, which is the least likely to finish before it is read. */
    long example;
  }

  private record Sampled(SlotSample slots, Map<Integer, TypeName> lanes) {}

  private final ShardStore store;
  private final StoreReads reads;
  private final TenantQuery query;
  private final Hashes hashes;
  private final long nowMillis;
  private final Consumer<Ranked> done;
  private final Map<Key, Tally> tallies = new HashMap<>();
  private final LongArrayList withStatus = new LongArrayList();
  private boolean isSampled;

  public TenantRanking(ShardStore store, TenantQuery query, Hashes hashes, Consumer<Ranked> done) {
    this.store = store;
    this.query = query;
    this.hashes = hashes;
    this.done = done;
    reads = new StoreReads(store);
    nowMillis = store.storage().platform().clock().wallMillis();
  }

  public void start() {
    countHot(store.durable().coldBelow(), store.nextSequence(), new Roaring64Bitmap());
  }

  private void countHot(long from, long to, Roaring64Bitmap counted) {
    long[] jobs = new Sequences(store).list(Sequences.Kind.UNFINISHED, from, to, JOBS_PER_SLICE);
    for (long sequence : jobs) {
      JobRef job = store.hot().ref(sequence);
      if (job != null) {
        counted.addLong(sequence);
        count(job, 1);
      }
    }
    if (jobs.length == JOBS_PER_SLICE) {
      later(() -> countHot(jobs[jobs.length - 1] + 1, to, counted));
      return;
    }
    List<Rows.Lane> known = store.cold().lanes().isWhole() ? store.cold().lanes().cached() : null;
    store.gate().run(Pool.READ, () -> sample(known), sampled -> countCold(sampled, 0, counted));
  }

  /** {@code known} is null if memory does not have every lane. */
  private Sampled sample(@Nullable List<Rows.Lane> known) throws IOException {
    Map<Integer, TypeName> lanes = new HashMap<>();
    List<Rows.Lane> candidates = known != null ? known : readNamedLanes();
    if (candidates != null) {
      candidates.stream()
          .filter(lane -> selects(lane.name()))
          .forEach(lane -> lanes.put(lane.number(), lane.name()));
      var numbers =
          RoaringBitmap.bitmapOf(lanes.keySet().stream().mapToInt(lane -> lane).toArray());
      return new Sampled(SlotSample.read(store.index().slots(), numbers), lanes);
    }
    SlotSample slots = SlotSample.read(store.index().slots(), null);
    IntHashSet seen = new IntHashSet();
    for (SlotRow row : slots.rows()) {
      for (int at = 0; at < row.size(); at++) {
        Rows.Lane lane =
            seen.add(row.laneAt(at)) ? store.index().lanes().read(row.laneAt(at)) : null;
        if (lane != null && selects(lane.name())) {
          lanes.put(lane.number(), lane.name());
        }
      }
    }
    return new Sampled(slots, lanes);
  }

  private @Nullable List<Rows.Lane> readNamedLanes() throws IOException {
    if (query.queue().isEmpty() || query.type().isEmpty()) {
      return null;
    }
    List<Rows.Lane> lanes = new ArrayList<>();
    for (TypeName name : new TypeName(query.queue(), query.type()).lanes().toList()) {
      Optional.ofNullable(store.index().lanes().read(name)).ifPresent(lanes::add);
    }
    return lanes;
  }

  /** A job that has been spilled since it was {@code counted} is not counted again. */
  private void countCold(Sampled sampled, int firstRow, Roaring64Bitmap counted) {
    List<SlotRow> rows = sampled.slots.rows();
    int stride = sampled.slots.stride();
    int next = firstRow;
    for (int seen = 0;
        next < rows.size() && seen < JOBS_PER_SLICE;
        seen += rows.get(next++).size()) {
      SlotRow row = rows.get(next);
      for (int at = 0; at < row.size(); at++) {
        TypeName lane = sampled.lanes.get(row.laneAt(at));
        if (lane != null && !counted.contains(row.sequenceAt(at))) {
          countCold(row.get(at).slot(), lane, stride);
        }
      }
    }
    int rest = next;
    if (rest < rows.size()) {
      later(() -> countCold(sampled, rest, counted));
    } else {
      int every = Math.max(1, Math.ceilDiv(withStatus.size(), STATUSES_MAX));
      isSampled = stride > 1 || every > 1;
      countStatuses(everyOf(every), 0, (long) stride * every);
    }
  }

  private void countCold(Rows.Slot slot, TypeName lane, int weight) {
    SpillFile file = store.cold().fileOf(slot.sequence());
    if (file == null || slot.tenant() == Tenants.NONE || !isServed(slot.hash())) {
      return;
    }
    int bit = file.bit(slot.sequence());
    if (!file.withStatus().contains(bit)) {
      tallyOf(lane, slot.tenant(), slot.sequence()).waiting += weight;
    } else if (!file.dead().contains(bit) && !file.remembered().contains(bit)) {
      withStatus.addLong(slot.sequence());
    }
  }

  /** One of each stretch of so many jobs with a status. */
  private long[] everyOf(int stretch) {
    RandomGenerator random = store.storage().platform().random();
    return IntStream.range(0, Math.ceilDiv(withStatus.size(), stretch))
        .map(number -> number * stretch + (stretch == 1 ? 0 : random.nextInt(stretch)))
        .filter(at -> at < withStatus.size())
        .mapToLong(withStatus::getLong)
        .toArray();
  }

  private void countStatuses(long[] jobs, int from, long weight) {
    if (from >= jobs.length) {
      rank();
      return;
    }
    int to = Math.min(jobs.length, from + JOBS_PER_SLICE);
    reads.find(
        Arrays.copyOfRange(jobs, from, to),
        found -> {
          found.values().forEach(job -> count(job, weight));
          later(() -> countStatuses(jobs, to, weight));
        });
  }

  private void count(JobRef job, long weight) {
    if (job.tenantIfAny() == null || !selects(job.name()) || !isServed(job.hash())) {
      return;
    }
    boolean waits =
        job.status() == null
            || job.isBlocked()
            || (job.state().asWaiting() != null && job.isDue(nowMillis));
    if (waits || job.isFailing()) {
      Tally tally = tallyOf(job.name(), job.tenant(), job.sequence());
      tally.waiting += waits ? weight : 0;
      tally.failing += job.isFailing() ? weight : 0;
    }
  }

  private Tally tallyOf(TypeName lane, long tenant, long sequence) {
    Tally tally = tallies.computeIfAbsent(new Key(lane.queue(), tenant), _ -> new Tally());
    tally.example = Math.max(tally.example, sequence);
    return tally;
  }

  private void rank() {
    Comparator<Tally> order =
        Comparator.comparingLong(this::sizeOf).thenComparingLong(tally -> tally.example);
    // Beyond those asked for, since a tenant's sum over the shards may put it among them.
    int count = 2 * query.count();
    PriorityQueue<Tally> largest = new PriorityQueue<>(order);
    long unlisted = 0;
    for (Tally tally : tallies.values()) {
      // One with no job by this measure may rank at another shard, and needs its other figure.
      if (largest.add(tally) && largest.size() > count) {
        unlisted = Math.max(1, sizeOf(largest.remove()));
      }
    }
    name(new ArrayDeque<>(largest), new ArrayList<>(), unlisted);
  }

  private void name(ArrayDeque<Tally> unnamed, List<TenantCount> named, long unlisted) {
    if (unnamed.isEmpty()) {
      done.accept(new Ranked(named, unlisted, isSampled));
      return;
    }
    List<Tally> next =
        Stream.generate(unnamed::poll).limit(RECORDS_PER_READ).filter(Objects::nonNull).toList();
    reads.findWithVersions(
        next.stream().mapToLong(tally -> tally.example).toArray(),
        found -> {
          Map<Tally, JobRef> records = new LinkedHashMap<>();
          for (Tally tally : next) {
            Optional.ofNullable(found.get(tally.example))
                .map(job -> found.get(job.newestSequence()))
                .ifPresent(record -> records.put(tally, record));
          }
          reads.load(
              records.values(),
              loaded -> {
                long lost = 0;
                for (Tally tally : next) {
                  Job job =
                      records.containsKey(tally) ? loaded.get(records.get(tally).sequence()) : null;
                  String tenant = job == null ? null : job.tenant();
                  if (job != null && tenant != null) {
                    named.add(
                        new TenantCount(
                            job.queue(), tenant, tally.waiting, tally.failing, isSampled));
                  } else {
                    lost = Math.max(lost, Math.max(1, sizeOf(tally)));
                  }
                }
                long bound = Math.max(unlisted, lost);
                later(() -> name(unnamed, named, bound));
              });
        });
  }

  private long sizeOf(Tally tally) {
    return query.byFailing() ? tally.failing : tally.waiting;
  }

  private boolean selects(TypeName lane) {
    return (query.queue().isEmpty() || query.queue().equals(lane.queue()))
        && (query.type().isEmpty() || query.type().equals(lane.type()));
  }

  private boolean isServed(long hash) {
    return hash >= hashes.first() && hash <= hashes.last();
  }

  private void later(Runnable slice) {
    store.storage().platform().background().later(slice);
  }
}
