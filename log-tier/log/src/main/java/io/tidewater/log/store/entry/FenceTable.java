package io.tidewater.log.store.entry;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.SlowStart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A replica's {@link Fence}s by queue, and the last {@link SlowStart}s that they have brought. */
public final class FenceTable implements ShardTable<Fence> {
  /** About 8 MB. Past it, a slow rate's first start waits until another's interval has ended. */
  private static final int STARTS_MAX = 100_000;

  /** An issuer expects to find a start here for as long as it binds by its own clock. */
  private static final long STARTS_KEPT_MILLIS = 10_000;

  /** Far more than a start's time can lie before its commit. */
  private static final long LOGGING_MILLIS_MAX = 60_000;

  private final Map<String, Fence> fences = new TreeMap<>();
  private final Map<String, Long2ObjectHashMap<SlowStart>> starts = new HashMap<>();
  private final Clock clock;
  private int startCount;

  public FenceTable(Clock clock) {
    this.clock = clock;
  }

  @Override
  public void apply(Fence fence, long nowMillis) {
    String queue = fence.queue();
    fences.put(queue, fence.withoutStarts());
    for (SlowStart start : fence.starts()) {
      if (isLater(queue, start)) {
        var ofQueue = starts.computeIfAbsent(queue, _ -> new Long2ObjectHashMap<>());
        startCount += ofQueue.put(start.limit(), start) == null ? 1 : 0;
      }
    }
  }

  /** It comes without starts. */
  public @Nullable Fence of(String queue) {
    return fences.get(queue);
  }

  public SlowStart lastStart(String queue, long limit) {
    Long2ObjectHashMap<SlowStart> ofQueue = starts.get(queue);
    SlowStart last = ofQueue == null ? null : ofQueue.get(limit);
    return last != null ? last : SlowStart.none(limit);
  }

  /** Whether it would replace its limit's last start. */
  public boolean isLater(String queue, SlowStart start) {
    return start.atMillis() > lastStart(queue, start.limit()).atMillis();
  }

  public boolean isFullOfStarts() {
    return startCount >= STARTS_MAX;
  }

  /** Forgets what no longer matters, and returns one for each queue, without starts. */
  public List<Fence> current() {
    long now = clock.passedMillis();
    for (Long2ObjectHashMap<SlowStart> ofQueue : starts.values()) {
      ofQueue.values().removeIf(start -> now - start.untilMillis() > STARTS_KEPT_MILLIS);
    }
    starts.values().removeIf(Map::isEmpty);
    startCount = starts.values().stream().mapToInt(Map::size).sum();
    fences.values().removeIf(any -> any.mayBeForgotten(now) && !starts.containsKey(any.queue()));
    return List.copyOf(fences.values());
  }

  /**
   * For a standby, the starts that a snapshot of that time may lack, or with null all. Their fences
   * say nothing else, as epochs and horizons mean nothing in another cluster.
   */
  public List<Fence> startsSince(@Nullable Long snapshotMillis) {
    // The time may have been set back since that snapshot.
    long fromMillis =
        snapshotMillis == null || snapshotMillis > clock.wallMillis() + STARTS_KEPT_MILLIS
            ? 0
            : snapshotMillis - LOGGING_MILLIS_MAX;
    List<Fence> all = new ArrayList<>();
    starts.forEach((queue, ofQueue) ->
        ofQueue.values().stream()
            .filter(start -> start.atMillis() >= fromMillis)
            .gather(Gatherers.windowFixed(SlowStart.BATCH_MAX))
            .forEach(batch -> all.add(Fence.first(queue, Epoch.NONE, 0).adding(batch))));
    return all;
  }

  /** A queue has a fence for each batch of its starts. */
  @Override
  public List<Fence> rows() {
    List<Fence> all = new ArrayList<>();
    for (Fence fence : current()) {
      Long2ObjectHashMap<SlowStart> ofQueue = starts.get(fence.queue());
      if (ofQueue == null) {
        all.add(fence);
      } else {
        ofQueue.values().stream()
            .gather(Gatherers.windowFixed(SlowStart.BATCH_MAX))
            .forEach(batch -> all.add(fence.adding(batch)));
      }
    }
    return all;
  }
}
