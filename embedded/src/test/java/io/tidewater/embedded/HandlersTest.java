package io.tidewater.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.AsyncHandler;
import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.WorkerView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a job whose handler is cut short, hangs or throws something odd. */
@Timeout(60)
final class HandlersTest {
  @AutoClose private static final EmbeddedTidewater NODE = EmbeddedTidewater.start();

  private final String queue = UUID.randomUUID().toString();
  @AutoClose private final Tidewater client = Tidewater.connect(NODE.address());
  private final BlockingQueue<LeasedJob> ran = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> confirmed = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> testOver = new CompletableFuture<>();

  @AfterEach
  void freeStuckHandlers() {
    testOver.complete(true);
  }

  @Test
  void aShutdownGivesBackEveryJobThatItCutsShort() throws Exception {
    List<String> types = List.of("sleeps", "blames", "returns", "deaf", "async");
    types.forEach(this::enqueue);
    Worker worker =
        worker()
            .grace(Duration.ofMillis(50))
            .on("sleeps", job -> start(job).get())
            .on(
                "blames",
                job -> {
                  try {
                    start(job).get();
                  } catch (InterruptedException e) {
                    throw JobFailure.permanent("interrupted");
                  }
                })
            .on("returns", this::returnWhenInterrupted)
            .on("deaf", job -> start(job).join())
            .onAsync("async", job -> start(job).copy())
            .start();
    take(ran, types.size());
    worker.close();
    assertThat(confirmed).hasSize(types.size()).containsOnly("RELEASE OK");
    worker().onAny(ran::add).start();
    assertThat(take(ran, types.size())).extracting(LeasedJob::attempt).containsOnly(1);
  }

  @Test
  void soDoesTheShutdownOfItsExecutor() throws Exception {
    List.of("throws", "returns").forEach(this::enqueue);
    var threads = Executors.newCachedThreadPool();
    worker()
        .executor(threads)
        .on("throws", job -> start(job).get())
        .on("returns", this::returnWhenInterrupted)
        .start();
    take(ran, 2);
    threads.shutdownNow();
    assertThat(take(confirmed, 4)).containsOnly("RELEASE OK");
  }

  @Test
  void anInterruptFromElsewhereFailsTheAttempt() throws Exception {
    enqueue("returns");
    var threads = Executors.newCachedThreadPool();
    worker().executor(task -> threads.execute(task)).onAny(this::returnWhenInterrupted).start();
    take(ran, 1);
    threads.shutdownNow();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
  }

  @Test
  void aHandlerThatReturnsWhenItOverrunsFailsItsJob() throws Exception {
    limitRuns();
    String id = enqueue("hangs");
    worker().onAny(this::returnWhenInterrupted).start();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
    assertThat(lookUp(id).lastError()).contains("max_run_ms");
  }

  @Test
  void aJobThatNeverGotAThreadCostsNoAttempt() throws Exception {
    limitRuns();
    String id = enqueue("hangs");
    worker().executor(_ -> {}).onAny(ran::add).start();
    assertThat(confirmed.take()).isEqualTo("RELEASE OK");
    assertThat(lookUp(id).lastError()).isEmpty();
  }

  @Test
  void aJobThatIsLostWhileItWaitsForAThreadNeverBegins() throws Exception {
    String id = enqueue("t");
    var waiting = new CompletableFuture<Runnable>();
    worker().lease(Duration.ofMillis(300)).executor(waiting::complete).onAny(ran::add).start();
    Runnable task = waiting.get();
    client.admin().cancel(id);
    Thread.sleep(3_000); // Ten leases, so the worker knows.
    task.run();
    assertThat(ran).isEmpty();
  }

  @Test
  void aJobThatGoesBackFromItsWaitForAThreadCanStillExpire() throws Exception {
    String id = enqueue("t");
    var waiting = new CompletableFuture<Runnable>();
    Worker worker =
        worker().grace(Duration.ZERO).executor(waiting::complete).onAny(ran::add).start();
    Runnable task = waiting.get();
    worker.close();
    task.run();
    client.admin().changePolicy(queue, "t", new PolicyEdit().expiresIn(Duration.ofMillis(1)));

    JobView job = client.admin().lookUp(queue, id, Duration.ofSeconds(10)).orElseThrow();
    assertThat(job.lastError()).isEqualTo("expired");
    assertThat(ran).isEmpty();
  }

  @Test
  void aWaitForAThreadIsNoPartOfARun() throws Exception {
    Duration limit = Duration.ofSeconds(4);
    client.admin().changePolicy(queue, "late", new PolicyEdit().maxRun(limit));
    enqueue("late");
    var ranFor = new CompletableFuture<Duration>();
    worker()
        .executor(CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS))
        .onAny(job -> {
          long began = System.nanoTime();
          returnWhenInterrupted(job);
          ranFor.complete(Duration.ofNanos(System.nanoTime() - began));
        })
        .start();
    assertThat(ranFor.get()).isGreaterThan(limit.minusSeconds(1));
  }

  @Test
  void anExecutorThatRefusesCostsNoAttempt() throws Exception {
    String id = enqueue("t");
    worker()
        .executor(_ -> {
          throw new RejectedExecutionException();
        })
        .onAny(ran::add)
        .start();
    assertThat(confirmed.take()).isEqualTo("RELEASE OK");
    assertThat(lookUp(id).attempts()).isZero();
  }

  @Test
  void anExceptionThatCannotBePrintedFailsItsJob() throws Exception {
    class Unprintable extends RuntimeException {
      @Override
      public String getMessage() {
        throw new StackOverflowError();
      }
    }
    client.admin().changePolicy(queue, "*", new PolicyEdit().retries(Duration.ofHours(1)));
    List<String> ids = List.of(enqueue("blocking"), enqueue("async"));
    worker()
        .on(
            "blocking",
            _ -> {
              throw new Unprintable();
            })
        .onAsync("async", _ -> CompletableFuture.failedFuture(new Unprintable()))
        .start();
    assertThat(take(confirmed, 2)).containsOnly("FAIL OK");
    assertThat(ids).allMatch(id -> lookUp(id).lastError().contains("Unprintable"));
  }

  @Test
  void aLongErrorKeepsBothEndsAndWholeCharacters() throws Exception {
    String wave = Character.toString(0x1F30A);
    worker()
        .onAny(job -> {
          throw JobFailure.permanent(job.type() + wave.repeat(3_000) + job.type());
        })
        .start();
    for (String end : List.of("a", "ab")) {
      String id = enqueue(end);
      confirmed.take();
      String error = lookUp(id).lastError();
      assertThat(error).hasSizeBetween(Limits.ERROR_CHARS_MAX - 2, Limits.ERROR_CHARS_MAX);
      assertThat(error.replace(wave, "")).isEqualTo(end + " [...] " + end);
    }
  }

  @Test
  void aSnoozedJobWaitsAndIsChargedNothing() throws Exception {
    String id = enqueue("t");
    worker()
        .onAny(job -> {
          ran.add(job);
          throw JobFailure.snooze(Duration.ofHours(1));
        })
        .start();
    assertThat(confirmed.take()).isEqualTo("RELEASE OK");
    JobView job = lookUp(id);
    assertThat(job.state()).isEqualTo(JobView.State.DELAYED);
    assertThat(job.attempts()).isZero();
    assertThat(job.atMillis() - job.job().enqueuedAtMillis()).isBetween(3_600_000L, 3_660_000L);
  }

  @Test
  void aStuckHandlerFailsItsJobAndGivesUpItsSlot() throws Exception {
    limitRuns();
    String id = enqueue("hangs");
    Worker worker =
        worker().slots(1).on("hangs", job -> start(job).join()).on("good", _ -> {}).start();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
    assertThat(ran.take().isLeaseLost()).isTrue();
    assertThat(lookUp(id).lastError()).contains("max_run_ms", "CompletableFuture.join");
    enqueue("good");
    assertThat(confirmed.take()).isEqualTo("COMPLETE OK");
    testOver.complete(true);
    enqueue("good");
    assertThat(confirmed.take()).isEqualTo("COMPLETE OK");
    worker.close();
    assertThat(confirmed).isEmpty();
    assertThat(lookUp(id).state()).isEqualTo(JobView.State.DELAYED);
  }

  @Test
  void aStageThatOverrunsIsCancelled() throws Exception {
    limitRuns();
    String id = enqueue("hangs");
    worker().onAnyAsync(this::start).start();
    assertThat(confirmed.take()).isEqualTo("FAIL OK");
    assertThat(testOver).isCancelled();
    assertThat(lookUp(id).lastError()).contains("max_run_ms");
  }

  @Test
  void aWorkerWhoseThreadsAreAllStuckStopsAndSaysWhy() {
    limitRuns();
    enqueue("hangs");
    var threads = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
    Worker worker = worker().slots(1).executor(threads).onAny(job -> start(job).join()).start();
    assertThatThrownBy(worker::join).hasMessageContaining("stuck");
  }

  @Test
  void handlersThatComputeLeaveTheOthersTheirTurn() throws Exception {
    int spinners = Runtime.getRuntime().availableProcessors() + 1;
    Semaphore spinning = new Semaphore(0);
    worker()
        .slots(4 * spinners)
        .on(
            "spins",
            _ -> {
              spinning.release();
              while (!testOver.isDone()) {
                Thread.onSpinWait();
              }
            })
        .on("quick", ran::add)
        .start();
    for (int i = 0; i < spinners; i++) {
      enqueue("spins");
    }
    spinning.acquire(spinners);
    String id = enqueue("quick");
    assertThat(ran.take().id()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool", "direct", "async"})
  void aJobThatIsCancelledWhileItWaitsBehindAnotherNeverStarts(String way) throws Exception {
    // A type's first jobs are handed out a few at a time.
    Map<String, String> ids = Map.of("a", enqueue("a"), "b", enqueue("b"), "c", enqueue("c"));
    Semaphore turns = new Semaphore(0);
    try (var pool = Executors.newSingleThreadExecutor();
        Tidewater operator = Tidewater.connect(NODE.address())) {
      Worker.Builder builder = worker().executor(way.equals("pool") ? pool : Runnable::run);
      for (String type : List.of("a", "b", "c")) {
        AsyncHandler handler =
            job -> {
              ran.add(job);
              turns.acquireUninterruptibly();
              return CompletableFuture.completedFuture(true);
            };
        var _ =
            way.equals("async")
                ? builder.onAsync(type, handler)
                : builder.on(type, handler::handle);
      }
      builder.start();
      String first = ran.take().type();
      String cancelled = first.equals("a") ? "b" : "a";
      try {
        assertThat(operator.admin().cancel(ids.getOrDefault(cancelled, ""))).isPresent();
        Thread.sleep(1_000);
      } finally {
        turns.release(3);
      }
      assertThat(take(confirmed, 3)).containsOnlyOnce("RELEASE STALE");
      assertThat(ran).extracting(LeasedJob::type).hasSize(1).doesNotContain(cancelled);
    }
  }

  @Test
  void workersAreListedAPageAtATimeWithWhatEachRuns() throws Exception {
    for (String name : List.of("a", "b", "c")) {
      worker().name(name).slots(5).on(name, job -> start(job).get()).start().ready().get();
    }
    List.of("a", "a", "b").forEach(this::enqueue);
    take(ran, 3);
    WorkerView.Page first = client.admin().workers(queue, 2, null);
    WorkerView.Page last = client.admin().workers(queue, 2, first.cursor());
    assertThat(last.cursor()).isNull();
    assertThat(Stream.concat(first.workers().stream(), last.workers().stream()))
        .allMatch(each -> each.slots() == 5 && each.address().startsWith("127.0.0.1:"))
        .extracting(each -> each.name() + each.running())
        .containsExactlyInAnyOrder("a2", "b1", "c0");
  }

  private void limitRuns() {
    PolicyEdit policy = new PolicyEdit().maxRun(Duration.ofMillis(200)).retries(Duration.ofDays(1));
    client.admin().changePolicy(queue, "hangs", policy);
  }

  private void returnWhenInterrupted(LeasedJob job) throws ExecutionException {
    try {
      start(job).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<Boolean> start(LeasedJob job) {
    ran.add(job);
    return testOver;
  }

  private static <T> List<T> take(BlockingQueue<T> from, int count) throws InterruptedException {
    List<T> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(from.take());
    }
    return taken;
  }

  private JobView lookUp(String id) {
    return client.admin().lookUp(id).orElseThrow();
  }

  private String enqueue(String type) {
    return client.enqueue(JobRequest.of(type, "").queue(queue)).id();
  }

  private Worker.Builder worker() {
    return client
        .worker(queue)
        .onConfirmed((_, action, status) -> confirmed.add(action + " " + status));
  }
}
