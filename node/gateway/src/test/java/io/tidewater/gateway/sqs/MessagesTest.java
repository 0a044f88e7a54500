package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.json.JsonInput;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MessagesTest {
  @Test
  void aSendsTraceIdBecomesItsTraceHeaderIfItFits() {
    assertThat(headersWith("Root=1")).containsEntry("sqs-system:AWSTraceHeader", "Root=1");
    assertThat(headersWith("x".repeat(9_000))).isEmpty();
  }

  private static Map<String, String> headersWith(String traceId) {
    byte[] json = "{\"MessageBody\":\"m\"}".getBytes(UTF_8);
    SqsInput message = JsonInput.read(json, json.length, SqsInput::read);
    return Messages.toJob(message, "q", QueueSettings.NONE, Map.of(), traceId).headers();
  }
}
