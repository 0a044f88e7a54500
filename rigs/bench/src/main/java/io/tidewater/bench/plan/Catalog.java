package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.WorkloadParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A workload's job types, and the draws that make each job. Thread-safe. */
public final class Catalog {
  private final Workload workload;
  private final List<Ranking> rankings;

  /** A group's cumulative Zipf weights, and its types by rank between each two reshuffles. */
  private record Ranking(double[] weightsUpTo, double[] reshuffleSeconds, int[][] typesByRank) {
    int draw(RandomGenerator random, double seconds) {
      double pick = random.nextDouble() * weightsUpTo[weightsUpTo.length - 1];
      int rank = Math.min(weightsUpTo.length - 1, countUpTo(weightsUpTo, pick));
      return typesByRank[countUpTo(reshuffleSeconds, seconds)][rank];
    }

    private static int countUpTo(double[] sorted, double value) {
      return Math.abs(Arrays.binarySearch(sorted, value) + 1);
    }
  }

  public Catalog(Workload workload) {
    this.workload = workload;
    rankings = workload.groups().stream().map(group -> rank(group, workload.seed())).toList();
  }

  private static Ranking rank(Group group, long seed) {
    double[] weightsUpTo = new double[group.types()];
    Arrays.setAll(weightsUpTo, rank -> Math.pow(rank + 1, -group.zipf()));
    Arrays.parallelPrefix(weightsUpTo, Double::sum);
    SplittableRandom random = Draws.RANKS.of(seed, group.firstType());
    List<Integer> types =
        IntStream.range(group.firstType(), group.firstType() + group.types())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    int[][] typesByRank = new int[group.reshuffleSeconds().length + 1][];
    for (int era = 0; era < typesByRank.length; era++) {
      Collections.shuffle(types, random);
      typesByRank[era] = types.stream().mapToInt(Integer::intValue).toArray();
    }
    return new Ranking(weightsUpTo, group.reshuffleSeconds(), typesByRank);
  }

  public Traits traitsOf(Send send) {
    Group group = workload.groups().get(send.group());
    SplittableRandom random = Draws.JOB.of(workload.seed(), send.original());
    double born = send.originalSeconds();
    int type = rankings.get(send.group()).draw(random, born);
    int bytes = (int) Math.round(group.payloadBytes().draw(random));
    int handlerTicks = Ticks.ofSeconds(group.handlerMillis().draw(random) / 1_000);
    boolean poison = random.nextDouble() < group.poison().at(born);
    double due = born;
    if (random.nextDouble() < group.delay().share().at(born)) {
      due = Math.max(born + group.delay().forSeconds().draw(random), group.delay().untilSeconds());
    }
    return new Traits(
        type,
        Math.max(WorkloadParser.PAYLOAD_BYTES_MIN, bytes),
        handlerTicks,
        poison,
        Math.max(due, send.atSeconds()),
        orderKeyOf(send, group.order()));
  }

  /** Each group has keys of its own. */
  private int orderKeyOf(Send send, Workload.Order order) {
    if (order.share() == 0) {
      return Traits.NO_KEY;
    }
    SplittableRandom random = Draws.ORDER_KEY.of(workload.seed(), send.original());
    return random.nextDouble() < order.share()
        ? order.drawRank(random) * workload.groups().size() + send.group()
        : Traits.NO_KEY;
  }
}
