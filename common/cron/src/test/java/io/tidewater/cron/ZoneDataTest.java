package io.tidewater.cron;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.ZoneOffsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ZoneDataTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long START = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final NewJob JOB = new NewJob("", "q", "t", 0, 0, Map.of(), new byte[0]);

  private static ZoneData fixed(String version, int hours) {
    return new ZoneData(version, ZoneOffset.ofHours(hours).getRules());
  }

  private static List<Long> ticks(
      String cron, String zone, @Nullable ZoneOffsets offsets, long untilMillis) {
    Ticks ticks = Ticks.of(new Scheduled(new Schedule(cron, zone, 0, JOB), START, offsets));
    return LongStream.iterate(ticks.after(START), at -> at < untilMillis, ticks::after)
        .boxed()
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Europe/Paris", "America/Santiago", "Australia/Lord_Howe", "Asia/Tokyo", "+02:00"})
  void aNodeThatLacksTheZoneFindsTheSameTicksInItsRecord(String zone) {
    ZoneOffsets recorded = ZoneData.ofJdk(zone).orElseThrow().update(null, START, START);
    for (String cron : List.of("0 0 * * *", "30 2 * * *", "45 1 * * *")) {
      assertThat(ticks(cron, "No/Such_Zone", recorded, START + 730 * DAY))
          .hasSizeGreaterThan(700)
          .isEqualTo(ticks(cron, zone, null, START + 730 * DAY));
    }
  }

  @Test
  void anUnknownZoneWithNoRecordHasNoTicks() {
    assertThat(ticks("@daily", "No/Such_Zone", null, Ticks.NEVER)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-8,-7", "-7,-8"})
  void aDailyJobRunsOnceEachDayWheneverItsZonesRulesChange(int hoursBefore, int hoursAfter) {
    ZoneOffsets old = fixed("2026a", hoursBefore).update(null, START, START);
    for (long now = START + 2 * DAY; now < START + 3 * DAY; now += HOUR / 4) {
      ZoneOffsets updated = fixed("2026c", hoursAfter).update(old, START, now);
      List<Long> all = ticks("0 9 * * *", "z", updated, START + 5 * DAY);

      assertThat(all)
          .extracting(at -> LocalDate.ofInstant(Instant.ofEpochMilli(at), ZoneOffset.UTC))
          .hasSize(5)
          .doesNotHaveDuplicates();
      assertThat(all.getLast()).isEqualTo(START + 4 * DAY + (9 - hoursAfter) * HOUR);
      assertThat(ticks("0 9 * * *", "z", updated, now + HOUR))
          .as("what a shard with the earlier map makes meanwhile")
          .isEqualTo(ticks("0 9 * * *", "z", old, now + HOUR));
    }
  }

  @Test
  void olderZoneDataDoesNotUndoNewer() {
    ZoneOffsets newer = fixed("2026c", -7).update(null, START, START);
    assertThat(fixed("2026a", -8).update(newer, START, START + DAY)).isEqualTo(newer);
  }

  @Test
  void aRecordChangesOnlyToStayTwoYearsAhead() {
    var paris = new ZoneData("2026a", ZoneId.of("Europe/Paris").getRules());
    ZoneOffsets first = paris.update(null, START, START);
    assertThat(paris.update(first, START, START + 364 * DAY)).isEqualTo(first);

    long later = START + 3_000 * DAY;
    ZoneOffsets kept = first;
    for (long now = START; now <= later; now += DAY) {
      kept = paris.update(kept, START, now);
    }
    long until = Instant.ofEpochMilli(later).plus(730, ChronoUnit.DAYS).toEpochMilli();
    assertThat(ticks("0 9 * * 1", "z", kept, until))
        .isEqualTo(ticks("0 9 * * 1", "Europe/Paris", null, until));
  }
}
