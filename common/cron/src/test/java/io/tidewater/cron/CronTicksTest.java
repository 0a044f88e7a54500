package io.tidewater.cron;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CronTicksTest {
  private static final long YEAR_START = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final long YEAR_END = Instant.parse("2028-01-01T00:00:00Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource({
    "30 2 * * *, 2027-03-13T12:00:00Z, 2027-03-14T07:00:00Z, 2027-03-15T06:30:00Z",
    "30 1 * * *, 2027-11-06T12:00:00Z, 2027-11-07T05:30:00Z, 2027-11-08T06:30:00Z",
    "30 * * * *, 2027-11-07T05:00:00Z, 2027-11-07T05:30:00Z, 2027-11-07T06:30:00Z",
    "30 * * * *, 2027-03-14T06:00:00Z, 2027-03-14T06:30:00Z, 2027-03-14T07:30:00Z",
    "*/20 * * * * *, 2027-03-14T06:59:39.999Z, 2027-03-14T06:59:40Z, 2027-03-14T07:00:00Z",
    "0 0 29 2 *, 2027-01-01T00:00:00Z, 2028-02-29T05:00:00Z, 2032-02-29T05:00:00Z"
  })
  void theNextTwoTicksInNewYork(String cron, Instant from, Instant first, Instant second) {
    Ticks ticks = new CronTicks(cron, ZoneId.of("America/New_York").getRules());
    assertThat(Instant.ofEpochMilli(ticks.after(from.toEpochMilli()))).isEqualTo(first);
    assertThat(Instant.ofEpochMilli(ticks.after(first.toEpochMilli()))).isEqualTo(second);
  }

  /** Santiago changes at midnight, Lord Howe by half an hour, and Troll by two hours. */
  @ParameterizedTest
  @ValueSource(
      strings = {"Europe/Paris", "America/Santiago", "Australia/Lord_Howe", "Antarctica/Troll"})
  void aDailyJobRunsOnceEachDayAndAnHourlyOneEachHour(String zone) {
    for (String time : List.of("0 0", "30 0", "45 1", "0 2", "15 2", "0 3", "30 23")) {
      assertThat(ticksOfYear(time + " * * *", zone))
          .extracting(tick -> LocalDate.ofInstant(tick, ZoneId.of(zone)))
          .as(time)
          .hasSize(365)
          .doesNotHaveDuplicates();
    }
    assertThat(ticksOfYear("10,40 * * * *", zone)).hasSize(2 * 24 * 365);
  }

  @Test
  void theFieldsMeanWhatTheyDoInUnix() {
    assertTicksAre("0 9 * * 1-5", at -> at.getHour() == 9 && dayOf(at) <= 5);
    assertTicksAre("0 9 * * SAT,sun", at -> at.getHour() == 9 && dayOf(at) >= 6);
    assertTicksAre("0 9 * * 5-7", at -> at.getHour() == 9 && dayOf(at) >= 5);
    assertTicksAre("0 9 * * 0-2", at -> at.getHour() == 9 && dayOf(at) % 7 <= 2);
    assertTicksAre("0 9 * * */2", at -> at.getHour() == 9 && dayOf(at) % 7 % 2 == 0);
    assertTicksAre("0 9 * * SUN-THU", at -> at.getHour() == 9 && dayOf(at) % 7 <= 4);
    assertTicksAre(
        "0 9 * * FRI,sun-tue", at -> at.getHour() == 9 && List.of(5, 7, 1, 2).contains(dayOf(at)));
    assertTicksAre("0 9 * * SUN-SUN", at -> at.getHour() == 9 && dayOf(at) == 7);
    assertTicksAre("0 9 * * SUN-SUN/2", at -> at.getHour() == 9 && dayOf(at) == 7);
    assertTicksAre("@weekly", at -> at.getHour() == 0 && dayOf(at) == 7);
    assertTicksAre(
        "0 0 13 * 5", at -> at.getHour() == 0 && (at.getDayOfMonth() == 13 || dayOf(at) == 5));
    assertTicksAre("0 */5 31 * *", at -> at.getHour() % 5 == 0 && at.getDayOfMonth() == 31);
    assertTicksAre(
        "0 8-18/4 */10 JAN-MAR *",
        at ->
            List.of(8, 12, 16).contains(at.getHour())
                && at.getDayOfMonth() % 10 == 1
                && at.getMonthValue() <= 3);
    assertTicksAre(
        "0 0 1 */3 *",
        at -> at.getHour() == 0 && at.getDayOfMonth() == 1 && at.getMonthValue() % 3 == 1);
  }

  /** Crons differ here, and stored schedules must keep their times. */
  @Test
  void aStepRestrictsItsDayFieldLikeAList() {
    assertTicksAre(
        "0 0 */2 * 2", at -> at.getHour() == 0 && (at.getDayOfMonth() % 2 == 1 || dayOf(at) == 2));
    assertTicksAre(
        "0 0 13 * */3",
        at -> at.getHour() == 0 && (at.getDayOfMonth() == 13 || dayOf(at) % 7 % 3 == 0));
  }

  @Test
  void mistakesAreNamed() {
    for (String cron :
        List.of("* * * *", "61 * * * *", "*/0 * * * *", "a * * * *", "5-1 * * * *")) {
      assertThatThrownBy(() -> new CronTicks(cron, ZoneOffset.UTC.getRules()))
          .as(cron)
          .hasMessageStartingWith("cron");
    }
    assertThat(new CronTicks("0 0 30 2 *", ZoneOffset.UTC.getRules()).after(YEAR_START))
        .isEqualTo(Ticks.NEVER);
  }

  private static int dayOf(LocalDateTime time) {
    return time.getDayOfWeek().getValue();
  }

  private static void assertTicksAre(String cron, Predicate<LocalDateTime> isHourOfTick) {
    assertThat(ticksOfYear(cron, "UTC"))
        .as(cron)
        .isEqualTo(
            Stream.iterate(
                    LocalDate.of(2027, 1, 1).atStartOfDay(),
                    at -> at.getYear() == 2027,
                    at -> at.plusHours(1))
                .filter(isHourOfTick)
                .map(at -> at.toInstant(ZoneOffset.UTC))
                .toList());
  }

  private static List<Instant> ticksOfYear(String cron, String zone) {
    Ticks ticks = new CronTicks(cron, ZoneId.of(zone).getRules());
    List<Instant> all = new ArrayList<>();
    for (long tick = ticks.after(YEAR_START - 1); tick < YEAR_END; tick = ticks.after(tick)) {
      all.add(Instant.ofEpochMilli(tick));
    }
    return all;
  }
}
