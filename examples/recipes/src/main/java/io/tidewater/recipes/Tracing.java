package io.tidewater.recipes;

import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;

/** An OpenTelemetry span for each enqueue, and under it one for each attempt at the job. */
public record Tracing(OpenTelemetry telemetry) {
  public Tidewater.Builder addTo(Tidewater.Builder client) {
    return client.aroundEnqueue(this::send).aroundHandler(this::process);
  }

  private CompletableFuture<Receipt> send(
      JobRequest job, Function<JobRequest, CompletableFuture<Receipt>> next) {
    Span span =
        span("send", job.toNewJob().queue(), job.toNewJob().type())
            .setSpanKind(SpanKind.PRODUCER)
            .startSpan();
    Map<String, String> headers = new HashMap<>();
    propagator()
        .inject(
            Context.current().with(span), null, (none, name, value) -> headers.put(name, value));
    for (var header : headers.entrySet()) {
      job = job.header(header.getKey(), header.getValue());
    }
    return next.apply(job)
        .thenApply(receipt -> {
          if (!receipt.isSaved()) {
            span.setStatus(StatusCode.ERROR, receipt.message());
          }
          span.setAttribute("messaging.message.id", receipt.id()).end();
          return receipt;
        });
  }

  @SuppressWarnings("try") // The scope is only there to be closed.
  private CompletionStage<?> process(LeasedJob job, Supplier<CompletionStage<?>> next) {
    Context sender =
        propagator().extract(Context.root(), null, (none, name) -> job.headers().get(name));
    Span span =
        span("process", job.queue(), job.type())
            .setSpanKind(SpanKind.CONSUMER)
            .setParent(sender)
            .setAttribute("messaging.message.id", job.id())
            .startSpan();
    try (var current = sender.with(span).makeCurrent()) {
      return next.get()
          .whenComplete((value, thrown) -> {
            if (thrown != null && !(thrown instanceof JobFailure f && f.isRelease())) {
              span.recordException(thrown).setStatus(StatusCode.ERROR);
            }
            span.end();
          });
    }
  }

  private SpanBuilder span(String operation, String queue, String type) {
    return telemetry
        .getTracer("tidewater")
        .spanBuilder(operation + " " + type)
        .setAttribute("messaging.system", "tidewater")
        .setAttribute("messaging.operation.name", operation)
        .setAttribute("messaging.destination.name", queue);
  }

  private TextMapPropagator propagator() {
    return telemetry.getPropagators().getTextMapPropagator();
  }
}
