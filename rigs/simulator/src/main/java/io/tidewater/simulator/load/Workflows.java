package io.tidewater.simulator.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Completed;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Sweep;
import io.tidewater.model.batches.BatchRules;
import io.tidewater.model.batches.BatchRules.End;
import io.tidewater.model.batches.BatchRules.Order;
import io.tidewater.model.batches.BatchRules.Phase;
import io.tidewater.model.batches.BatchRules.Sight;
import io.tidewater.model.batches.ChainRules;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.History;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client that runs chains and trees of batches amid a run's faults, in queues of its own. A
 * chain's last step fans out. Parts fail, die and are cancelled, fan-outs run twice, and dead final
 * jobs are redriven. The model's {@link BatchRules} and {@link ChainRules} judge what it is told.
 */
final class Workflows {
  static final String FINALS = History.SCRIPTED + "-finals";
  static final String PARTS = History.SCRIPTED + "-parts";

  private static final int STEPS = 2;
  private static final int REDRIVES_MAX = 2;
  private static final long PAUSE_MILLIS = 150;

  /** What a batch consists of, so that each run of its fan-out adds the same. */
  private record Plan(long seed, int depth) {
    int parts() {
      return 1 + (int) (seed & 7);
    }

    boolean isOpen() {
      return (seed >> 3 & 3) == 0;
    }

    Awaits awaits() {
      return new Awaits(
          isOpen() ? Awaits.OPEN : parts(),
          (seed >> 5 & 3) == 0 ? Awaits.After.FINISHED : Awaits.After.COMPLETED,
          (seed >> 7 & 7) == 0 ? 700 : Awaits.TIMEOUT_MILLIS_DEFAULT);
    }

    /** Null for a part that is no batch. */
    @Nullable Plan inner(int part) {
      var random = new SplittableRandom(seed + part);
      return depth < 2 && random.nextInt(8) == 0 ? new Plan(random.nextLong(), depth + 1) : null;
    }
  }

  private final World world;
  private final Cluster cluster;
  private final BatchRules batches;
  private final ChainRules chains = new ChainRules();
  private final ChainBackups backups;
  private final boolean disksStayFull;

  /** The batches whose final jobs have not been seen gone. */
  private final Map<String, Plan> open = new LinkedHashMap<>();

  private final Map<String, Long> firstSentAtMillis = new HashMap<>();
  private final Map<String, Integer> redrives = new HashMap<>();

  /** What must be done whatever becomes of the client. Each may be done twice. */
  private final Set<Function<Client, CompletableFuture<?>>> duties = new LinkedHashSet<>();

  private @Nullable Client life;
  private int started;
  private boolean stopped;
  private boolean clearing;
  private boolean cleared;

  Workflows(World world, Cluster cluster, Scenario scenario) {
    this.world = world;
    this.cluster = cluster;
    backups = new ChainBackups(world);
    boolean isCalm = scenario.weather() == Scenario.Weather.CALM && !scenario.growing();
    batches =
        new BatchRules(isCalm, cluster.audits().history().clockToleranceNanos() / 1_000_000 + 1);
    disksStayFull = scenario.weather() == Scenario.Weather.FULL_DISKS;
  }

  /** No job runs out of attempts, so only those that are buried die. */
  static Policy policy() {
    return Policy.EMPTY.withRetries(Collections.nCopies(64, 20L)).withLease(1_500L);
  }

  /** For each life of the client. */
  void begin(Client client) {
    life = client;
    List.copyOf(duties).forEach(duty -> attempt(client, duty));
    poll(client, FINALS);
    poll(client, PARTS);
    tend(client);
  }

  void stop() {
    stopped = true;
    clearing |= disksStayFull;
  }

  boolean hasEnded() {
    return cleared;
  }

  String describe() {
    return "open batches "
        + open
        + ", unfinished chains "
        + chains.unfinished()
        + ", "
        + duties.size()
        + " duties";
  }

  private void judge() {
    Check.BATCHES_EXACT.require(batches.breaches().isEmpty(), batches.breaches()::toString);
    Check.FOLLOW_UPS_EXACT.require(chains.breaches().isEmpty(), chains.breaches()::toString);
  }

  // The producer and the operator.

  private void tend(Client client) {
    judge();
    clearing |= stopped && open.isEmpty() && duties.isEmpty() && chains.unfinished().isEmpty();
    if (!stopped && open.size() < 8 && world.chance(0.3)) {
      NewJob first =
          job(FINALS, "step", "0 " + world.random().nextLong()).withId("chain-" + started++);
      client.when(
          enqueue(client, first),
          saved -> {
            if (saved != null) {
              backups.saved(first.id());
            }
          });
    }
    if (clearing) {
      backups.end();
    } else if (!stopped && world.chance(0.1)) {
      backups.take(client);
    }
    CompletableFuture<?> round =
        clearing
            ? clear(client)
            : all(List.copyOf(open.keySet()).stream().map(handle -> inspect(client, handle)));
    client.when(round, _ -> client.after(PAUSE_MILLIS, () -> tend(client)));
  }

  private CompletableFuture<?> inspect(Client client, String handle) {
    long askedAt = world.nowMillis();
    BatchHandle batch = Objects.requireNonNull(BatchHandle.parse(handle));
    CompletableFuture<Optional<JobView>> asked = client.core().lookUp(batch);
    client.when(
        asked,
        found -> {
          if (found != null && found.isEmpty()) {
            batches.sawGone(handle);
            open.remove(handle);
          } else if (found != null) {
            JobView view = found.orElseThrow();
            batches.saw(
                handle, sightOf(view.key(), phaseOf(view), view.job()), askedAt, world.nowMillis());
            if (view.state() == JobView.State.DEAD) {
              mend(handle, view);
            } else if (world.chance(0.1)) {
              world.count("a batch's parts were redriven");
              client.when(
                  sweep(client, Operation.REDRIVE, everyJobOf(PARTS).ofBatch(batch)), _ -> {});
            }
          }
        });
    return asked;
  }

  private static Phase phaseOf(JobView view) {
    if (view.cause() == JobView.Cause.PARTS) {
      return view.lastError().contains("parts_timeout_ms")
          ? Phase.TIMED_OUT
          : Phase.FAILED_BY_PARTS;
    }
    return view.state() == JobView.State.AWAITING ? Phase.AWAITING : Phase.DUE;
  }

  private static Sight sightOf(JobKey key, Phase phase, Job job) {
    Progress parts = Objects.requireNonNull(job.batch()).progress();
    return new Sight(
        key.toString(), phase, parts.parts(), parts.completed(), parts.dead(), parts.cancelled());
  }

  /** Redrives a dead final job and adds what it lacks, or in the end deletes it. */
  private void mend(String handle, JobView letter) {
    Plan plan = open.get(handle);
    var only = new Selection(FINALS, "", 0, Long.MAX_VALUE, List.of(letter.key()));
    if (plan == null || !duties.isEmpty()) {
      return;
    }
    if (redrives.merge(handle, 1, Integer::sum) > REDRIVES_MAX) {
      batches.mayRemove(handle);
      carryOut(client -> sweep(client, Operation.DELETE_DEAD, only));
    } else {
      world.count("a final job was redriven");
      batches.mayRedrive(handle);
      carryOut(client ->
          sweep(client, Operation.REDRIVE, only)
              .thenCompose(_ -> fill(client, handle, plan, true)));
    }
  }

  /** Gives up on what is left. An enqueue that got no answer may still be saved, so it goes on. */
  private CompletableFuture<?> clear(Client client) {
    if (cleared
        && cluster.running().stream()
            .allMatch(host -> host.program().node().unfinishedLed() == 0)) {
      return CompletableFuture.completedFuture(true);
    }
    duties.clear();
    CompletableFuture<Long> removed = CompletableFuture.completedFuture(0L);
    for (Operation operation : List.of(Operation.PURGE, Operation.DELETE_DEAD)) {
      for (String queue : List.of(FINALS, PARTS)) {
        removed =
            removed.thenCompose(
                sum -> sweep(client, operation, everyJobOf(queue)).thenApply(more -> sum + more));
      }
    }
    return removed.handle((sum, thrown) -> cleared = thrown == null && sum == 0);
  }

  /** Saves a final job. Its parts follow even if this life ends. */
  private CompletableFuture<?> fanOut(Client client, NewJob job, Plan plan) {
    long firstSentAt = firstSentAtMillis.computeIfAbsent(job.id(), _ -> world.nowMillis());
    Awaits awaits = plan.awaits();
    return enqueue(client, job.waiting(awaits, null))
        .thenAccept(result -> {
          String handle = Objects.requireNonNull(result.batch(), "a duplicate has the handle too");
          boolean isNew = !batches.knows(handle);
          batches.opened(
              handle,
              new Order(
                  awaits.after() == Awaits.After.FINISHED, awaits.timeoutMillis(), firstSentAt));
          if (isNew) {
            open.put(handle, plan);
          }
          if (!plan.isOpen()) {
            batches.mayCount(handle, plan.parts());
          }
          carryOut(next -> fill(next, handle, plan, false));
        });
  }

  private CompletableFuture<?> fill(Client client, String handle, Plan plan, boolean onlyMissing) {
    List<CompletableFuture<?>> saved = new ArrayList<>();
    for (int part = 0; part < plan.parts(); part++) {
      Plan inner = plan.inner(part);
      String id = PartId.of(handle, part);
      if (batches.isCompleted(handle, part) && (onlyMissing || inner != null)) {
        continue;
      }
      if (inner == null) {
        saved.add(enqueue(client, job(PARTS, "part", "").withId(id)));
      } else {
        world.count("a final job was a part");
        batches.mayEnd(handle, part, End.DEAD);
        saved.add(fanOut(client, job(FINALS, "final", "").withId(id), inner));
      }
    }
    return all(saved.stream())
        .thenCompose(_ -> {
          batches.mayCount(handle, plan.parts());
          return client
              .core()
              .closeBatch(Objects.requireNonNull(BatchHandle.parse(handle)), plan.parts());
        })
        .thenRun(() -> batches.counted(handle, world.nowMillis()));
  }

  private void carryOut(Function<Client, CompletableFuture<?>> duty) {
    if (!clearing) {
      duties.add(duty);
      attempt(Objects.requireNonNull(life), duty);
    }
  }

  private void attempt(Client client, Function<Client, CompletableFuture<?>> duty) {
    client.when(
        duty.apply(client).handle((_, thrown) -> noteFailure(thrown)),
        failed -> {
          if (Boolean.FALSE.equals(failed)) {
            duties.remove(duty);
          } else if (duties.contains(duty)) {
            client.after(PAUSE_MILLIS, () -> attempt(client, duty));
          }
        });
  }

  /** Other queues' dead letters may fill the disks for good. */
  private boolean noteFailure(@Nullable Throwable thrown) {
    Failure failure = thrown == null ? null : Failure.of(thrown);
    String code = failure == null ? "" : failure.code();
    if (stopped && !clearing && code.equals(Failure.QUOTA_EXHAUSTED)) {
      world.count("workflows were given up for lack of room");
      clearing = true;
    } else if (thrown != null
        && !code.equals(Failure.QUOTA_EXHAUSTED)
        && !code.equals(Failure.UNAVAILABLE)) {
      world.afterMillis(
          0,
          () ->
              Check.EVERY_CALL_ANSWERED.require(
                  false, () -> "a workflow's call failed: " + thrown));
    }
    return thrown != null;
  }

  // The worker.

  private void poll(Client client, String queue) {
    if (!clearing) {
      client.when(
          client.core().poll(new Demand(queue, List.of(), 8, 0), 1_000).jobs(),
          jobs -> {
            if (jobs != null && !clearing) {
              jobs.forEach(job -> run(client, job));
            }
            client.after(jobs == null ? PAUSE_MILLIS : 0, () -> poll(client, queue));
          });
    }
  }

  private void run(Client client, Delivery job) {
    switch (job.job().type()) {
      case "step" -> runStep(client, job);
      case "final" -> {
        String handle = String.valueOf(job.job().handle());
        // Nobody has added parts to a batch whose handle nobody was given.
        Check.BATCHES_EXACT.require(batches.knows(handle), () -> "an empty batch ran: " + handle);
        batches.ran(handle, sightOf(job.lease().key(), Phase.DUE, job.job()), world.nowMillis());
        world.count("a final job ran");
        complete(client, job);
      }
      default -> runPart(client, job);
    }
    judge();
  }

  private void runPart(Client client, Delivery job) {
    PartId id = Objects.requireNonNull(PartId.parse(job.job().id()));
    String handle = id.batch().toString();
    switch (world.random().nextInt(20)) {
      case 0 -> report(client, Outcome.of(job.lease(), Action.FAIL));
      case 1 -> {
        batches.mayEnd(handle, id.part(), End.DEAD);
        report(client, Outcome.of(job.lease(), Action.FAIL_PERMANENTLY));
      }
      case 2 -> {
        batches.mayEnd(handle, id.part(), End.CANCELLED);
        client.when(client.core().cancel(PARTS, job.job().id()), _ -> {});
      }
      case 3 -> client.after(world.random().nextLong(2_500), () -> complete(client, job));
      default -> complete(client, job);
    }
  }

  private void complete(Client client, Delivery job) {
    PartId id = PartId.parse(job.job().id());
    String handle = id == null ? "" : id.batch().toString();
    if (id != null) {
      batches.mayEnd(handle, id.part(), End.COMPLETED);
    }
    client.when(
        client.core().report(Outcome.of(job.lease(), Action.COMPLETE)),
        status -> {
          // A completion is also called ok if its job was cancelled, or died and was redriven.
          if (id != null
              && status == Outcome.Status.OK
              && !batches.mayHaveFailed(handle, id.part())) {
            batches.completed(handle, id.part(), world.nowMillis());
          }
        });
  }

  /** Its payload is its depth and a seed, and for a follow-up its parent's key, lease and place. */
  private void runStep(Client client, Delivery job) {
    List<String> words = List.of(new String(job.job().payload(), UTF_8).split(" "));
    String key = job.lease().key().toString();
    backups.saw(key, job.job().id(), job.job().payload());
    if (words.size() > 2) {
      chains.ran(words.get(2), words.get(3), Integer.parseInt(words.get(4)), job.job().id(), key);
    }
    int depth = Integer.parseInt(words.get(0));
    long seed = Long.parseLong(words.get(1));
    if (depth == STEPS) {
      NewJob last = job(FINALS, "final", "").withId("after-" + job.job().id());
      Action action = world.chance(0.2) ? Action.RELEASE : Action.COMPLETE;
      client.when(
          fanOut(client, last, new Plan(seed, 0)).handle((_, thrown) -> noteFailure(thrown)),
          failed ->
              report(
                  client,
                  Outcome.of(job.lease(), Boolean.FALSE.equals(failed) ? action : Action.FAIL)));
      return;
    }
    if (world.chance(0.1)) {
      chains.mayEndOtherwise(key);
      backups.mayCancel(key);
      client.when(
          client.core().cancel(FINALS, job.job().id(), job.lease().key(), Caller.PATIENT),
          gone ->
              Optional.ofNullable(gone)
                  .flatMap(found -> found)
                  .ifPresent(_ -> chains.cancelled(key)));
    }
    // A late one meets the run that has followed it, and a repeat must get the same answer.
    long lateMillis =
        world.chance(0.15) ? world.random().nextLong(1_400, 2_200) : world.random().nextLong(5);
    client.after(lateMillis, () -> followUp(client, job, depth, seed));
    if (world.chance(0.3)) {
      client.after(
          lateMillis + world.random().nextLong(1_500), () -> followUp(client, job, depth, seed));
    }
  }

  private void followUp(Client client, Delivery job, int depth, long seed) {
    String key = job.lease().key().toString();
    String lease = Long.toString(job.lease().leaseId());
    backups.mayComplete(key);
    List<NewJob> next = new ArrayList<>();
    for (int place = 0; place < ((seed >> 20 & 3) == 0 ? 2 : 1); place++) {
      long nextSeed = new SplittableRandom(seed + place).nextLong();
      next.add(
          job(FINALS, "step", "%d %d %s %s %d".formatted(depth + 1, nextSeed, key, lease, place)));
    }
    CompletableFuture<Completed> sent =
        client.core().complete(Outcome.of(job.lease(), Action.COMPLETE), next);
    client.when(
        sent.whenComplete((_, thrown) -> noteFailure(thrown)),
        done -> {
          if (done != null && done.status() != Outcome.Status.UNKNOWN) {
            world.count(
                done.enqueued().isEmpty()
                    ? "a completion made no follow-ups"
                    : "follow-ups were made");
            chains.told(key, lease, done.enqueued());
          }
        });
  }

  // Calls.

  private static NewJob job(String queue, String type, String payload) {
    return new NewJob("", queue, type, 0, 0, Map.of(), payload.getBytes(UTF_8));
  }

  private static Selection everyJobOf(String queue) {
    return new Selection(queue, "", 0, Long.MAX_VALUE, List.of());
  }

  private static CompletableFuture<?> all(Stream<CompletableFuture<?>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private static void report(Client client, Outcome outcome) {
    client.when(client.core().report(outcome), _ -> {});
  }

  private static CompletableFuture<EnqueueResult> enqueue(Client client, NewJob job) {
    var result = new CompletableFuture<EnqueueResult>();
    client
        .core()
        .enqueue(
            job,
            new ClientCore.EnqueueListener() {
              @Override
              public void saved(String id, EnqueueResult answer) {
                result.complete(answer);
              }

              @Override
              public void failed(String id, Failure failure) {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  private static CompletableFuture<Long> sweep(Client client, Operation operation, Selection jobs) {
    return sweepFrom(client, new Sweep(operation, jobs, false), null);
  }

  private static CompletableFuture<Long> sweepFrom(
      Client client, Sweep sweep, @Nullable String cursor) {
    return client
        .core()
        .sweep(sweep, 1_000, cursor)
        .thenCompose(page ->
            (page.cursor() == null
                    ? CompletableFuture.completedFuture(0L)
                    : sweepFrom(client, sweep, page.cursor()))
                .thenApply(rest -> rest + page.count()));
  }
}
