package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidewater.client.Admin;
import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Worker;
import io.tidewater.gateway.json.BadJsonException;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.Text;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "work",
    header = "Run a command for each job.",
    customSynopsis = "tidewater work [OPTIONS] -- COMMAND [ARG...]",
    description = {
      "The command is run directly, never by a shell. It gets the payload on standard input, and"
          + " TIDEWATER_JOB_ID, _QUEUE, _TYPE, _KEY, _ATTEMPT, _ORDER_KEY, _SEQUENCE, _BATCH, _PART and _PROGRESS in its"
          + " environment. Exit code 0"
          + " completes the job. Any other fails it, with its standard error as the error."
    })
final class WorkCommand extends ClientCommand {
  /** The shell's convention for a process that SIGHUP, SIGINT or SIGTERM ended. */
  private static final Set<Integer> SIGNALLED = Set.of(128 + 1, 128 + 2, 128 + 15);

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments.")
  private List<String> command = new ArrayList<>();

  @Option(
      names = {"-q", "--queue"},
      paramLabel = "NAME",
      description = "Default: ${DEFAULT-VALUE}.")
  private String queue = Tidewater.DEFAULT_QUEUE;

  @Option(
      names = {"-t", "--type"},
      paramLabel = "NAME",
      description = "Take only this type. May be repeated.")
  private List<String> types = new ArrayList<>();

  @Option(
      names = {"-j", "--slots"},
      paramLabel = "N",
      description = "Jobs to run at once (default: ${DEFAULT-VALUE}).")
  private int slots = 1;

  @Option(names = "--name", paramLabel = "NAME", description = "What `tidewater workers` calls it.")
  private @Nullable String name;

  @Option(names = "--count", paramLabel = "N", description = "Exit after this many runs.")
  private long count = Long.MAX_VALUE;

  @Option(
      names = "--until-idle",
      paramLabel = "DURATION",
      description = "Exit once no job has run for this long.")
  private @Nullable Duration idleMax;

  @Option(
      names = "--permanent-exit",
      paramLabel = "CODE",
      description = "This exit code makes a dead letter at once. May be repeated.")
  private List<Integer> permanentCodes = new ArrayList<>();

  @Option(
      names = "--snooze-exit",
      paramLabel = "CODE=DURATION",
      description = "This exit code makes the job wait so long, at no cost. May be repeated.")
  private Map<Integer, Duration> snoozeCodes = new HashMap<>();

  @Option(
      names = "--grace",
      paramLabel = "DURATION",
      description = "How long running jobs get after SIGTERM (default: 30s).")
  private Duration grace = Duration.ofSeconds(30);

  @Option(
      names = "--result",
      description =
          "Its standard output is the job's result. More than 64 KiB makes a dead letter.")
  private boolean hasResult;

  @Option(
      names = "--follow-ups",
      description =
          "Its standard output is JSON Lines of up to 100 jobs, which its completion enqueues in the same step.")
  private boolean hasFollowUps;

  private final AtomicLong started = new AtomicLong();
  private final AtomicInteger running = new AtomicInteger();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final CountDownLatch signalled = new CountDownLatch(1);
  private final ExecutorService drains = Executors.newVirtualThreadPerTaskExecutor();
  private volatile @Nullable IdleWatch idle;
  private @Nullable Sentinel sentinel;

  @Override
  boolean run(Tidewater client) throws InterruptedException {
    if (hasResult && hasFollowUps) {
      throw UserError.misuse("give --result or --follow-ups, not both");
    }
    if (count < 1) {
      throw UserError.misuse("--count must be at least 1, got " + count);
    }
    if (slots < 1) {
      throw UserError.misuse("--slots must be at least 1, got " + slots);
    }
    for (int code : snoozeCodes.keySet()) {
      if (code == 0 || permanentCodes.contains(code)) {
        throw UserError.misuse("--snooze-exit: exit code " + code + " has a meaning already");
      }
    }
    Worker.Builder builder = client.worker(queue);
    Worker worker =
        (name == null ? builder : builder.name(name))
            .onAny(this::handle)
            .types(types)
            .slots((int) Math.min(slots, count))
            .grace(grace)
            .start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              signalled.countDown();
              done.complete(null);
              worker.close();
              drains.close();
            }));
    var _ =
        done.whenComplete((_, _) -> {
          var _ = worker.stop();
        });
    worker.ready().join();
    if (idleMax != null) {
      stopWhenIdle(client, idleMax);
    }
    worker.join();
    done.join();
    return true;
  }

  private static Optional<String> outageOf(Admin admin) {
    List<Integer> leaderless = admin.stats(false).shardsMissing();
    if (!leaderless.isEmpty()) {
      return Optional.of("shards " + leaderless + " have no leader");
    }
    return Optional.ofNullable(Closure.of(admin.topology().map())).map(Closure::reason);
  }

  private void stopWhenIdle(Tidewater client, Duration limit) throws InterruptedException {
    var watch =
        new IdleWatch(
            limit.toMillis(),
            timeout().toMillis(),
            () -> System.nanoTime() / 1_000_000,
            () -> outageOf(client.admin()));
    watch.restart();
    idle = watch;
    while (!done.isDone()) {
      Thread.sleep(20);
      // A job may start while the cluster is being asked.
      long before = started.get();
      if (running.get() == 0 && watch.isOver() && started.get() == before) {
        done.complete(null);
      }
    }
  }

  private void handle(LeasedJob job) throws InterruptedException {
    long number = started.incrementAndGet();
    if (number > count) {
      throw JobFailure.release();
    }
    if (number == count) {
      done.complete(null);
    }
    running.incrementAndGet();
    try {
      Subprocess run = new Subprocess(command, job, outputOfCommand(), sentinel());
      int code = run.await();
      // The wait for its last output is no part of the run, which may have a time limit.
      var _ =
          drains.submit(() -> {
            run.drain();
            return run;
          });
      report(job, code);
      settle(job, code, run);
    } catch (IOException e) {
      // The fault is this worker's, so it must not use up the attempts of every job in the queue.
      done.obtrudeException(new UserError(String.valueOf(e.getMessage())));
      throw JobFailure.release();
    } finally {
      IdleWatch watch = idle;
      if (watch != null) {
        watch.restart();
      }
      running.decrementAndGet();
    }
  }

  private synchronized Sentinel sentinel() throws IOException {
    if (sentinel == null || !sentinel.isAlive()) {
      sentinel = new Sentinel();
    }
    return sentinel;
  }

  private void report(LeasedJob job, int code) {
    if (!output.isJson()) {
      return;
    }
    try {
      output.print(
          json ->
              json.writeStringProperty("id", job.id())
                  .writeStringProperty("type", job.type())
                  .writeNumberProperty("attempt", job.attempt())
                  .writeNumberProperty("exit_code", code),
          "");
    } catch (UserError e) {
      // This stops the worker. What becomes of the job is still for its exit code to say.
      done.obtrudeException(e);
    }
  }

  private Subprocess.Output outputOfCommand() {
    if (hasResult || hasFollowUps) {
      return hasResult ? Subprocess.Output.RESULT : Subprocess.Output.FOLLOW_UPS;
    }
    return output.isJson() ? Subprocess.Output.TO_ERRORS : Subprocess.Output.SHARED;
  }

  /** One that names no queue goes to its parent's. */
  private static void addFollowUps(LeasedJob job, byte[] lines) {
    var reader = new JobReader(job.queue(), null, Map.of());
    // This charset keeps every byte, so that the reader can refuse those that are not UTF-8.
    for (String line :
        new String(lines, ISO_8859_1).lines().filter(each -> !each.isBlank()).toList()) {
      try {
        JobReader.Item item = reader.read(line.getBytes(ISO_8859_1));
        if (item.problem() != null) {
          throw JobFailure.permanent("a follow-up is invalid: " + item.problem());
        }
        job.thenEnqueue(item.job());
      } catch (BadJsonException e) {
        throw JobFailure.permanent("a follow-up is invalid: " + e.getMessage());
      }
    }
  }

  private void settle(LeasedJob job, int code, Subprocess run) throws InterruptedException {
    if (code == 0) {
      if (hasResult) {
        job.setResult(run.result());
      } else if (hasFollowUps) {
        addFollowUps(job, run.result());
      }
      return;
    }
    Duration snooze = snoozeCodes.get(code);
    if (snooze != null) {
      throw JobFailure.snooze(snooze);
    }
    // The signal that stops this process may reach the command too, and a moment sooner.
    if (SIGNALLED.contains(code) && signalled.await(200, TimeUnit.MILLISECONDS)) {
      throw JobFailure.release();
    }
    String errors = run.errors();
    output.note(
        "tidewater: job %s, attempt %d: exit code %d"
            .formatted(Text.printable(job.id()), job.attempt(), code));
    String error = "exit code " + code + (errors.isEmpty() ? "" : ": " + errors);
    throw permanentCodes.contains(code) ? JobFailure.permanent(error) : JobFailure.retry(error);
  }
}
