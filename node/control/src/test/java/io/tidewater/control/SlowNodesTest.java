package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.ControlMessage.Load;
import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private final SlowNodes slowNodes = new SlowNodes(ClusterMap.NONE, Pacing.DEFAULT, 0);
  private final Map<Integer, Load> reports = new TreeMap<>();
  private UnaryOperator<Set<Integer>> shortHanded = _ -> Set.of();
  private long seconds;

  SlowNodesTest() {
    IntStream.rangeClosed(1, 10).forEach(node -> report(node, 1, 4));
    after(20);
  }

  @Test
  void aNodeThatIsNewToItsWorkHasTimeToWarmUp() {
    report(11, 30, 40);
    assertThat(after(19)).isEmpty();
    assertThat(after(2)).containsExactly(11);
  }

  @Test
  void aNodeIsRelievedForLastingLagOrSlowCommitsButNotForAHiccup() {
    report(1, 30, 4);
    report(2, 1, 40);
    report(3, 200, 200);
    assertThat(after(2)).isEmpty();
    report(3, 1, 4);
    assertThat(after(2)).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void nothingMovesWhereAllAreBusyAndNeverMoreThanAFifth() {
    reports.keySet().forEach(node -> report(node, 20 + 3 * node, 50 + node));
    assertThat(after(10)).isEmpty();
    report(1, 100, 150);
    assertThat(after(10)).isEmpty();
    reports.keySet().forEach(node -> report(node, node <= 4 ? 50 : 1, 4));
    assertThat(after(10)).hasSize(2);
  }

  @Test
  void aNodeThatIsSlowOnlyAtWorkIsTriedHalfAsOftenEachTime() {
    List<Long> rests = new ArrayList<>();
    while (rests.size() < 4) {
      report(1, 30, 40);
      assertThat(after(4)).containsExactly(1);
      report(1, 1, 0);
      long since = seconds;
      while (after(1).contains(1)) {
        assertThat(seconds).isLessThan(1_000);
      }
      rests.add(seconds - since);
    }
    assertThat(rests).containsExactly(30L, 60L, 120L, 240L);
  }

  @Test
  void aNodeComesBackEarlyIfTheOthersFallBehindAndNotAtAllWhileItLags() {
    report(1, 30, 0);
    assertThat(after(100)).containsExactly(1);
    reports.keySet().forEach(node -> report(node, node == 1 ? 30 : 60, 4));
    assertThat(after(1)).isEmpty();
    reports.keySet().forEach(node -> report(node, node == 1 ? 30 : 1, 4));
    assertThat(after(20)).isEmpty();
  }

  @Test
  void aNodeThatIsSwampedByAnothersWorkGivesItBackAndPassesNothingOn() {
    relieveTheFirstOfThirty();
    report(2, 1_500, 100, 200);
    for (int second = 0; second < 4; second++) {
      assertThat(after(1)).isSubsetOf(1);
    }
    assertThat(after(1)).isEmpty();
    List.of(2, 3).forEach(node -> report(node, 1, 4));
    report(1, 30, 40);
    report(4, 300, 400);
    assertThat(after(25)).as("there is no room for the work of others either").isEmpty();
    assertThat(after(5)).contains(4);
  }

  @Test
  void aNodeThatBearsAnothersWorkBetterKeepsItWhileOthersAreStillRelieved() {
    relieveTheFirstOfThirty();
    report(2, 1_500, 26, 30);
    report(4, 26, 30);
    assertThat(after(20)).containsExactlyInAnyOrder(1, 4);
  }

  @Test
  void aReliefOutlastsTheJoltOfItsHandoverAtATakerThatLaggedAlready() {
    IntStream.rangeClosed(1, 30).forEach(node -> report(node, 1, 4));
    report(2, 5, 15);
    after(20);
    report(1, 100, 200);
    assertThat(after(4)).containsExactly(1);
    report(1, 0, 1, 0);
    report(2, 1_500, 200, 200);
    assertThat(after(1)).containsExactly(1);
    report(2, 1_500, 10, 20);
    assertThat(after(20)).containsExactly(1);
  }

  @Test
  void aNodeThatStandsInForASilentOneKeepsItsWorkUntilThatHasHadTimeToCatchUp() {
    shortHanded = _ -> Set.of(1, 2);
    report(1, 30, 40);
    assertThat(after(20)).isEmpty();
    shortHanded = _ -> Set.of();
    assertThat(after(29)).isEmpty();
    assertThat(after(1)).containsExactly(1);
  }

  @Test
  void aMildHarmIsBorneForHalfAMinute() {
    report(1, 5, 15);
    assertThat(after(29)).isEmpty();
    assertThat(after(1)).containsExactly(1);
  }

  @Test
  void eachFailedReliefBarsTheNextForTwiceAsLong() {
    List<Long> bars = new ArrayList<>();
    for (int node = 1; node <= 4; node++) {
      report(node, 30, 40);
      long since = seconds;
      while (after(1).isEmpty()) {
        assertThat(seconds).isLessThan(1_000);
      }
      bars.add(seconds - since);
      reports.keySet().forEach(each -> report(each, 100, 100));
      assertThat(after(1)).isEmpty();
      reports.keySet().forEach(each -> report(each, 1, 4));
    }
    assertThat(bars).containsExactly(4L, 30L, 60L, 120L);
  }

  @Test
  void aMildHarmIsRelievedBesideAnEarlierReliefUnlessThatCausedIt() {
    relieveTheFirstOfThirty();
    report(1, 0, 30, 0);
    report(2, 1_500, 10, 20);
    report(4, 10, 20);
    assertThat(after(40)).containsExactlyInAnyOrder(1, 4);
  }

  @Test
  void ofTwoNeighboursThatFallBehindTogetherOnlyOneIsRelieved() {
    shortHanded = relieved -> relieved.isEmpty() ? Set.of() : Set.of(1, 2, 3);
    report(1, 30, 40);
    report(2, 30, 40);
    assertThat(after(20)).containsExactly(1);
  }

  @Test
  void oneReliefShowsItsEffectBeforeTheNext() {
    report(1, 30, 40);
    after(1);
    report(2, 30, 40);
    assertThat(after(7)).containsExactly(1);
    assertThat(after(1)).containsExactlyInAnyOrder(1, 2);
  }

  private void relieveTheFirstOfThirty() {
    IntStream.rangeClosed(1, 30).forEach(node -> report(node, 1, 4));
    after(20);
    report(1, 30, 40);
    assertThat(after(4)).containsExactly(1);
    report(1, 0, 1, 0);
    List.of(2, 3).forEach(node -> report(node, 1_500, 1, 4));
  }

  private void report(int node, long lagMillis, long commitMillis) {
    report(node, 1_000, lagMillis, commitMillis);
  }

  private void report(int node, long intake, long lagMillis, long commitMillis) {
    reports.put(
        node,
        new Load(
            intake, Map.of(), Map.of(), Map.of(), lagMillis * 1_000, commitMillis * 1_000, null));
  }

  private Set<Integer> after(int more) {
    Set<Integer> slow = Set.of();
    for (int i = 0; i < more; i++) {
      slow = slowNodes.update(reports, shortHanded, _ -> false, ++seconds * 1_000);
    }
    return slow;
  }
}
