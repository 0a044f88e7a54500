package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The node's clock starts 5,000 ms ahead of the client's, and a subscription opens at 0. */
class NodeClockTest {
  private final NodeClock clock = new NodeClock(0);

  @Test
  void afterAPauseOfTheNodesClockItsJobsSeemOldForAStartLeaseThoughItHasAnsweredSince() {
    clock.heard(0, 5_001L, 2);
    clock.heard(0, 5_100L, 4_101);
    clock.heard(4_101, 5_102L, 4_103);

    clock.heard(0, 5_890L, 4_891);
    assertThat(4_891 - clock.sentAtMillis()).isGreaterThanOrEqualTo(4_000);

    clock.heard(4_910, 5_911L, 4_912);
    clock.heard(0, 5_920L, 4_921);
    assertThat(4_921 - clock.sentAtMillis()).isLessThan(5);
  }

  @Test
  void aTieThatWasOnlyLooseIsReplacedAtOnce() {
    clock.heard(0, 9_000L, 4_001);
    clock.heard(4_001, 9_002L, 4_003);

    clock.heard(0, 9_010L, 4_011);
    assertThat(4_011 - clock.sentAtMillis()).isLessThan(5);
  }
}
