package io.tidewater.log.salvage;

import io.tidewater.log.store.entry.Fence;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.SlowStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The latest that a set-aside log and index say of each queue's limits. Either may be ahead. */
final class OldFences {
  private final Map<String, Fence> fences = new TreeMap<>();
  private final Map<String, Map<Long, SlowStart>> starts = new TreeMap<>();

  void add(@Nullable List<Fence> written) {
    for (Fence fence : Objects.requireNonNullElse(written, List.<Fence>of())) {
      fences.merge(
          fence.queue(),
          fence.withoutStarts(),
          (old, next) -> Epoch.isLater(old.epoch(), next.epoch()) ? old : next);
      for (SlowStart start : fence.starts()) {
        starts
            .computeIfAbsent(fence.queue(), _ -> new TreeMap<>())
            .merge(
                start.limit(), start, (old, next) -> old.atMillis() > next.atMillis() ? old : next);
      }
    }
  }

  /** A queue has one more for each batch of its starts. */
  List<Fence> all() {
    List<Fence> all = new ArrayList<>(fences.values());
    for (Fence fence : fences.values()) {
      starts.getOrDefault(fence.queue(), Map.of()).values().stream()
          .gather(Gatherers.windowFixed(SlowStart.BATCH_MAX))
          .forEach(batch -> all.add(fence.adding(batch)));
    }
    return all;
  }
}
