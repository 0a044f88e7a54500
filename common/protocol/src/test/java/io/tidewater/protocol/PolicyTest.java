package io.tidewater.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PolicyTest {
  @Test
  void eachCopySetsItsOwnFieldAndKeepsTheOthers() {
    Policy policy =
        Policy.EMPTY
            .withRetries(List.of(1L))
            .withLease(2L)
            .withMaxRun(3L)
            .withRemember(4L)
            .withRate(5.0)
            .withConcurrency(6)
            .withWeight(7.0)
            .withPaused(true)
            .withQueueQuota(8L)
            .withLabels(Map.of("a", "b"))
            .withLimit("db")
            .withExpiry(9L)
            .withKeyConcurrency(10)
            .withKeepDead(11L)
            .withKeepFinished(12L);

    assertThat(policy)
        .isEqualTo(
            new Policy(
                List.of(1L),
                2L,
                3L,
                4L,
                5.0,
                6,
                7.0,
                true,
                8L,
                Map.of("a", "b"),
                "db",
                9L,
                10,
                11L,
                12L));
  }
}
