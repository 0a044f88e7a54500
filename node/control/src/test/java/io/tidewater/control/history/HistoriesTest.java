package io.tidewater.control.history;

import static io.tidewater.protocol.History.SAMPLE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.protocol.History;
import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.History.Flow;
import io.tidewater.protocol.History.Sample;
import io.tidewater.protocol.History.Spell;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.Space;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HistoriesTest {
  private static final long START = 1_800_000_000_000L;

  private History history = History.EMPTY;
  private long now = START - SAMPLE_MILLIS;

  @Test
  void sixHoursAreKeptInFewSamplesWhoseMeansCountEveryBurstOfEveryQueue() {
    for (int i = 0; i < 7 * 360; i++) {
      double rate = i % 6 == 0 ? 6 : 0;
      String prefix = "q" + i % 50 + "-";
      see(IntStream.range(0, 20).mapToObj(queue -> queue(prefix + queue, 3, rate)));
    }

    assertThat(history.samples()).hasSizeBetween(340, 360);
    assertThat(now - history.samples().getFirst().timeMillis())
        .isCloseTo(6 * 3_600_000, within(120_000L));
    assertThat(history.samples()).allMatch(sample -> sample.queues().size() <= 17);
    assertThat(history.samples().getFirst().queues().stream().mapToDouble(Flow::enqueued).sum())
        .isCloseTo(20, within(0.001));
    assertThat(history.samples().getFirst().queues().stream().mapToLong(Flow::waiting).sum())
        .isCloseTo(60, within(8L));
    assertThat(Histories.merge(List.of(history.after(now - 3_600_000), history), now))
        .isEqualTo(history);
  }

  @Test
  void aHundredThousandQueuesAndTypesMakeAShortListWithTheSameSum() {
    var watched = new TypeName("q", "t7");

    List<Reading> few =
        Readings.sum(
            IntStream.range(0, 100_000)
                .boxed()
                .flatMap(
                    i -> Stream.of(queue("q" + i, 2, 1), type("t" + i, Cause.NONE, 2_000 + i))),
            List.of(watched));

    assertThat(few).hasSizeLessThan(400);
    assertThat(few.stream().filter(Reading::isOfQueue).mapToLong(Reading::waiting).sum())
        .isEqualTo(200_000);
    assertThat(few).extracting(Reading::name).contains(watched, new TypeName("q", "t99999"));
  }

  @Test
  void aThousandCasualtiesHideNeitherTheFirstNorALaterTroubleOfAnotherKind() {
    see(Stream.of(type("first", Cause.WORKERS_BUSY, 3_000)));
    for (int i = 0; i < 100; i++) {
      see(Stream.concat(Stream.of(type("first", Cause.WORKERS_BUSY, 3_000)), casualties()));
    }

    see(Stream.concat(Stream.of(type("broken", Cause.FAILING, 0)), casualties()));

    assertThat(history.episodes()).hasSize(Episodes.EPISODES_MAX);
    assertThat(history.episodes().getFirst().name().type()).isEqualTo("first");
    assertThat(history.episodes().getFirst().beganAtMillis()).isEqualTo(START - 3_000);
    assertThat(history.episodes().getLast().name().type()).isEqualTo("broken");
  }

  @Test
  void anEpisodeOutlastsALullWithItsCausesInOrderButNotARecovery() {
    for (Cause cause : List.of(Cause.ON_TRIAL, Cause.SLOW_HANDLERS, Cause.ON_TRIAL, Cause.PAUSED)) {
      see(Stream.of(type("a", cause, 2_000)));
      see(Stream.of(type("a", Cause.NONE, 0)));
    }
    now += 120_000;
    see(Stream.of(type("a", Cause.NO_WORKERS, 2_000)));

    assertThat(history.episodes().stream().map(HistoriesTest::causesOf))
        .containsExactly(
            List.of(Cause.ON_TRIAL, Cause.SLOW_HANDLERS, Cause.ON_TRIAL, Cause.PAUSED),
            List.of(Cause.NO_WORKERS));
  }

  @Test
  void sightingsOfACauseMinutesApartAreNotOneSpell() {
    for (int i = 0; i <= 18; i++) {
      see(Stream.of(type("a", i % 18 == 0 ? Cause.NO_WORKERS : Cause.ORDER_KEYS, 2_000)));
    }

    assertThat(history.episodes().getFirst().causes())
        .containsExactly(
            new Spell(Cause.NO_WORKERS, START, START),
            new Spell(Cause.ORDER_KEYS, START + SAMPLE_MILLIS, now - SAMPLE_MILLIS),
            new Spell(Cause.NO_WORKERS, now, now));
  }

  @Test
  void aCauseThatComesAndGoesForHoursCrowdsOutNoLastingOne() {
    for (int i = 0; i < 1_000; i++) {
      see(Stream.of(type("a", i % 6 == 5 ? Cause.ON_TRIAL : Cause.SLOW_HANDLERS, 2_000)));
    }

    assertThat(history.episodes().getFirst().causes())
        .hasSize(Episodes.SPELLS_MAX)
        .startsWith(new Spell(Cause.SLOW_HANDLERS, START, now));
    assertThat(Histories.merge(List.of(history, history), now)).isEqualTo(history);
  }

  @Test
  void aQueuesQuotaIsToldFromAFullDisk() {
    var queueFull = new Space(100, false, List.of("q"));
    var diskFull = new Space(0, true, List.of());

    assertThat(Samples.of(now, false, List.of(queueFull), List.of(), List.of()))
        .extracting(Sample::refusing, Sample::queueQuotasOnly)
        .containsExactly(true, true);
    assertThat(Samples.of(now, false, List.of(queueFull, diskFull), List.of(), List.of()))
        .extracting(Sample::refusing, Sample::queueQuotasOnly)
        .containsExactly(true, null);
  }

  @Test
  void aQueueThatIsOnlyAmongTheOthersDoesNotPassForEmpty() {
    see(IntStream.range(0, 30).mapToObj(i -> queue("q" + i, 1 + i, i)));

    assertThat(history.within("q0"::equals).samples())
        .extracting(Sample::partial)
        .containsExactly(true);
    assertThat(history.within("q29"::equals).samples())
        .extracting(Sample::partial)
        .containsExactly(false);
  }

  @Test
  @ExpectedToFail(value = "history-omits-small-queues", withExceptions = AssertionError.class)
  void aSmallQueueAmongManyHasAHistoryOfItsOwn() {
    see(IntStream.range(0, 30).mapToObj(i -> queue("q" + i, 1 + i, i)));

    assertThat(history.within("q0"::equals).samples().getFirst().queues())
        .extracting(Flow::waiting)
        .containsExactly(1L);
  }

  private void see(Stream<Reading> all) {
    now += SAMPLE_MILLIS;
    List<Reading> readings = all.toList();
    var moment =
        new History(
            List.of(Samples.of(now, false, List.of(), List.of(), readings)),
            Episodes.notable(readings, Set.copyOf(Histories.watched(history)))
                .map(type -> Episodes.of(type, type.cause(), now))
                .toList());
    history = Histories.merge(List.of(moment, history), now);
  }

  private static Stream<Reading> casualties() {
    return IntStream.range(0, 1_000).mapToObj(i -> type("t" + i, Cause.WORKERS_BUSY, 4_000));
  }

  private static List<Cause> causesOf(Episode episode) {
    return episode.causes().stream().map(Spell::cause).toList();
  }

  private static Reading queue(String name, long jobs, double rate) {
    return new Reading(
        new TypeName(name, TypeName.ANY), jobs, 0, 0, 0, 0, 0, 0, Cause.NONE, rate, 0, 0);
  }

  private static Reading type(String name, Cause cause, long ageMillis) {
    return new Reading(new TypeName("q", name), 5, 0, 0, 0, 0, ageMillis, 0, cause, 0, 0, 0);
  }
}
