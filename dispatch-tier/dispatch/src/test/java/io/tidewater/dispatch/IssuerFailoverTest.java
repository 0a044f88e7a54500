package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of a wide queue while its dispatchers fail and lose touch with each other. */
@NullUnmarked
class IssuerFailoverTest {
  private static final int RATE = 300;

  private final List<Long> startMillis = new ArrayList<>();
  private Rig rig;
  private int running;
  private int runningPeak;

  @ParameterizedTest(name = "{0} nodes, {1} of them fed")
  @CsvSource({"3, 3", "3, 2", "6, 5"})
  void aRateIsReachedAgainWithinASecondOfItsIssuersDeathAndOfItsReturn(int nodes, int width) {
    start(1, nodes, width, Policies.rate(RATE));
    rig.runMillis(3_000);
    rig.nodeFor(0).pauseMillis(5_000);
    rig.runMillis(10_000);
    assertThat(startsIn(4_000, 8_000)).isGreaterThan(4L * RATE * 9 / 10);
    assertThat(startsIn(9_000, 13_000)).isGreaterThan(4L * RATE * 9 / 10);
    assertRateHeld();
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 5})
  void theOthersKeepTheirSharesOfAConcurrencyWithinASecond(int nodes) {
    start(1, nodes, nodes, Policies.concurrency(30));
    rig.runMillis(3_000);
    rig.nodeFor(0).pauseMillis(5_000);
    rig.runMillis(10_000);
    // Thirty jobs of 20 ms at once would be 1,500 a second.
    assertThat(startsIn(4_000, 5_000)).isGreaterThan(750);
    assertThat(runningPeak).isEqualTo(30);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noPartitionMakesTwoIssuers(long seed) {
    int nodes = 3 + (int) seed % 3;
    start(seed, nodes, nodes, seed % 2 == 0 ? Policies.rate(RATE) : Policies.concurrency(6));
    rig.runMillis(2_000);
    for (int i = 0; i < 40; i++) {
      int[] dice = rig.random.ints(64, 0, 4).toArray();
      int side = rig.random.nextInt(1 << nodes);
      rig.carries =
          i % 2 == 0
              ? (from, to) -> from.equals(to) || dice[from * 8 + to] > 0
              : (from, to) -> (side >> (from - 1)) % 2 == (side >> (to - 1)) % 2;
      rig.runMillis(rig.random.nextInt(100, 1_400));
      // A dispatcher that stays silent for seconds is taken to be gone, with its jobs.
      rig.carries = (_, _) -> true;
      rig.runMillis(rig.random.nextInt(220, 400));
    }
    assertThat(startMillis).hasSizeGreaterThan(2_000);
    if (seed % 2 == 0) {
      assertRateHeld();
    } else {
      assertThat(runningPeak).isEqualTo(6);
    }
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 5})
  void aFirstThatIsCutOffBeforeAnyCanvassDoesNotIssue(int nodes) {
    start(1, nodes, nodes, Policies.concurrency(6));
    int first = rig.nodeFor(0).id;
    rig.carries = (from, to) -> (from == first) == (to == first);
    rig.runMillis(4_000);
    assertThat(runningPeak).isEqualTo(6);
  }

  /** Such a node answers no canvass, which is as if its answers were lost. */
  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 5})
  void theFirstIssuesAmongPeersThatHaveYetToBeUpgraded(int nodes) {
    start(1, nodes, nodes, Policies.rate(RATE));
    rig.setFormatVersion(1);
    int first = rig.nodeFor(0).id;
    rig.carries = (from, to) -> from == first && to == first;
    rig.runMillis(4_000);
    assertThat(startsIn(2_000, 4_000)).isGreaterThan(2L * RATE * 9 / 10);
  }

  private void assertRateHeld() {
    for (long from = 0; from < startMillis.getLast(); from += 100) {
      assertThat(startsIn(from, from + 1_000)).isLessThanOrEqualTo(RATE * 12 / 10);
    }
  }

  private long startsIn(long fromMillis, long toMillis) {
    return startMillis.stream().filter(at -> at >= fromMillis && at < toMillis).count();
  }

  private void start(long seed, int nodes, int width, Policy policy) {
    rig = new Rig(seed, 64_000_000, nodes, width, width);
    rig.setPolicy("limited", policy);
    for (int i = 0; i < 60; i++) {
      new FakeWorker(
          rig,
          List.of(),
          4,
          false,
          (_, done) -> {
            startMillis.add(rig.now / Nanos.MILLI);
            runningPeak = Math.max(runningPeak, ++running);
            rig.after(
                20 * Nanos.MILLI,
                () -> {
                  running--;
                  done.accept(Outcome.Action.COMPLETE);
                });
          });
    }
    for (int i = 0; i < 60_000; i++) {
      rig.shards.get(i % width).enqueue("limited", 100, 0);
    }
  }
}
