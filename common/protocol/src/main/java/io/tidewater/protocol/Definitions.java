package io.tidewater.protocol;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shared limits and the schedules, by name. */
public record Definitions(Map<String, Limit> limits, Map<String, Scheduled> schedules) {
  public static final Definitions NONE = new Definitions(Map.of(), Map.of());

  /** They travel in one frame with the policies. */
  private static final int BYTES_MAX = 512 << 10;

  /** A shard writes down how far it has got with each whenever one ticks. */
  private static final int SCHEDULES_MAX = 2_000;

  private static final Codec<Definitions> CODEC = Codec.of(Definitions.class);

  /**
   * A schedule, whose ticks count from after {@code sinceMillis}.
   *
   * @param offsets null in UTC, and where an earlier release stored it, until they are recorded
   */
  public record Scheduled(
      Schedule schedule,
      long sinceMillis,
      @Extension(value = 4302, advisory = true) @Nullable ZoneOffsets offsets) {
    public Scheduled(Schedule schedule, long sinceMillis) {
      this(schedule, sinceMillis, null);
    }
  }

  /** The step from one set of definitions to the next. */
  public record Change(Definitions put, List<String> limitsDeleted, List<String> schedulesDeleted) {
    public static Change between(Definitions before, Definitions after) {
      return new Change(
          new Definitions(
              changed(before.limits, after.limits), changed(before.schedules, after.schedules)),
          deleted(before.limits, after.limits),
          deleted(before.schedules, after.schedules));
    }

    public Definitions applyTo(Definitions before) {
      return new Definitions(
          merged(before.limits, put.limits, limitsDeleted),
          merged(before.schedules, put.schedules, schedulesDeleted));
    }

    private static <T> Map<String, T> changed(Map<String, T> before, Map<String, T> after) {
      Map<String, T> changed = new TreeMap<>(after);
      changed.entrySet().removeIf(entry -> entry.getValue().equals(before.get(entry.getKey())));
      return changed;
    }

    private static List<String> deleted(Map<String, ?> before, Map<String, ?> after) {
      return before.keySet().stream().filter(name -> !after.containsKey(name)).toList();
    }

    private static <T> Map<String, T> merged(
        Map<String, T> before, Map<String, T> put, List<String> deleted) {
      Map<String, T> merged = new TreeMap<>(before);
      merged.putAll(put);
      deleted.forEach(merged::remove);
      return Collections.unmodifiableMap(merged);
    }
  }

  public Definitions withoutSchedules() {
    return new Definitions(limits, Map.of());
  }

  /** Why a cluster cannot have all of these, or null. Only what users gave counts. */
  public @Nullable String checkSize() {
    Map<String, Scheduled> given = new TreeMap<>(schedules);
    given.replaceAll((name, each) -> new Scheduled(each.schedule, each.sinceMillis));
    return schedules.size() > SCHEDULES_MAX
            || CODEC.encode(new Definitions(limits, given)).length > BYTES_MAX
        ? "there may be "
            + SCHEDULES_MAX
            + " schedules, and "
            + BYTES_MAX
            + " bytes of schedules and limits"
        : null;
  }
}
