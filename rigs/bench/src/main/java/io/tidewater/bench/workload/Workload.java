package io.tidewater.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parsed workload file, already scaled. Groups and downstreams are referred to by index. */
public record Workload(
    String about,
    long seed,
    double scale,
    double durationSeconds,
    double drainSeconds,
    int producers,
    Schedule rate,
    double leaseSeconds,
    List<Double> retrySeconds,
    long dispatchBytes,
    long diskBytes,
    List<Downstream> downstreams,
    List<Group> groups,
    List<Pool> pools,
    List<Condition> conditions,
    @Nullable Integer resultBytes) {

  /** With a {@code collapse} it serves its calls side by side; without, in a line. */
  public record Downstream(String name, Schedule capacity, @Nullable Collapse collapse) {}

  /** Throughput falls beyond {@code knee} calls at once. The timeout may be infinite. */
  public record Collapse(Schedule knee, double timeoutSeconds) {}

  /** The group's types are numbered from {@code firstType}. */
  public record Group(
      String name,
      int firstType,
      int types,
      double zipf,
      Schedule share,
      Distribution payloadBytes,
      double compressible,
      Distribution handlerMillis,
      int[] calls,
      Schedule fail,
      Schedule poison,
      Delay delay,
      Repeat repeat,
      double[] reshuffleSeconds,
      Schedule slowBy,
      double beatSeconds,
      Order order,
      @Nullable Tenants tenants,
      @Nullable Priorities priorities) {}

  /** This share of a group's jobs have one of so many order keys. */
  public record Order(double share, int keys, double zipf) {
    public static final Order NONE = new Order(0, 1, 0);

    public int drawRank(RandomGenerator random) {
      return new Zipf(keys, zipf).draw(random);
    }
  }

  /**
   * Tenants are numbered from 1, by rank. {@code flood} is the chance that a job is tenant 0's
   * instead.
   */
  public record Tenants(Zipf others, Schedule flood) {}

  /** The chances of each. */
  public record Priorities(Schedule high, Schedule low) {}

  /** A delayed job is due {@code forSeconds} after it is sent, and not before the given time. */
  public record Delay(Schedule share, Distribution forSeconds, double untilSeconds) {
    public static final Delay NONE = new Delay(Schedule.ZERO, new Distribution.Constant(0), 0);
  }

  public record Repeat(Schedule share, int copies, Distribution afterMillis) {
    public static final Repeat NONE = new Repeat(Schedule.ZERO, 0, new Distribution.Constant(0));
  }

  public record Pool(
      String name,
      int workers,
      int slots,
      int[] groups,
      List<Change> changes,
      Schedule fail,
      Schedule slowBy) {}

  /** One occurrence of a change. {@code backSeconds} is infinite if the workers stay away. */
  public record Change(double atSeconds, Action action, int workers, double backSeconds) {}

  public enum Action {
    ADD,
    STOP,
    CRASH,
    FREEZE
  }

  public double deadlineSeconds() {
    return durationSeconds + drainSeconds;
  }

  public int attemptsMax() {
    return retrySeconds.size() + 1;
  }

  public int typeCount() {
    return groups.getLast().firstType() + groups.getLast().types();
  }

  /** The index of each type's group. */
  public int[] groupOfType() {
    return IntStream.range(0, groups.size())
        .flatMap(group -> IntStream.range(0, groups.get(group).types()).map(_ -> group))
        .toArray();
  }

  /** Jobs a second from all groups, copies aside. It steps whenever the rate or a share does. */
  public Schedule offered() {
    return weighted(_ -> 1);
  }

  /** Sends a second, copies included. */
  public double peakSendsPerSecond() {
    return peak(weighted(group -> 1 + peak(group.repeat().share()) * group.repeat().copies()));
  }

  public double peakBytesPerSecond() {
    return peak(weighted(group -> group.payloadBytes().roughMean()));
  }

  private Schedule weighted(ToDoubleFunction<Group> weight) {
    double[] times =
        DoubleStream.concat(
                Arrays.stream(rate.times()),
                groups.stream().flatMapToDouble(group -> Arrays.stream(group.share().times())))
            .filter(time -> time < durationSeconds)
            .distinct()
            .sorted()
            .toArray();
    double[] values = new double[times.length];
    for (int step = 0; step < times.length; step++) {
      for (Group group : groups) {
        values[step] +=
            rate.at(times[step]) * group.share().at(times[step]) * weight.applyAsDouble(group);
      }
    }
    return new Schedule(times, values);
  }

  private static double peak(Schedule schedule) {
    return Arrays.stream(schedule.values()).max().orElseThrow();
  }
}
