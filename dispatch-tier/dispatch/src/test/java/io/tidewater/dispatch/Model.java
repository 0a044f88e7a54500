package io.tidewater.dispatch;

import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.check.Leftovers;
import io.tidewater.bench.check.Usage;
import io.tidewater.bench.check.Verdict;
import io.tidewater.bench.load.Downstreams;
import io.tidewater.bench.load.Hand;
import io.tidewater.bench.load.Time;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Payloads;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.plan.Send;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Ticks;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.workload.Workload;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullUnmarked;

/**
 * Runs a {@link Scenario} on a {@link Rig}. The jobs, the handlers and the judge are those of
 * {@code tidewater bench}. Enqueues take no time here, and workers never leave.
 */
@NullUnmarked
final class Model implements Time, Leftovers {
  private static final long SECOND = 1_000_000_000;
  private static final long MILLI = 1_000_000;

  final Rig rig;
  private final Scenario scenario;
  private final Workload workload;
  private final Hand.Scene scene;
  private final Arrivals arrivals;
  private final io.tidewater.bench.plan.Catalog draws;
  private final String[] typeNames;
  private final List<FakeWorker> workers = new ArrayList<>();
  private final List<Found> dead = new ArrayList<>();

  /** The latest job of each ID that may be sent again. */
  private final Map<Integer, FakeJob> repeatable = new HashMap<>();

  private long commitsAt;

  Model(Scenario scenario, long seed) {
    this.scenario = scenario;
    workload = scenario.workload(seed);
    double[] widths = scenario.width().values();
    rig =
        new Rig(
            seed,
            scenario.memoryBytes() > 0 ? scenario.memoryBytes() : workload.dispatchBytes() / 3,
            (int) Arrays.stream(widths).max().orElseThrow(),
            (int) widths[0],
            scenario.shards());
    rig.pollGapNanos = 15 * MILLI;
    var records = new io.tidewater.bench.log.Records();
    scene =
        new Hand.Scene(
            workload, workload.groupOfType(), Downstreams.unshared(workload), this, records);
    arrivals = new Arrivals(workload);
    draws = new io.tidewater.bench.plan.Catalog(workload);
    typeNames =
        IntStream.range(0, workload.typeCount()).mapToObj(i -> "t" + i).toArray(String[]::new);
    List<Long> retries = workload.retrySeconds().stream().map(s -> (long) (s * 1_000)).toList();
    rig.setPolicy(TypeName.ANY, Policy.EMPTY.withRetries(retries));
    rig.shards.forEach(this::keepRetryWaits);
    for (Roster.Step step : Roster.of(workload)) {
      if (step.move() == Roster.Move.JOIN && step.atSeconds() == Roster.BEFORE) {
        join(step);
      }
    }
    for (int step = 1; step < widths.length; step++) {
      int width = (int) widths[step];
      at((long) (scenario.width().times()[step] * SECOND), () -> setWidth(width));
    }
    strain(scenario.strain());
    sendNext();
  }

  Verdict run() {
    rig.runMillis((long) (workload.durationSeconds() * 1_000));
    do {
      rig.runMillis(1_000);
    } while (rig.now < workload.deadlineSeconds() * SECOND
        && !rig.shards.stream().allMatch(shard -> shard.unfinished.isEmpty()));
    List<String> breaches =
        rig.nodes.stream()
            .filter(node -> node.peakBytes > rig.memoryBytes)
            .map(node -> "node " + node.id + " held " + node.peakBytes + " bytes")
            .toList();
    return Verdict.of(
        new Ledger(workload, scene.records()),
        new Payloads(workload.seed(), 0, workload.typeCount()),
        this,
        new Usage(
            List.of(), List.of(), breaches, rig.nodes.size(), 1, rig.memoryBytes, 0, List.of()),
        1);
  }

  @Override
  public long nanos() {
    return rig.now;
  }

  @Override
  public void at(long nanos, Runnable task) {
    rig.after(Math.max(0, nanos - rig.now), task);
  }

  @Override
  public List<Found> deadLetters() {
    return dead;
  }

  @Override
  public List<Found> unfinished(List<Integer> originals) {
    return rig.shards.stream()
        .flatMap(shard -> shard.unfinished.values().stream())
        .map(job -> new Found(job.stamp, job.attempts, Ticks.NEVER))
        .toList();
  }

  private void keepRetryWaits(FakeShard shard) {
    shard.onReport =
        outcome -> {
          if (outcome.action() == Action.FAIL) {
            shard.retryNanos =
                (long) (workload.retrySeconds().get(outcome.lease().attempt() - 1) * SECOND);
          }
        };
  }

  private void join(Roster.Step step) {
    Workload.Pool pool = workload.pools().get(step.pool());
    Hand hand = new Hand(step.worker(), pool);
    FakeWorker.Handler handler =
        (job, done) ->
            hand.start(
                scene,
                job.stamp,
                job.attempts + 1,
                (failed, confirmed) -> {
                  boolean dies = failed && job.attempts + 1 == workload.attemptsMax();
                  if (dies) {
                    dead.add(new Found(job.stamp, workload.attemptsMax(), ticks()));
                  }
                  done.accept(
                      dies ? Action.FAIL_PERMANENTLY : failed ? Action.FAIL : Action.COMPLETE);
                  job.finished |= dies || !failed;
                  confirmed.run();
                });
    workers.add(new FakeWorker(rig, List.of(), pool.slots(), scenario.polls(), handler));
  }

  private void setWidth(int width) {
    rig.setWidth(width);
    workers.forEach(worker -> rig.after(rig.random.nextLong(50 * MILLI), worker::followMap));
    for (int second = 0; second <= 2; second++) {
      rig.after(second * SECOND + 1, () -> rig.shards.forEach(this::keepRetryWaits));
    }
  }

  private void strain(Scenario.Strain strain) {
    rig.beatNanos = strain.beatMillis() * MILLI;
    rig.readNanosPerJob = strain.readNanosPerJob();
    if (strain.pauseMillisMax() > 0) {
      // What a shard could not commit meanwhile comes all at once.
      pauseNowAndThen(strain.pauseMillisMax(), millis -> commitsAt = rig.now + millis * MILLI);
      rig.nodes.forEach(
          node -> pauseNowAndThen(strain.dispatcherPauseMillisMax(), node::pauseMillis));
    }
  }

  private void pauseNowAndThen(int millisMax, LongConsumer pauseMillis) {
    rig.after(
        rig.random.nextLong(SECOND, 3 * SECOND),
        () -> {
          // Most pauses are short.
          pauseMillis.accept((long) (Math.pow(rig.random.nextDouble(), 4) * millisMax));
          pauseNowAndThen(millisMax, pauseMillis);
        });
  }

  private void sendNext() {
    if (arrivals.hasNext()) {
      Send send = arrivals.next();
      at(
          Math.max(commitsAt, (long) (send.atSeconds() * SECOND)),
          () -> {
            enqueue(send);
            sendNext();
          });
    }
  }

  private void enqueue(Send send) {
    boolean repeats = workload.groups().get(send.group()).repeat().copies() > 0;
    FakeJob earlier = repeats ? repeatable.get(send.original()) : null;
    boolean duplicate = earlier != null && !earlier.finished;
    int sentAt = Ticks.ofSeconds(send.atSeconds());
    Answer answer = duplicate ? Answer.DUPLICATE : Answer.SAVED;
    scene.records().sends.append(send.number(), sentAt, sentAt, answer.code);
    if (duplicate) {
      return;
    }
    Traits traits = draws.traitsOf(send);
    // Jobs of about one size share one array.
    int grain = Integer.highestOneBit(traits.payloadBytes()) / 16;
    long delay = Math.max(0, (long) (traits.dueSeconds() * SECOND) - rig.now);
    FakeShard shard = rig.shards.get(rig.random.nextInt(scenario.shards()));
    FakeJob job =
        shard.enqueue(typeNames[traits.type()], traits.payloadBytes() / grain * grain, delay);
    job.stamp =
        new Stamp(
            send.number(),
            send.original(),
            traits.type(),
            0,
            traits.handlerTicks(),
            traits.poison());
    if (repeats) {
      repeatable.put(send.original(), job);
    }
  }

  private int ticks() {
    return (int) (rig.now / Ticks.NANOS);
  }
}
