package io.tidewater.log.store.entry;

import io.tidewater.protocol.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A replica's {@link Fence}s, by queue. */
public final class FenceTable {
  private final Map<String, Fence> fences = new TreeMap<>();
  private final Clock clock;

  public FenceTable(Clock clock) {
    this.clock = clock;
  }

  public void apply(@Nullable List<Fence> written) {
    if (written != null) {
      written.forEach(fence -> fences.put(fence.queue(), fence));
    }
  }

  public @Nullable Fence of(String queue) {
    return fences.get(queue);
  }

  /** Forgets those that no longer matter, and returns the rest. */
  public List<Fence> all() {
    fences.values().removeIf(fence -> fence.mayBeForgotten(clock.wallMillis()));
    return List.copyOf(fences.values());
  }
}
