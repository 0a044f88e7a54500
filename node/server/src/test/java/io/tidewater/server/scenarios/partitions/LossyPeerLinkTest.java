package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The link between node 1 and the dispatcher, which is node 2, is bad. All others are sound. */
class LossyPeerLinkTest {
  private static final Set<Integer> ENDS = Set.of(1, 2);
  private static final double LOSS = 0.25;
  private static final long FIRST_RESEND_MILLIS = 200;

  private final World world = new World(1);
  private final Map<List<?>, Long> stalledUntilMillis = new HashMap<>();

  @Test
  void jobsArePromptAgainBesideACutLink() {
    assertPromptAfter(() -> world.network().cut(1, 2));
  }

  @Test
  void andBesideOneThatLosesPackets() {
    assertPromptAfter(() ->
        world
            .network()
            .tap((from, to, message) -> {
              if (from != to && ENDS.containsAll(List.of(from, to))) {
                world.network().setLagMillis(from, to, stallOf(List.of(from, message.traffic())));
              }
              return true;
            }));
  }

  private void assertPromptAfter(Runnable fault) {
    LargeCluster.form(world, 3, 400 << 20);
    var traffic = new Traffic(world, 100, List.of("1", "2", "3"));
    traffic.setRate(60);
    world.runFor(3_000);
    fault.run();
    world.runFor(45_000);
    traffic.waitMillis.clear();
    world.runFor(30_000);

    assertThat(traffic.waitMillis).hasSizeGreaterThan(1_500);
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(1_000);
  }

  /** As in TCP, a lost packet is sent again after twice as long each time, and others wait. */
  private long stallOf(List<?> connection) {
    if (world.nowMillis() < stalledUntilMillis.getOrDefault(connection, 0L)) {
      return 0;
    }
    long millis = 0;
    while (world.chance(LOSS)) {
      millis = 2 * millis + FIRST_RESEND_MILLIS;
    }
    stalledUntilMillis.put(connection, world.nowMillis() + millis);
    return millis;
  }
}
