package io.tidewater.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.client.Admin;
import io.tidewater.client.BulkOperation;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.client.Worker;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The public client against a real node. Each test has a queue of its own. */
@Timeout(60)
final class ClientTest {
  @AutoClose private static final EmbeddedTidewater NODE = EmbeddedTidewater.start();

  private final String queue = UUID.randomUUID().toString();
  @AutoClose private final Tidewater client = Tidewater.connect(NODE.address());
  private final BlockingQueue<LeasedJob> ran = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> confirmed = new LinkedBlockingQueue<>();

  @Test
  void aJobArrivesWholeAndFreesItsId() throws Exception {
    byte[] payload = new byte[Limits.PAYLOAD_BYTES_MAX];
    new SplittableRandom(1).nextBytes(payload);
    JobRequest job = JobRequest.of("t", payload).queue(queue).id(queue).header("traceparent", "00");
    assertThat(client.enqueue(job).status()).isEqualTo(Receipt.Status.SAVED);
    assertThat(client.enqueue(job).status()).isEqualTo(Receipt.Status.DUPLICATE);
    worker().on("t", ran::add).start();
    LeasedJob got = ran.take();
    assertThat(got.payload()).isEqualTo(payload);
    assertThat(got.headers()).containsEntry("traceparent", "00");
    assertThat(confirmed.take()).isEqualTo("COMPLETE OK");
    assertThat(client.enqueue(job).status()).isEqualTo(Receipt.Status.SAVED);
  }

  @Test
  void anInterruptedEnqueueNamesTheJobThatItGoesOnToSave() throws Exception {
    client.freeze();
    TidewaterException.Unknown generated = interrupt(job("t"));
    TidewaterException.Unknown given = interrupt(job("t").id("given"));
    client.thaw();
    client.flush();
    assertThat(given.jobId()).isEqualTo("given");
    assertThat(generated.jobId()).isNotNull();
    assertThat(client.admin().lookUp(Objects.requireNonNull(generated.jobId()))).isPresent();
  }

  @Test
  void aPayloadsArrayIsFreeOnceItsCallHasEnded() throws Exception {
    byte[] payload = {1};
    client.freeze();
    assertThat(interrupt(JobRequest.of("t", payload).queue(queue).id(queue))).isNotNull();
    payload[0] = 2;
    client.thaw();
    client.flush();
    assertThat(client.admin().lookUp(queue).orElseThrow().job().payload()).containsExactly(1);
  }

  private TidewaterException.Unknown interrupt(JobRequest job) throws Exception {
    var call =
        new FutureTask<>(() ->
            catchThrowableOfType(TidewaterException.Unknown.class, () -> client.enqueue(job)));
    Thread caller = new Thread(call);
    caller.start();
    while (caller.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    caller.interrupt();
    return call.get();
  }

  @Test
  void anAsyncHandlerChoosesItsRetryWaitAndAnOperatorEndsIt() throws Exception {
    client.enqueue(job("t").id(queue));
    worker()
        .onAsync(
            "t",
            got -> {
              ran.add(got);
              return got.attempt() == 1
                  ? CompletableFuture.failedFuture(JobFailure.retryIn(Duration.ofDays(2), "busy"))
                  : CompletableFuture.completedFuture("done");
            })
        .start();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
    JobView waiting = client.admin().lookUp(queue).orElseThrow();
    assertThat(waiting.lastError()).isEqualTo("busy");
    assertThat(waiting.atMillis())
        .isGreaterThanOrEqualTo(ran.take().enqueuedAt().plus(Duration.ofDays(2)).toEpochMilli());
    assertThat(client.admin().retryNow(Selections.queue(queue)).run()).isEqualTo(1);
    assertThat(confirmed.take()).isEqualTo("COMPLETE OK");
  }

  @Test
  void aHandlerThatOutlastsItsLeaseKeepsTheJob() throws Exception {
    client.enqueue(job("t"));
    worker()
        .lease(Duration.ofMillis(900))
        .on(
            "t",
            got -> {
              ran.add(got);
              Thread.sleep(3_000);
            })
        .start();
    assertThat(confirmed.take()).isEqualTo("COMPLETE OK");
    assertThat(ran).singleElement().matches(got -> !got.isLeaseLost());
  }

  @Test
  void aHandlerIsInterruptedAtTheLongestRun() throws Exception {
    client
        .admin()
        .changePolicy(queue, "t", new PolicyEdit().maxRun(Duration.ofMillis(300)).retries());
    client.enqueue(job("t"));
    CountDownLatch interrupted = new CountDownLatch(1);
    worker()
        .on(
            "t",
            got -> {
              try {
                new CountDownLatch(1).await();
              } finally {
                interrupted.countDown();
              }
            })
        .start();
    assertThat(interrupted.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aCrashedWorkersJobGoesToAnother() throws Exception {
    client
        .admin()
        .changePolicy(
            queue, "*", new PolicyEdit().lease(Duration.ofMillis(500)).retries(Duration.ZERO));
    client.enqueue(job("t"));
    // The first two crashes may have been the fault of a job that this node knows nothing of.
    for (int crashes = 0; crashes < 3; crashes++) {
      try (Tidewater doomed = Tidewater.connect(NODE.address())) {
        doomed
            .worker(queue)
            .onAnyAsync(got -> {
              ran.add(got);
              return new CompletableFuture<>();
            })
            .start();
        assertThat(ran.take().attempt()).isEqualTo(1);
        doomed.abort();
      }
    }
    worker().onAny(ran::add).start();
    assertThat(ran.take().attempt()).isEqualTo(2);
  }

  @Test
  void aFrozenWorkerLosesItsLeaseAndReportsLate() throws Exception {
    client
        .admin()
        .changePolicy(
            queue, "*", new PolicyEdit().lease(Duration.ofMillis(500)).retries(Duration.ZERO));
    client.enqueue(job("t"));
    CompletableFuture<Boolean> handler = new CompletableFuture<>();
    worker()
        .slots(1)
        .onAnyAsync(got -> {
          ran.add(got);
          return handler;
        })
        .start();
    ran.take();
    client.freeze();
    handler.completeExceptionally(JobFailure.permanent("late"));
    assertThat(NODE.client().leases().lease(queue, List.of(), 1, 30_000, 30_000).jobs().get())
        .hasSize(1);
    client.thaw();
    assertThat(confirmed.take()).isEqualTo("FAIL_PERMANENTLY STALE");
  }

  @Test
  void closingAWorkerWaitsForItsJobsAndNeverExceedsItsSlots() throws Exception {
    IntStream.range(0, 20).forEach(i -> client.enqueue(job("t")));
    CountDownLatch mayEnd = new CountDownLatch(1);
    Worker worker =
        worker()
            .slots(3)
            .on(
                "t",
                got -> {
                  ran.add(got);
                  mayEnd.await();
                })
            .start();
    for (int i = 0; i < 3; i++) {
      ran.take();
    }
    CompletableFuture<?> stopped = worker.stop();
    mayEnd.countDown();
    stopped.get();
    assertThat(ran).isEmpty();
    assertThat(client.admin().purge(Selections.queue(queue)).run()).isEqualTo(17);
  }

  @Test
  void deadLettersArePagedRedrivenAndDeleted() throws Exception {
    List<NewJob> jobs = Collections.nCopies(25, job("t").toNewJob());
    List<String> ids = client.submitAll(jobs).get().stream().map(Receipt::id).toList();
    try (Worker _ =
        worker()
            .on(
                "t",
                got -> {
                  throw JobFailure.permanent("no");
                })
            .start()) {
      for (int i = 0; i < ids.size(); i++) {
        assertThat(confirmed.take()).isEqualTo("FAIL_PERMANENTLY OK");
      }
    }
    Admin admin = client.admin();
    List<JobView> dead = new ArrayList<>();
    String cursor = null;
    do {
      JobPage page = admin.listDead(Selections.queue(queue), 4, cursor);
      dead.addAll(page.jobs());
      cursor = page.cursor();
    } while (cursor != null);
    assertThat(dead).extracting(view -> view.job().id()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(admin.deleteDead(Selections.keys(List.of())).run()).isZero();
    assertThat(
            admin
                .deleteDead(Selections.keys(dead.subList(0, 5).stream().map(JobView::key).toList()))
                .run())
        .isEqualTo(5);
    assertThat(admin.redrive(Selections.queue(queue)).dryRun(true).run()).isEqualTo(20);
    BulkOperation slow = admin.redrive(Selections.queue(queue)).rate(0.001);
    long before = slow.onProgress(count -> slow.stop()).run();
    assertThat(before).isEqualTo(1);
    assertThat(admin.redrive(Selections.queue(queue)).from(slow.cursor()).run()).isEqualTo(19);
  }

  @Test
  void aCompressedPayloadComesBackWholeByEveryWayAndTakesLessRoom() throws Exception {
    byte[] payload = "tide and water ".repeat(1_000).getBytes(StandardCharsets.UTF_8);
    Admin admin = client.admin();
    String id = client.enqueue(JobRequest.of("t", payload).queue(queue)).id();
    assertThat(admin.stats(true).logTypes())
        .filteredOn(type -> type.name().queue().equals(queue))
        .singleElement()
        .matches(type -> type.bytes() < payload.length / 10);
    assertThat(admin.lookUp(id).orElseThrow().job().payload()).isEqualTo(payload);
    Delivery got = client.leases().lease(queue, List.of(), 1, 20_000, 0).jobs().get().getFirst();
    assertThat(got.job().payload()).isEqualTo(payload);
    client.leases().report(List.of(Outcome.of(got.lease(), Outcome.Action.FAIL_PERMANENTLY))).get();
    assertThat(admin.listDead(Selections.queue(queue), 1, null).jobs().getFirst().job().payload())
        .isEqualTo(payload);
    admin.redrive(Selections.queue(queue)).run();
    worker().onAny(ran::add).start();
    assertThat(ran.take().payload()).isEqualTo(payload);
  }

  @Test
  void aPayloadThatDoesNotExpandKillsItsJobAndNoHandlerSeesIt() throws Exception {
    NewJob liar = new NewJob("", queue, "t", 0, 0, Map.of(), new byte[] {1, 2, 3}, 500);
    String polled = client.submit(liar).get().id();
    assertThat(client.leases().lease(queue, List.of(), 1, 20_000, 0).jobs().get()).isEmpty();
    client.flush();
    String pushed = client.submit(liar).get().id();
    worker().onAny(ran::add).start();
    assertThat(confirmed.take()).isEqualTo("FAIL_PERMANENTLY OK");
    assertThat(List.of(polled, pushed))
        .allMatch(id -> client.admin().lookUp(id).orElseThrow().lastError().contains("LZ4"));
    String sound = client.enqueue(job("t")).id();
    assertThat(ran.take().id()).isEqualTo(sound);
  }

  @Test
  void compressionLiftsNoLimitOnSize() throws Exception {
    assertThatThrownBy(() -> client.enqueue("t", new byte[Limits.PAYLOAD_BYTES_MAX + 1]))
        .hasMessageContaining("payload must be at most");
    NewJob zeros = JobRequest.of("t", new byte[Limits.PAYLOAD_BYTES_MAX]).queue(queue).toNewJob();
    client.submitAll(Collections.nCopies(60, zeros)).get();
    for (int dead = 0; dead < 60; ) {
      List<Delivery> got = client.leases().lease(queue, List.of(), 100, 20_000, 0).jobs().get();
      assertThat(got).hasSizeBetween(1, 10);
      dead +=
          client
              .leases()
              .report(
                  got.stream()
                      .map(job -> Outcome.of(job.lease(), Outcome.Action.FAIL_PERMANENTLY))
                      .toList())
              .get()
              .size();
    }
    Set<JobKey> listed = new HashSet<>();
    String cursor = null;
    do {
      JobPage page = client.admin().listDead(Selections.queue(queue), 100, cursor);
      assertThat(page.jobs()).hasSizeLessThanOrEqualTo(20).allMatch(view -> listed.add(view.key()));
      cursor = page.cursor();
    } while (cursor != null);
    assertThat(listed).hasSize(60);
  }

  @Test
  void aJobIsLookedUpAndCancelledOnce() {
    String id = client.enqueue(job("t").delay(Duration.ofHours(1))).id();
    assertThat(client.admin().lookUp(id)).map(JobView::state).contains(JobView.State.DELAYED);
    assertThat(client.admin().cancel(id)).isPresent();
    assertThat(client.admin().cancel(id)).isEmpty();
  }

  @Test
  void aCancelledRequestForJobsHoldsNone() throws Exception {
    client.leases().lease(queue, List.of(), 1, 30_000, 0).jobs().cancel(false);
    client.enqueue(job("t"));
    Delivery got = client.leases().lease(queue, List.of(), 1, 20_000, 0).jobs().get().getFirst();
    assertThat(got.lease().attempt()).isEqualTo(1);
    assertThat(
            client.leases().report(List.of(Outcome.of(got.lease(), Outcome.Action.COMPLETE))).get())
        .containsExactly(Outcome.Status.OK);
  }

  @Test
  void aWorkerAndAProducerCarryOnThroughARestart() throws Exception {
    worker().onAny(ran::add).start().ready().get();
    NODE.restart();
    String id = client.enqueue(job("t")).id();
    assertThat(ran.take().id()).isEqualTo(id);
  }

  @Test
  void mistakesAreNamed() {
    assertThatThrownBy(() -> client.enqueue("*", ""))
        .isInstanceOf(TidewaterException.NotDone.class)
        .hasMessageContaining("type must not be *");
    assertThatThrownBy(() -> Tidewater.connect(NODE.httpUrl())).hasMessageContaining("HOST:PORT");
    assertThatThrownBy(() -> Tidewater.connect(NODE.httpUrl().substring("http://".length())))
        .hasMessageContaining("HTTP");
    client.close();
    assertThatThrownBy(() -> client.enqueue(job("t")))
        .isInstanceOf(TidewaterException.NotDone.class)
        .hasMessageContaining("closed");
  }

  @Test
  void aBlockingCallOnTheClientsOwnThreadFailsRatherThanHangs() throws Exception {
    String id = client.enqueue(job("t")).id();
    worker().onAnyAsync(got -> CompletableFuture.completedFuture(client.enqueue(job("t")))).start();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
    assertThat(client.admin().lookUp(id).orElseThrow().lastError()).contains("use the async form");
  }

  private JobRequest job(String type) {
    return JobRequest.of(type, "payload").queue(queue);
  }

  private Worker.Builder worker() {
    return client
        .worker(queue)
        .onConfirmed((job, action, status) -> confirmed.add(action + " " + status));
  }
}
