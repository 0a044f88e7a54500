package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.OrderedId;
import org.junit.jupiter.api.Test;

class JobRequestTest {
  @Test
  void anOrderKeyNeverReplacesOneThatCameInTheId() {
    String whole = OrderedId.whole("parent", "edit-1");
    JobRequest request = JobRequest.of("t", "").id(whole).queue("q").tenant("a");
    assertThatThrownBy(() -> request.orderKey("other")).hasMessageContaining("differs");
    assertThatThrownBy(() -> request.orderKey("parent").orderKey("other"))
        .hasMessageContaining("differs");
    assertThat(request.orderKey("parent").toNewJob().id()).isEqualTo(whole);
  }

  @Test
  void aTemplatesOrderKeyCanBeReplaced() {
    assertThat(JobRequest.of("t", "").orderKey("a").id("own").orderKey("b").toNewJob().id())
        .isEqualTo(OrderedId.whole("b", "own"));
  }
}
