package io.tidewater.dispatch;

import io.tidewater.dispatch.Workload.BacklogBound;
import io.tidewater.dispatch.Workload.Condition;
import io.tidewater.dispatch.Workload.DownstreamUse;
import io.tidewater.dispatch.Workload.Group;
import io.tidewater.dispatch.Workload.SlotShare;
import io.tidewater.dispatch.Workload.Steps;
import io.tidewater.dispatch.Workload.Wait;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullUnmarked;

/** Runs a {@link Workload} on a {@link Rig} and judges it. Its main runs them by name. */
@NullUnmarked
final class Model {
  private static final int DRAIN_SECONDS = 10;

  record Result(Condition condition, double value, boolean ok) {}

  private static final class Type {
    final Group group;
    final List<FakeJob> jobs = new ArrayList<>();

    Type(Group group) {
      this.group = group;
    }
  }

  /** One line that lets a call through at fixed intervals, and saves up nothing. */
  private final class Downstream {
    final Steps capacity;
    final ArrayDeque<Runnable> line = new ArrayDeque<>();
    final long[] passedBySecond = new long[workload.seconds() + DRAIN_SECONDS + 1];
    boolean closed;

    Downstream(Steps capacity) {
      this.capacity = capacity;
    }

    void call(Runnable then) {
      line.add(then);
      if (!closed) {
        open();
      }
    }

    void open() {
      closed = !line.isEmpty();
      if (closed) {
        passedBySecond[(int) seconds()]++;
        rig.after((long) (Nanos.SECOND / capacity.at(seconds())), this::open);
        line.remove().run();
      }
    }
  }

  final Rig rig;
  private final Workload workload;
  private final Map<String, Type> types = new LinkedHashMap<>();
  private final Map<String, Downstream> downstreams = new HashMap<>();
  private final Map<String, int[]> running = new HashMap<>();
  private final Map<String, double[]> meanRunningBySecond = new HashMap<>();
  private final List<FakeWorker> workers = new ArrayList<>();
  private final long[] backlogBySecond;
  private long delayed;
  private long commitsAt;

  Model(Workload workload, long seed) {
    this.workload = workload;
    Workload.Fleet fleet = workload.fleet();
    double[] widths = fleet.dispatchers().pairs();
    int nodes =
        (int)
            IntStream.range(0, widths.length / 2)
                .mapToDouble(i -> widths[2 * i + 1])
                .max()
                .orElseThrow();
    rig = new Rig(seed, workload.memoryBytes(), nodes, (int) widths[1], fleet.shards());
    rig.pollGapNanos = 15 * Nanos.MILLI;
    backlogBySecond = new long[workload.seconds() + DRAIN_SECONDS + 1];
    workload.downstreams().forEach((name, steps) -> downstreams.put(name, new Downstream(steps)));
    workload.groups().forEach(this::produce);
    for (int i = 0; i < fleet.workers(); i++) {
      workers.add(new FakeWorker(rig, List.of(), fleet.slots(), fleet.polls(), this::handle));
    }
    for (int i = 2; i < widths.length; i += 2) {
      int width = (int) widths[i + 1];
      rig.after((long) (widths[i] * Nanos.SECOND), () -> setWidth(width));
    }
    rig.readNanosPerJob = fleet.strain().readNanosPerJob();
    if (fleet.strain().pauseMillisMax() > 0) {
      // What a shard could not commit meanwhile comes all at once. Waits count from then.
      pauseNowAndThen(
          fleet.strain().pauseMillisMax(), millis -> commitsAt = rig.now + millis * Nanos.MILLI);
      rig.nodes.forEach(
          node -> pauseNowAndThen(fleet.strain().dispatcherPauseMillisMax(), node::pauseMillis));
    }
    rig.every(100 * Nanos.MILLI, this::sample);
  }

  public static void main(String[] names) {
    Stream.concat(Workloads.large().stream(), Workloads.small().stream())
        .filter(workload -> Arrays.stream(names).anyMatch(workload.name()::matches))
        .forEach(workload -> System.out.println(describe(workload, Long.getLong("seed", 1))));
  }

  private static String describe(Workload workload, long seed) {
    var model = new Model(workload, seed);
    var text = new StringBuilder(String.format("%-16s", workload.name()));
    for (Result result : model.run()) {
      text.append(String.format(result.value() < 1 ? " %.2f" : " %.0f", result.value()));
      text.append(result.ok() ? "" : "(FAIL)");
    }
    long pulls = model.rig.shards.stream().mapToLong(shard -> shard.pulls).sum();
    long pulled = model.rig.shards.stream().mapToLong(shard -> shard.pulledJobs).sum();
    long returned = model.rig.shards.stream().mapToLong(shard -> shard.returnedJobs).sum();
    return text + " | pulls " + pulls + ", pulled " + pulled + ", returned " + returned;
  }

  List<Result> run() {
    rig.runMillis(1_000L * (workload.seconds() + DRAIN_SECONDS));
    return workload.conditions().stream().map(this::judge).toList();
  }

  private void setWidth(int width) {
    rig.setWidth(width);
    workers.forEach(worker -> rig.after(rig.random.nextLong(50 * Nanos.MILLI), worker::followMap));
  }

  private void pauseNowAndThen(int millisMax, LongConsumer pauseMillis) {
    rig.after(
        rig.random.nextLong(Nanos.SECOND, 3 * Nanos.SECOND),
        () -> {
          // Most pauses are short.
          double share = Math.pow(rig.random.nextDouble(), 4);
          pauseMillis.accept((long) (share * millisMax));
          pauseNowAndThen(millisMax, pauseMillis);
        });
  }

  private double seconds() {
    return (double) rig.now / Nanos.SECOND;
  }

  private void produce(Group group) {
    double[] cumulative = new double[group.types];
    String[] names = new String[group.types];
    double sum = 0;
    for (int rank = 0; rank < names.length; rank++) {
      sum += Math.pow(rank + 1.0, -group.zipf);
      cumulative[rank] = sum;
      names[rank] = group.name + rank;
      types.put(names[rank], new Type(group));
    }
    running.put(group.name, new int[1]);
    meanRunningBySecond.put(group.name, new double[backlogBySecond.length]);
    if (group.reshuffleEverySeconds > 0) {
      rig.every(
          group.reshuffleEverySeconds * Nanos.SECOND,
          () -> Collections.shuffle(Arrays.asList(names), rig.random));
    }
    send(group, names, cumulative);
  }

  private void send(Group group, String[] names, double[] cumulative) {
    if (seconds() >= workload.seconds()) {
      return;
    }
    double draw = rig.random.nextDouble(cumulative[names.length - 1]);
    String type = names[-1 - Arrays.binarySearch(cumulative, draw)];
    boolean delays = rig.random.nextDouble() < group.delayShare;
    long delay = delays ? rig.random.nextLong(Nanos.SECOND, 8 * Nanos.SECOND) : 0;
    FakeShard shard = rig.shards.get(rig.random.nextInt(workload.fleet().shards()));
    int step = (group.payloadBytesMax - group.payloadBytesMin) / 24;
    int payloadBytes = group.payloadBytesMin + step * rig.random.nextInt(25);
    rig.after(
        Math.max(commitsAt - rig.now, Math.floorMod(-rig.now, group.beatNanos)),
        () -> types.get(type).jobs.add(shard.enqueue(type, payloadBytes, delay)));
    if (delays) {
      delayed++;
      rig.after(delay, () -> delayed--);
    }
    double gap = rig.random.nextExponential() / group.jobsPerSecond.at(seconds());
    rig.after((long) (gap * Nanos.SECOND), () -> send(group, names, cumulative));
  }

  private void handle(FakeJob job, Consumer<Action> done) {
    Group group = types.get(job.type).group;
    running.get(group.name)[0]++;
    call(group, 0, done);
  }

  private void call(Group group, int step, Consumer<Action> done) {
    if (step < group.calls.size()) {
      downstreams.get(group.calls.get(step)).call(() -> call(group, step + 1, done));
      return;
    }
    Workload.Lognormal handler = group.handler;
    double sigma = Math.log(handler.p99Millis() / handler.medianMillis()) / 2.326;
    double millis = handler.medianMillis() * Math.exp(sigma * rig.random.nextGaussian());
    rig.after(
        (long)
            (Math.min(millis, handler.capMillis())
                * group.handlerFactor.at(seconds())
                * Nanos.MILLI),
        () -> {
          running.get(group.name)[0]--;
          done.accept(rig.random.nextDouble() < group.failShare ? Action.FAIL : Action.COMPLETE);
        });
  }

  private void sample() {
    int second = (int) seconds();
    long unfinished = rig.shards.stream().mapToLong(shard -> shard.unfinished.size()).sum();
    backlogBySecond[second] = Math.max(backlogBySecond[second], unfinished - delayed);
    running.forEach((group, count) -> meanRunningBySecond.get(group)[second] += count[0] / 10.0);
  }

  private Result judge(Condition condition) {
    IntStream window = IntStream.range(condition.from(), condition.to());
    return switch (condition) {
      case Wait wait -> {
        List<Type> chosen =
            types.values().stream().filter(t -> wait.groups().contains(t.group.name)).toList();
        double millis =
            wait.eachType()
                ? chosen.stream().mapToDouble(t -> waitOf(List.of(t), wait)).max().orElseThrow()
                : waitOf(chosen, wait);
        yield new Result(wait, millis, millis <= wait.maxMillis());
      }
      case DownstreamUse use -> {
        Downstream downstream = downstreams.get(use.downstream());
        double share =
            window
                .mapToDouble(s -> downstream.passedBySecond[s] / downstream.capacity.at(s))
                .average()
                .orElseThrow();
        yield new Result(use, share, share >= use.min());
      }
      case BacklogBound bound -> {
        long most = window.mapToLong(s -> backlogBySecond[s]).max().orElseThrow();
        yield new Result(bound, (double) most, most <= bound.max());
      }
      case SlotShare slots -> {
        double[] bySecond = meanRunningBySecond.get(slots.group());
        double mean = window.mapToDouble(s -> bySecond[s]).average().orElseThrow();
        double share = mean / workload.fleet().workers() / workload.fleet().slots();
        yield new Result(slots, share, share >= slots.min());
      }
    };
  }

  private static double waitOf(List<Type> chosen, Wait wait) {
    double[] millis =
        chosen.stream()
            .flatMap(type -> type.jobs.stream())
            .filter(job -> job.firstDueAt >= wait.from() * Nanos.SECOND)
            .filter(job -> job.firstDueAt < wait.to() * Nanos.SECOND)
            .mapToDouble(job ->
                job.starts == 0
                    ? Double.POSITIVE_INFINITY
                    : (double) (job.firstStartAt - job.firstDueAt) / Nanos.MILLI)
            .sorted()
            .toArray();
    return millis.length == 0 ? 0 : millis[(int) Math.ceil(millis.length * wait.p() / 100) - 1];
  }
}
