package io.tidewater.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HooksTest {
  @AutoClose private static final EmbeddedTidewater NODE = EmbeddedTidewater.start();
  private static final ThreadLocal<String> TRACE = new ThreadLocal<>();

  private final BlockingQueue<String> seen = new LinkedBlockingQueue<>();

  @AutoClose
  private final Tidewater client =
      Tidewater.builder(NODE.address())
          .aroundEnqueue((job, next) -> next.apply(job.header("traceparent", TRACE.get())))
          .aroundHandler((job, next) -> {
            TRACE.set(job.headers().get("traceparent"));
            return next.get().whenComplete((_, thrown) -> seen.add("ended by " + thrown));
          })
          .connect();

  @Test
  void aTracePassesFromTheProducersThreadToTheHandlers() throws Exception {
    TRACE.set("first");
    client.enqueue(JobRequest.of("t", "").queue("traced"));
    TRACE.set("second");
    client.submitAll(List.of(JobRequest.of("t", "").queue("traced").toNewJob())).join();
    client.worker("traced").slots(1).on("t", _ -> seen.add(TRACE.get())).start();
    assertThat(List.of(seen.take(), seen.take(), seen.take(), seen.take()))
        .containsExactlyInAnyOrder("first", "second", "ended by null", "ended by null");
  }

  @Test
  void aHandlersFailureReachesTheHookAndStillDecidesTheJob() throws Exception {
    TRACE.set("");
    client.enqueue(JobRequest.of("t", "").queue("failing"));
    client
        .worker("failing")
        .on(
            "t",
            _ -> {
              throw JobFailure.permanent("no such user");
            })
        .onConfirmed((_, action, _) -> seen.add(action.name()))
        .start();
    assertThat(seen.take()).contains("no such user");
    assertThat(seen.take()).isEqualTo("FAIL_PERMANENTLY");
  }

  @Test
  void aShutdownCancelsAnAsyncHandlersStageThroughTheHook() throws Exception {
    TRACE.set("");
    client.enqueue(JobRequest.of("t", "").queue("endless"));
    CompletableFuture<String> stage = new CompletableFuture<>();
    Worker worker =
        client
            .worker("endless")
            .grace(Duration.ZERO)
            .onAsync(
                "t",
                _ -> {
                  seen.add("started");
                  return stage;
                })
            .start();
    seen.take();
    worker.close();
    assertThat(stage).isCancelled();
  }
}
