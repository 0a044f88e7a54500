package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.OrderedId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void aHookIsHeldToTheSameRule() {
    JobRequest whole = JobRequest.of("t", "").id(OrderedId.whole("parent", "edit-1"));
    List<String> ids = new ArrayList<>();
    EnqueueHook hook =
        (job, next) -> {
          ids.add(job.orderKey("other").toNewJob().id());
          return new CompletableFuture<>();
        };
    try (Tidewater client = Tidewater.builder("127.0.0.1:1").aroundEnqueue(hook).build()) {
      assertThatThrownBy(() -> client.enqueueAsync(whole).cancel(false))
          .hasMessageContaining("differs");
      assertThatThrownBy(() -> client.submit(whole.toNewJob()).cancel(false))
          .hasMessageContaining("differs");
      client.enqueueAsync(JobRequest.of("t", "").orderKey("a").id("own")).cancel(false);
    }
    assertThat(ids).containsExactly(OrderedId.whole("other", "own"));
  }

  @Test
  void aDelayThatHasPassedIsNone() {
    assertThat(JobRequest.of("t", "").delay(Duration.ofSeconds(-1)).toNewJob().delayMillis())
        .isZero();
  }

  @Test
  void aTemplatesOrderKeyCanBeReplaced() {
    assertThat(JobRequest.of("t", "").orderKey("a").id("own").orderKey("b").toNewJob().id())
        .isEqualTo(OrderedId.whole("b", "own"));
  }
}
