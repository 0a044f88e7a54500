package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PullWindowTest {
  private final PullWindow window = new PullWindow();
  private final List<String> started = new ArrayList<>();

  @Test
  void pullsPastTheWindowWaitInOrderForOthersToEnd() {
    for (String pull : List.of("a", "b", "c", "d")) {
      window.admit(3_000, 0, () -> started.add(pull));
    }
    assertThat(started).containsExactly("a", "b");

    window.leave(3_000);
    window.serve();
    assertThat(started).containsExactly("a", "b", "c");
  }
}
