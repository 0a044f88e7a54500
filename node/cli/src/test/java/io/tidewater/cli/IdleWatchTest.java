package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The idle time is 10 s, and an outage is borne for 30. */
class IdleWatchTest {
  private static final Optional<String> LEADERLESS = Optional.of("shards [1] have no leader");

  private long nowMillis;

  @Test
  void itEndsOnTimeInAWholeCluster() {
    assertThat(endOf(Optional::empty)).isEqualTo(10_000);
  }

  @Test
  void aShardThatIsBackGetsTimeToDeliver() {
    assertThat(endOf(() -> nowMillis < 9_500 ? LEADERLESS : Optional.empty()))
        .isBetween(13_000L, 15_000L);
  }

  @Test
  void aLastingOutageIsAFailure() {
    assertThatThrownBy(() -> endOf(() -> LEADERLESS)).hasMessageContaining("[1] have no leader");
    assertThat(nowMillis).isBetween(30_000L, 40_000L);
  }

  @Test
  void anAnswerThatWaitedOutAnOutageDoesNotEndIt() {
    long end =
        endOf(() -> {
          nowMillis = nowMillis == 10_000 ? 25_000 : nowMillis;
          return Optional.empty();
        });
    assertThat(end).isEqualTo(30_000);
  }

  @Test
  void itEndsThoughEveryAnswerIsSlow() {
    long end =
        endOf(() -> {
          nowMillis += 2_000;
          return Optional.empty();
        });
    assertThat(end).isBetween(10_000L, 20_000L);
  }

  private long endOf(Supplier<Optional<String>> outage) {
    var watch = new IdleWatch(10_000, 30_000, () -> nowMillis, outage);
    watch.restart();
    while (nowMillis < 100_000 && !watch.isOver()) {
      nowMillis += 20;
    }
    return nowMillis;
  }
}
