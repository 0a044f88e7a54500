package io.tidewater.control;

import static io.tidewater.control.CopyingCluster.MINUTE;
import static io.tidewater.control.CopyingCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Through random outages, returns, growth and removal the planner comes to rest, crowds no zone,
 * leaves the load even, and copies at most 1.5 times the least that would do.
 */
class LeastCopyingTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 31);

  static Stream<Arguments> clusters() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .mapToObj(seed ->
            Arguments.of(
                seed,
                switch (seed % 30) {
                  case 0 -> seed % 60 == 0 ? 1_000 : 300;
                  case 1, 2, 3 -> new Random(seed * 7919L).nextInt(33, 150);
                  default -> seed % 30 - 1;
                }));
  }

  @ParameterizedTest(name = "seed {0}, {1} nodes")
  @MethodSource("clusters")
  void everyChangeCostsLittleMoreThanItMust(int seed, int nodes) {
    Story story = new Story(seed, nodes);
    for (int event = 0; event < (nodes < 200 ? 8 : 4); event++) {
      story.next();
    }
    assertThat(story.copiedInAll).isLessThanOrEqualTo(1.5 * story.leastInAll);
  }

  private static final class Story {
    private final Random random;
    private final int zones;
    private final CopyingCluster cluster;
    private final double bytesPerNode;
    double copiedInAll;
    double leastInAll;
    private int lastNode;

    Story(int seed, int nodes) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      zones = List.of(1, 2, 3, 3, 3, 4).get(random.nextInt(6));
      cluster = new CopyingCluster(nodes, id -> "zone" + id % zones);
      lastNode = nodes;
      cluster.tickMillis = nodes < 200 ? 2 * SECOND : 10 * SECOND;
      // Busy enough to have had its shards split, or not.
      cluster.intake = random.nextBoolean() ? 2_500.0 * nodes : 0;
      cluster.settle();
      cluster.intake = 0;
      bytesPerNode = random.nextDouble(0.1, 0.35) * CopyingCluster.QUOTA_BYTES;
      cluster.onChange = this::checkZones;
    }

    void next() {
      double fullest = members().stream().mapToDouble(this::shareOn).max().orElseThrow();
      cluster.backlogBytes = bytesPerNode / fullest;
      cluster.settle();
      int batch = random.nextInt(1, Math.max(2, members().size() / 4));
      switch (random.nextInt(8)) {
        case 0 -> change("a restart", List.of(), List.of(), () -> outage(spare(1), 25 * SECOND));
        case 1 -> cutOffAZone();
        case 2 -> {
          List<Integer> joiners = joiners(batch);
          change("growth", List.of(), joiners, () -> joiners.forEach(cluster::start));
        }
        case 3 -> {
          List<Integer> leavers = spare(batch);
          change("removal", leavers, List.of(), () -> cluster.setDuty(leavers, Duty.REMOVING));
        }
        case 4 -> {
          List<Integer> leavers = spare(batch);
          List<Integer> joiners = joiners(batch);
          change(
              "replacement",
              leavers,
              joiners,
              () -> {
                joiners.forEach(cluster::start);
                cluster.setDuty(leavers, Duty.REMOVING);
              });
        }
        case 5 -> {
          List<Integer> dead = spare(1);
          change("death", dead, List.of(), () -> dead.forEach(cluster::stop));
          change("burial", List.of(), List.of(), () -> cluster.setDuty(dead, Duty.REMOVING));
        }
        case 6 -> {
          List<Integer> joiners = joiners(members().size() < 20 ? 3 * members().size() : batch);
          change("leap", List.of(), joiners, () -> joiners.forEach(cluster::start));
        }
        default -> {
          List<Integer> late = spare(1);
          late.forEach(cluster::stop);
          cluster.run(random.nextLong(30 * SECOND, 3 * MINUTE));
          late.forEach(cluster::start);
          cluster.run(1);
          change("late return", List.of(), late, () -> {});
        }
      }
    }

    /** With fewer zones or nodes, no grace is promised. Nodes may join meanwhile. */
    private void cutOffAZone() {
      List<Integer> zone = inZoneOf(members().get(random.nextInt(members().size())));
      if (zones >= 3 && zone.stream().filter(node -> shareOn(node) > 0).count() >= 3) {
        List<Integer> joiners = joiners(random.nextInt(3));
        change(
            "zone",
            List.of(),
            joiners,
            () -> {
              zone.forEach(cluster::stop);
              cluster.run(20 * SECOND);
              joiners.forEach(cluster::start);
              outage(zone, random.nextLong(10 * SECOND, 5 * MINUTE));
            });
      }
    }

    private void outage(List<Integer> nodes, long millis) {
      nodes.forEach(cluster::stop);
      cluster.run(millis);
      for (int node : nodes) {
        cluster.start(node);
        cluster.run(random.nextLong(4 * SECOND / nodes.size()));
      }
    }

    /**
     * No plan can copy less than the nodes gain, nor less than the arrivals gain and what leavers
     * hold that zones keep from them. None need copy more than the leavers hold and the arrivals
     * lack of an even share. Splits are counted as needed only where a disk may be short of room.
     */
    private void change(String what, List<Integer> leavers, List<Integer> arrivals, Runnable act) {
      Map<Integer, Double> before = new TreeMap<>();
      double owed = 0;
      double toArrivalsOrBarred = 0;
      for (Shard shard : cluster.map.shards()) {
        double bytes = Placement.shareOf(shard) * cluster.backlogBytes;
        for (int node : Placement.without(shard.replicas(), Placement.arrivingAt(shard))) {
          before.merge(node, bytes, Double::sum);
          if (leavers.contains(node)) {
            owed += bytes;
            toArrivalsOrBarred += mayTake(arrivals, shard, leavers) ? 0 : bytes;
          }
        }
      }
      double widestBytes = widestBytes();
      cluster.resetCounts();
      act.run();
      cluster.settle();

      double gained = 0;
      boolean shortOfRoom = false;
      for (int node : members()) {
        double had = before.getOrDefault(node, 0.0);
        double gain = Math.max(0, cluster.machine(node).bytes() - had);
        gained += gain;
        toArrivalsOrBarred += arrivals.contains(node) ? gain : 0;
        owed += arrivals.contains(node) ? Math.max(0, evenBytesFor(node) - had) : 0;
        shortOfRoom |= evenBytesFor(node) + widestBytes > 0.4 * CopyingCluster.QUOTA_BYTES;
      }
      double least =
          Math.min(Math.max(gained, toArrivalsOrBarred), owed)
              + (shortOfRoom ? cluster.splitBytes : 0);
      copiedInAll += cluster.copiedBytes;
      leastInAll += least;
      // Zones may let a replica go only to a node that must then pass another on.
      double slack = least == 0 ? 0 : widestBytes;
      assertThat(cluster.copiedBytes).as(what).isLessThanOrEqualTo(1.5 * least + slack);
      checkRest(what);
    }

    private boolean mayTake(List<Integer> arrivals, Shard shard, List<Integer> leavers) {
      List<Integer> staying =
          shard.replicas().stream().filter(node -> !leavers.contains(node)).toList();
      return arrivals.stream()
          .map(node -> Stream.concat(staying.stream(), Stream.of(node)).toList())
          .anyMatch(voters -> mostInOneZone(voters) <= Math.ceilDiv(3, zones));
    }

    private double widestBytes() {
      return cluster.backlogBytes
          * cluster.map.shards().stream().mapToDouble(Placement::shareOf).max().orElseThrow();
    }

    private void checkRest(String what) {
      double widestBytes = widestBytes();
      for (int node : members()) {
        assertThat(cluster.machine(node).bytes())
            .as("node %d after %s", node, what)
            .isLessThan(1.15 * evenBytesFor(node) + widestBytes);
      }
      assertThat(cluster.map.shards())
          .as("after %s", what)
          .allSatisfy(shard -> {
            assertThat(shard.replicas()).hasSize(3).allMatch(node -> cluster.machine(node).up);
            assertThat(mostInOneZone(shard.replicas())).isEqualTo(Math.ceilDiv(3, zones));
          });
    }

    private void checkZones(ClusterMap map) {
      for (Shard group : map.groups()) {
        assertThat(group.id() == 0 || mostInOneZone(group.target()) <= Math.ceilDiv(3, zones))
            .as("%s spreads over the zones", group)
            .isTrue();
      }
    }

    private long mostInOneZone(List<Integer> nodes) {
      return Collections.max(
          nodes.stream()
              .collect(Collectors.groupingBy(cluster::zoneOf, Collectors.counting()))
              .values());
    }

    /** Zones come before balance, so it is the mean of the node's own. */
    private double evenBytesFor(int node) {
      return inZoneOf(node).stream()
          .mapToDouble(each -> cluster.machine(each).bytes())
          .average()
          .orElseThrow();
    }

    private double shareOn(int node) {
      return cluster.map.shards().stream()
          .filter(shard -> shard.replicas().contains(node))
          .mapToDouble(Placement::shareOf)
          .sum();
    }

    private List<Integer> members() {
      return cluster.map.members().stream()
          .filter(ClusterMap.Member::takesWork)
          .map(ClusterMap.Member::id)
          .toList();
    }

    private List<Integer> inZoneOf(int node) {
      return members().stream().filter(each -> (each - node) % zones == 0).toList();
    }

    private List<Integer> joiners(int count) {
      lastNode += count;
      return IntStream.rangeClosed(lastNode - count + 1, lastNode).boxed().toList();
    }

    /** Up to so many nodes whose zones can do without them. */
    private List<Integer> spare(int count) {
      List<Integer> nodes = new ArrayList<>(members());
      Collections.shuffle(nodes, random);
      List<Integer> chosen = new ArrayList<>();
      for (int node : nodes) {
        if (chosen.size() < count && canSpare(inZoneOf(node), chosen)) {
          chosen.add(node);
        }
      }
      return chosen;
    }

    private boolean canSpare(List<Integer> zone, Collection<Integer> gone) {
      long left = zone.stream().filter(node -> !gone.contains(node)).count() - 1;
      return left >= Math.ceilDiv(3, zones) && 3 * left >= 2L * zone.size();
    }
  }
}
