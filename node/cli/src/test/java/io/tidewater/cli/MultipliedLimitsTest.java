package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MultipliedLimitsTest {
  @Test
  void statusNamesTheQueuesThatEachGetAWholeLimit() {
    Policy db = Policy.EMPTY.withLimit("db");
    Policy api = Policy.EMPTY.withLimit("api");
    var policies =
        Map.of(
            new TypeName("a", "t"),
            db,
            new TypeName("b", "t"),
            db,
            new TypeName("c", "t"),
            api,
            new TypeName("c", "u"),
            api);

    assertThat(StatusCommand.multipliedLimits(policies)).endsWith("db: a, b.").hasLineCount(1);
  }
}
