package io.tidewater.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * By when the last job of each of a queue's slow rates has started. Most shards log that first, so
 * every later issuer knows when the next may.
 */
public record SlowStarts(List<Start> starts) {
  public static final SlowStarts NONE = new SlowStarts(List.of());

  /** They are logged whole. Past this many, one start stands for all. */
  private static final int LISTED_MAX = 128;

  /**
   * The latest time at which a job may have started.
   *
   * @param limit null for every limit of the queue
   * @param untilMillis when the rate allows the next
   */
  public record Start(Limit.@Nullable Name limit, long atMillis, long untilMillis) {
    private boolean isOf(Limit.@Nullable Name other) {
      return limit == null || limit.equals(other);
    }

    private Start latest(Start other) {
      return new Start(
          limit, Math.max(atMillis, other.atMillis), Math.max(untilMillis, other.untilMillis));
    }
  }

  public static SlowStarts orNone(@Nullable SlowStarts starts) {
    return starts == null ? NONE : starts;
  }

  /** As an extension, which must be absent below cluster format 4. */
  public @Nullable SlowStarts orNull() {
    return starts.isEmpty() ? null : this;
  }

  public SlowStarts and(List<Start> more) {
    Map<Limit.@Nullable Name, Start> merged = new LinkedHashMap<>();
    Stream.concat(starts.stream(), more.stream())
        .forEach(start -> merged.merge(start.limit, start, Start::latest));
    return new SlowStarts(
        merged.size() > LISTED_MAX
            ? List.of(merged.values().stream().reduce(new Start(null, 0, 0), Start::latest))
            : List.copyOf(merged.values()));
  }

  /** Those that still hold a job back at that time. */
  public SlowStarts bindingAt(long millis) {
    return new SlowStarts(starts.stream().filter(start -> start.untilMillis > millis).toList());
  }

  public boolean covers(Start wanted) {
    return starts.stream()
        .anyMatch(start ->
            start.isOf(wanted.limit)
                && start.atMillis >= wanted.atMillis
                && start.untilMillis >= wanted.untilMillis);
  }

  /** 0 for none. */
  public long lastOf(Limit.Name limit) {
    return starts.stream()
        .filter(any -> any.isOf(limit))
        .mapToLong(Start::atMillis)
        .max()
        .orElse(0);
  }

  public long untilMillis() {
    return starts.stream().mapToLong(Start::untilMillis).max().orElse(0);
  }

  /** When encoded. */
  public int bytesMax() {
    return starts.stream()
        .mapToInt(any -> 30 + (any.limit == null ? 0 : 3 * any.limit.name().length()))
        .sum();
  }
}
