package io.tidewater.acceptance;

import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Standing;
import io.tidewater.protocol.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Takes and ends jobs with the Java client's workers. */
final class JavaWorkers implements RealDoor.Calls {
  private final Tidewater client;
  private final LossyLink link;
  private final RealDoor.Calls others;
  private final Map<Answer.Offer, Shift> running = new ConcurrentHashMap<>();

  JavaWorkers(Tidewater client, LossyLink link, RealDoor.Calls others) {
    this.client = client;
    this.link = link;
    this.others = others;
  }

  @Override
  public Answer make(Call any) throws IOException, InterruptedException {
    return switch (any) {
      case Call.Poll call when call.taker() == Call.Taker.WORKER -> work(call);
      case Call.Report call when running.containsKey(call.offer()) ->
          Objects.requireNonNull(running.remove(call.offer())).end(call);
      default -> others.make(any);
    };
  }

  private Answer work(Call.Poll call) throws IOException {
    int cuts = link.cuts();
    Shift shift = new Shift(call);
    List<Answer.Offer> offers = shift.awaitJob(call);
    if (cuts != link.cuts()) {
      offers.forEach(offer -> shift.end(new Call.Report(offer, Call.Action.RELEASE, null, "")));
      throw new IOException("a subscription that was held up may yet be given a job");
    }
    offers.forEach(offer -> running.put(offer, shift));
    return new Answer.Offers(offers);
  }

  /** A worker that stops at its first job. */
  private final class Shift {
    private final CompletableFuture<LeasedJob> started = new CompletableFuture<>();
    private final CompletableFuture<Boolean> handled = new CompletableFuture<>();
    private final Worker worker;
    private volatile Answer answer = new Answer.Unknown();

    Shift(Call.Poll call) {
      Worker.Builder builder =
          client
              .worker(call.queue())
              .slots(1)
              .lease(Duration.ofMillis(Objects.requireNonNull(call.leaseMillis())))
              .grace(Duration.ofHours(1))
              .onAnyAsync(job -> {
                started.complete(job);
                return handled;
              })
              .onConfirmed((job, _, status) -> {
                if (job.equals(started.getNow(null))) {
                  answer = status == Outcome.Status.OK ? new Answer.Ok() : new Answer.Stale();
                }
              });
      if (call.type() != null) {
        builder.types(List.of(call.type()));
      }
      worker = (call.worker() == null ? builder : builder.name(call.worker())).start();
    }

    List<Answer.Offer> awaitJob(Call.Poll call) {
      started
          .thenApply(_ -> true)
          .completeOnTimeout(false, call.waitMillis(), TimeUnit.MILLISECONDS)
          .join();
      CompletableFuture.anyOf(started, worker.stop()).join();
      return started.isDone() ? List.of(offerOf(started.join(), call)) : List.of();
    }

    Answer end(Call.Report call) {
      Duration wait = Duration.ofMillis(Objects.requireNonNullElse(call.millis(), 0L));
      boolean byPolicy = call.millis() == null;
      switch (call.action()) {
        case COMPLETE -> {
          if (!call.text().isEmpty()) {
            started.join().setResult(call.text());
          }
          handled.complete(true);
        }
        case FAIL ->
            handled.completeExceptionally(
                byPolicy ? JobFailure.retry(call.text()) : JobFailure.retryIn(wait, call.text()));
        case BURY -> handled.completeExceptionally(JobFailure.permanent(call.text()));
        case RELEASE ->
            handled.completeExceptionally(
                byPolicy ? JobFailure.release() : JobFailure.snooze(wait));
        case EXTEND -> throw new IllegalArgumentException("a worker renews by itself");
      }
      worker.join();
      return answer;
    }
  }

  private static Answer.Offer offerOf(LeasedJob job, Call.Poll call) {
    return new Answer.Offer(
        JavaCalls.nameOf(job.queue(), job.id()),
        job.type(),
        Cargo.checked(job.text(), job.headers()),
        job.attempt(),
        job.key().toString(),
        Objects.requireNonNull(call.leaseMillis()),
        UUID.randomUUID().toString(),
        new Standing(job.tenant().orElse(null), job.priority().word()),
        job.sequence().isPresent() ? job.sequence().getAsLong() : null);
  }
}
