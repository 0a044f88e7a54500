package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.embedded.EmbeddedTidewater;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class TracingTest {
  @RegisterExtension
  static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

  @AutoClose private static final EmbeddedTidewater NODE = EmbeddedTidewater.start();

  private final Tracing tracing = new Tracing(TELEMETRY.getOpenTelemetry());

  @AutoClose
  private final Tidewater producer = tracing.addTo(Tidewater.builder(NODE.address())).connect();

  @AutoClose
  private final Tidewater consumer = tracing.addTo(Tidewater.builder(NODE.address())).connect();

  @Test
  void theWorkersSpanJoinsTheTraceOfItsOwnRequestAmongManyThatOverlap() {
    List<String> requests = IntStream.range(0, 100).mapToObj(n -> "request " + n).toList();
    requests.stream().map(this::serve).toList().forEach(CompletableFuture::join);
    consumer.worker().on("greet", job -> span("work for " + job.text()).end()).start();
    Waits.untilDrained(NODE, "default");

    assertThat(TELEMETRY.getSpans().stream().map(TracingTest::ancestry))
        .containsAll(
            requests.stream()
                .map(request -> request + " > send greet > process greet > work for " + request)
                .toList());
  }

  @Test
  void eachAttemptHasASpanThatSaysHowItEnded() {
    producer.enqueue("flaky", "");
    consumer
        .worker()
        .on(
            "flaky",
            job -> {
              if (job.attempt() == 1) {
                throw JobFailure.retryIn(Duration.ZERO, "busy");
              }
            })
        .start();
    Waits.untilDrained(NODE, "default");

    assertThat(TELEMETRY.getSpans())
        .filteredOn(span -> ancestry(span).equals("send flaky > process flaky"))
        .extracting(span -> span.getStatus().getStatusCode())
        .containsExactly(StatusCode.ERROR, StatusCode.UNSET);
  }

  @Test
  void aSnoozeIsNoError() {
    producer.enqueue("early", "");
    var hasSnoozed = new AtomicBoolean();
    consumer
        .worker()
        .on(
            "early",
            job -> {
              if (!hasSnoozed.getAndSet(true)) {
                throw JobFailure.snooze(Duration.ZERO);
              }
            })
        .start();
    Waits.untilDrained(NODE, "default");

    assertThat(TELEMETRY.getSpans())
        .filteredOn(span -> ancestry(span).equals("send early > process early"))
        .extracting(span -> span.getStatus().getStatusCode())
        .containsExactly(StatusCode.UNSET, StatusCode.UNSET);
  }

  @Test
  void aRefusedEnqueueEndsItsSpanWithTheReason() {
    assertThatThrownBy(() -> producer.enqueue("huge", new byte[2 << 20]))
        .isInstanceOf(TidewaterException.NotDone.class);
    assertThat(TELEMETRY.getSpans())
        .extracting(span -> span.getStatus().getDescription())
        .singleElement()
        .asString()
        .contains("payload must be at most");
  }

  private CompletableFuture<Receipt> serve(String request) {
    Span span = span(request);
    try (var _ = span.makeCurrent()) {
      return producer.enqueueAsync(JobRequest.of("greet", request));
    } finally {
      span.end();
    }
  }

  private static Span span(String name) {
    return TELEMETRY.getOpenTelemetry().getTracer("test").spanBuilder(name).startSpan();
  }

  private static String ancestry(SpanData span) {
    return TELEMETRY.getSpans().stream()
            .filter(other -> other.getTraceId().equals(span.getTraceId()))
            .filter(other -> other.getSpanId().equals(span.getParentSpanId()))
            .map(parent -> ancestry(parent) + " > ")
            .findAny()
            .orElse("")
        + span.getName();
  }
}
