package io.tidewater.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.plan.Roster.Move;
import io.tidewater.bench.plan.Roster.Step;
import io.tidewater.bench.workload.Distribution;
import io.tidewater.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanTest {
  private static List<Send> sendsOf(Workload workload) {
    List<Send> sends = new ArrayList<>();
    new Arrivals(workload).forEachRemaining(sends::add);
    return sends;
  }

  @Test
  void theSeedFixesEverySend() {
    assertThat(sendsOf(Workloads.with()))
        .isEqualTo(sendsOf(Workloads.with()))
        .isNotEqualTo(sendsOf(Workloads.with("/seed", "8")));
  }

  @Test
  void sendsFollowTheRateTimesTheShare() {
    List<Send> sends =
        sendsOf(
            Workloads.with(
                "/rate", "[[0, 1000], [4, 0], [6, 2000]]", "/groups/0/share", "[[0, 1], [8, 3]]"));
    Map<Integer, Long> bySpan =
        sends.stream()
            .collect(
                Collectors.groupingBy(send -> (int) send.atSeconds() / 2, Collectors.counting()));
    assertThat(bySpan).doesNotContainKeys(2, 5);
    assertThat(bySpan.get(0)).isCloseTo(2_000, withinPercentage(8));
    assertThat(bySpan.get(3)).isCloseTo(4_000, withinPercentage(5));
    assertThat(bySpan.get(4)).isCloseTo(12_000, withinPercentage(3));
  }

  @Test
  void copiesComeOnTopInOrderAndKeepTheirType() {
    Workload workload =
        Workloads.with("/groups/0/repeat", "{'share': 0.5, 'copies': 2, 'after_ms': 1000}");
    List<Send> sends = sendsOf(workload);
    assertThat(sends).isSortedAccordingTo(Comparator.comparingDouble(Send::atSeconds));
    assertThat(sends.size()).isCloseTo(19_000, withinPercentage(3));
    Catalog catalog = new Catalog(workload);
    Map<Integer, Integer> typeOfId = new HashMap<>();
    for (Send send : sends) {
      int type = catalog.traitsOf(send).type();
      assertThat(typeOfId.computeIfAbsent(send.original(), _ -> type)).isEqualTo(type);
    }
  }

  @Test
  void typesFollowZipfAndSwapRanksAtAReshuffle() {
    Workload workload = Workloads.with("/groups/0/types", "100", "/groups/0/reshuffle_s", "[5]");
    Catalog catalog = new Catalog(workload);
    long[][] counts = new long[2][100];
    sendsOf(workload)
        .forEach(send -> counts[send.atSeconds() < 5 ? 0 : 1][catalog.traitsOf(send).type()]++);
    int hottest =
        IntStream.range(0, 100)
            .boxed()
            .max(Comparator.comparingLong(t -> counts[0][t]))
            .orElseThrow();
    assertThat(counts[0][hottest]).isCloseTo(Math.round(5_000 / 5.187), withinPercentage(10));
    assertThat(counts[1][hottest]).isLessThan(counts[0][hottest] * 2 / 3);
  }

  @Test
  void aLognormalHasItsMedianP99AndCap() {
    Distribution times =
        Workloads.with("/groups/0/handler_ms", "{'lognormal': [4, 100, 200]}")
            .groups()
            .getFirst()
            .handlerMillis();
    SplittableRandom random = new SplittableRandom(1);
    double[] draws =
        IntStream.range(0, 200_000).mapToDouble(_ -> times.draw(random)).sorted().toArray();
    assertThat(draws[100_000]).isCloseTo(4, withinPercentage(2));
    assertThat(draws[198_000]).isCloseTo(100, withinPercentage(5));
    assertThat(draws[199_999]).isEqualTo(200);
  }

  @ParameterizedTest(name = "text {0}")
  @ValueSource(booleans = {false, true})
  void aPayloadIsRecognisedOnlyIntactAndUnderItsOwnName(boolean text) {
    Payloads payloads = new Payloads(1, 2, 3, text);
    Stamp stamp = new Stamp(11, 10, 2, 500, 40, true);
    byte[] payload = payloads.make(stamp, 67, 0.3);
    assertThat(payloads.verify(payloads.id(10), payloads.typeName(2), payload)).isEqualTo(stamp);
    assertThat(payloads.verify(payloads.id(11), payloads.typeName(2), payload)).isNull();
    assertThat(payloads.verify(payloads.id(10), payloads.typeName(1), payload)).isNull();
    for (int at = 0; at < payload.length; at++) {
      byte[] damaged = payload.clone();
      damaged[at] ^= 1;
      assertThat(payloads.verify(payloads.id(10), payloads.typeName(2), damaged)).isNull();
    }
  }

  @Test
  void aPayloadCompressesByItsCompressibleShare() {
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(new Payloads(1, 2, 1).make(new Stamp(0, 0, 0, 0, 0, false), 100_000, 0.3));
      deflater.finish();
      assertThat(deflater.deflate(new byte[200_000])).isCloseTo(70_000, withinPercentage(2));
    }
  }

  @Test
  void changesHitTheLongestLivedWorkers() {
    Workload workload =
        Workloads.with(
            "/pools/0/workers",
            "2",
            "/pools/0/changes",
            """
            [{'at_s': 1, 'do': 'stop', 'workers': 1, 'back_after_s': 0.5, 'times': 2, 'every_s': 1},
             {'at_s': 3, 'do': 'freeze', 'workers': 1, 'back_after_s': 1},
             {'at_s': 5, 'do': 'crash', 'workers': 1}]
            """);
    assertThat(Roster.of(workload).subList(2, Roster.of(workload).size()))
        .containsExactly(
            new Step(1, Move.STOP, 0, 0),
            new Step(1.5, Move.JOIN, 2, 0),
            new Step(2, Move.STOP, 1, 0),
            new Step(2.5, Move.JOIN, 3, 0),
            new Step(3, Move.FREEZE, 2, 0),
            new Step(4, Move.WAKE, 2, 0),
            new Step(5, Move.CRASH, 2, 0));
  }
}
