package io.tidewater.gateway.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.UsedQueues;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownQueuesTest {
  @Test
  void aQueueThatWasNeverUsedIsNotFound() {
    assertThat(KnownQueues.isOn(withUsed(UsedQueues.COUNT_MAX - 1), "unused")).isFalse();
  }

  @Test
  void norOnceTheRecordIsFull() {
    assertThat(KnownQueues.isOn(withUsed(UsedQueues.COUNT_MAX), "unused")).isFalse();
  }

  private static ClusterMap withUsed(int queues) {
    Map<String, Long> used =
        IntStream.range(0, queues).boxed().collect(Collectors.toMap(i -> "q" + i, _ -> 1L));
    return new ClusterMap(
        1,
        1,
        ClusterMap.FORMAT_MAX,
        1,
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        List.of(),
        null,
        used,
        null,
        null,
        null,
        null);
  }
}
