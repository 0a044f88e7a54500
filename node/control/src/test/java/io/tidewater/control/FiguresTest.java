package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void fortyThousandTypesAreAllListed() {
    Figures part = withOneJobEach(40_000, "chat.job.type.number.");

    assertThat(Figures.sum(List.of(part, part)).logTypes())
        .hasSize(40_000)
        .allMatch(type -> type.unfinished() == 2);
  }

  @Test
  void ofTooManyTypesTheLargestAreListedAndTheRestSummed() {
    var large = new Figures(List.of(), List.of(row("zebra", 9)), List.of(), null);

    List<LogType> sum =
        Figures.sum(List.of(withOneJobEach(100_000, "x".repeat(100)), large)).logTypes();

    assertThat(sum).hasSizeLessThan(40_000).contains(row("zebra", 9));
    assertThat(sum.getFirst().name()).isEqualTo(TypeName.OTHERS);
    assertThat(sum.stream().mapToLong(LogType::unfinished).sum()).isEqualTo(100_009);
  }

  @Test
  void everyTypeThatIsListedHasAllItsJobsThoughEachBranchLeftSomeOut() {
    var random = new SplittableRandom(1);
    Map<TypeName, Long> jobs = new HashMap<>();
    List<Figures> branches = new ArrayList<>();
    for (int branch = 0; branch < 3; branch++) {
      List<LogType> rows = new ArrayList<>(List.of(row("zebra", 100)));
      random
          .ints(70_000, 0, 150_000)
          .forEach(i -> rows.add(row("x".repeat(100) + i, random.nextInt(1, 9))));
      rows.forEach(row -> jobs.merge(row.name(), row.unfinished(), Long::sum));
      branches.add(Figures.sum(List.of(Figures.of(new TypeList(rows, null)))));
    }

    List<LogType> sum = Figures.sum(branches).logTypes();

    assertThat(sum).hasSizeGreaterThan(25_000).contains(row("zebra", 300));
    assertThat(
            sum.stream()
                .skip(1)
                .filter(row -> row.unfinished() != jobs.getOrDefault(row.name(), 0L))
                .count())
        .isZero();
    assertThat(sum.stream().mapToLong(LogType::unfinished).sum())
        .isEqualTo(jobs.values().stream().mapToLong(count -> count).sum());
  }

  @Test
  void aShardThatTwoNodesClaimToLeadIsNotCountedAsWhole() {
    Topology topology = new Topology(TestCluster.founded(1, 3).map());
    int shard = topology.shards().iterator().next().id();
    Figures successor = leading(2, shard);
    assertThat(successor.toReply(1, topology, List.of()).stats().shardsMissing())
        .doesNotContain(shard);
    Figures both = Figures.sum(List.of(leading(1, shard), successor));
    assertThat(both.toReply(1, topology, List.of()).stats().shardsMissing()).contains(shard);
  }

  private static Figures leading(int node, int shard) {
    var replicas = List.of(new NodeStats.Replica(shard, true, node, node, 5, 0, ""));
    return Figures.of(
        new NodeStats(
            node,
            true,
            0,
            0,
            0,
            0,
            NodeStats.Space.NONE,
            0,
            0,
            0,
            null,
            replicas,
            List.of(row("t", 5)),
            List.of()));
  }

  private static Figures withOneJobEach(int types, String prefix) {
    return new Figures(
        List.of(),
        IntStream.range(0, types).mapToObj(i -> row(prefix + i, 1)).toList(),
        List.of(),
        null);
  }

  private static LogType row(String type, long jobs) {
    return new LogType(new TypeName("default", type), jobs, 0, 0, 0, 0, 0, 0, 0, 0);
  }
}
