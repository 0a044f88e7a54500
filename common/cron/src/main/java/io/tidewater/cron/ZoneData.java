package io.tidewater.cron;

import io.tidewater.protocol.ZoneOffsets;
import io.tidewater.protocol.ZoneOffsets.Span;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One zone's rules in one version of the zone data, from which its offsets are recorded. */
public record ZoneData(String version, ZoneRules rules) {
  /** Every shard has long had the map that records a change by the time that it takes effect. */
  private static final Duration NOTICE = Duration.ofHours(1);

  /** A schedule may begin within an hour that is repeated, which only the change before shows. */
  private static final Duration LOOK_BACK = Duration.ofDays(1);

  private static final int WHOLE_YEARS_AHEAD = 2;

  /** Empty if this JDK does not know the zone. */
  public static Optional<ZoneData> ofJdk(String zone) {
    try {
      return Optional.of(
          new ZoneData(ZoneRulesProvider.getVersions("UTC").lastKey(), ZoneId.of(zone).getRules()));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /**
   * The offsets to record now for a schedule. Recorded ones stay as they are up to the near future,
   * as ticks have been made by them, and for good if they come from newer data.
   */
  public ZoneOffsets update(@Nullable ZoneOffsets recorded, long sinceMillis, long nowMillis) {
    if (recorded != null && recorded.version().compareTo(version) > 0) {
      return recorded;
    }
    Instant now = Instant.ofEpochMilli(nowMillis);
    List<Span> spans = new ArrayList<>();
    long fromSecond = Instant.ofEpochMilli(sinceMillis).minus(LOOK_BACK).getEpochSecond();
    if (recorded != null) {
      long noticeSecond = now.plus(NOTICE).getEpochSecond();
      recorded.spans().stream()
          .filter(span -> span.fromSecond() < noticeSecond)
          .forEach(spans::add);
      fromSecond = noticeSecond;
    }
    Instant end =
        Year.from(now.atOffset(ZoneOffset.UTC))
            .plusYears(WHOLE_YEARS_AHEAD + 1)
            .atDay(1)
            .atStartOfDay()
            .toInstant(ZoneOffset.UTC);
    for (Instant at = Instant.ofEpochSecond(fromSecond); spans.isEmpty() || at.isBefore(end); ) {
      int offsetSeconds = rules.getOffset(at).getTotalSeconds();
      if (spans.isEmpty() || spans.getLast().offsetSeconds() != offsetSeconds) {
        spans.add(new Span(at.getEpochSecond(), offsetSeconds));
      }
      ZoneOffsetTransition next = rules.nextTransition(at);
      at = next == null ? end : next.getInstant();
    }
    return new ZoneOffsets(version, List.copyOf(spans));
  }

  static ZoneRules rulesOf(ZoneOffsets offsets) {
    ZoneOffset first = ZoneOffset.ofTotalSeconds(offsets.spans().getFirst().offsetSeconds());
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    ZoneOffset before = first;
    for (Span span : offsets.spans().subList(1, offsets.spans().size())) {
      ZoneOffset after = ZoneOffset.ofTotalSeconds(span.offsetSeconds());
      changes.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(span.fromSecond(), 0, before), before, after));
      before = after;
    }
    return ZoneRules.of(first, first, List.of(), changes, List.of());
  }
}
