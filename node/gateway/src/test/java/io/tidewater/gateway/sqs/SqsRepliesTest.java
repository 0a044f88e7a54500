package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.json.JsonInput;
import io.tidewater.gateway.sqs.SqsReplies.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqsRepliesTest {
  private static final Result DONE = new SqsReplies.Done(SqsReplies.EMPTY);
  private static final Result INVALID = new SqsReplies.Failed(SqsError.invalid("bad"));
  private static final Result UNAVAILABLE = new SqsReplies.Failed(SqsError.unavailable("cut off"));

  @Test
  void aBatchOfWhichThisNodeCouldDoNothingFailsAsAWhole() {
    assertThat(statusOf(UNAVAILABLE, UNAVAILABLE)).isEqualTo(503);
    assertThat(statusOf(INVALID, UNAVAILABLE)).isEqualTo(503);
    assertThat(statusOf(UNAVAILABLE, DONE)).isEqualTo(200);
    assertThat(statusOf(INVALID, INVALID)).isEqualTo(200);
  }

  private static int statusOf(Result first, Result second) {
    byte[] json = "{\"Entries\":[{\"Id\":\"a\"},{\"Id\":\"b\"}]}".getBytes(UTF_8);
    SqsInput input = JsonInput.read(json, json.length, SqsInput::read);
    return SqsReplies.batch(input.entries(), List.of(first, second)).status();
  }
}
