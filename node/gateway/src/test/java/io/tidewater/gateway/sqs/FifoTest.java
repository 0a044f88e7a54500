package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.json.JsonInput;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FifoTest {
  private static final String QUEUE = "q.fifo";

  @Test
  void aQueueThatIsCreatedAgainSharesNoIdWithItsPredecessors() {
    QueueSettings first = QueueSettings.NONE.withAttributes(QUEUE, Map.of());
    QueueSettings second = first.deleted(1_000).withAttributes(QUEUE, Map.of());
    QueueSettings third = second.deleted(2_000).withAttributes(QUEUE, Map.of());
    assertThat(List.of(idIn(first), idIn(second), idIn(third))).doesNotHaveDuplicates();
    assertThat(idIn(first)).endsWith("~g~q.fifo:d");
    assertThat(idIn(second.withAttributes(QUEUE, Map.of("DelaySeconds", "1"))))
        .isEqualTo(idIn(second));
  }

  private static String idIn(QueueSettings settings) {
    byte[] json = "{}".getBytes(UTF_8);
    return Fifo.idOf(
        JsonInput.read(json, json.length, SqsInput::read), QUEUE, json, "g", "d", settings);
  }
}
