package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The idle time is 10 s, and an outage is borne for 30. */
class IdleWatchTest {
  private long nowMillis;

  @Test
  void itEndsOnTimeInAWholeCluster() {
    assertThat(endOf(List::of)).isEqualTo(10_000);
  }

  @Test
  void aShardThatIsBackGetsTimeToDeliver() {
    assertThat(endOf(() -> nowMillis < 9_500 ? List.of(1) : List.of())).isBetween(13_000L, 15_000L);
  }

  @Test
  void aLastingOutageIsAFailure() {
    assertThatThrownBy(() -> endOf(() -> List.of(1))).hasMessageContaining("[1] have no leader");
    assertThat(nowMillis).isBetween(30_000L, 40_000L);
  }

  @Test
  void anAnswerThatWaitedOutAnOutageDoesNotEndIt() {
    long end =
        endOf(() -> {
          nowMillis = nowMillis == 10_000 ? 25_000 : nowMillis;
          return List.of();
        });
    assertThat(end).isEqualTo(30_000);
  }

  @Test
  void itEndsThoughEveryAnswerIsSlow() {
    long end =
        endOf(() -> {
          nowMillis += 2_000;
          return List.of();
        });
    assertThat(end).isBetween(10_000L, 20_000L);
  }

  private long endOf(Supplier<List<Integer>> leaderless) {
    var watch = new IdleWatch(10_000, 30_000, () -> nowMillis, leaderless);
    watch.restart();
    while (nowMillis < 100_000 && !watch.isOver()) {
      nowMillis += 20;
    }
    return nowMillis;
  }
}
