package io.tidewater.server.scenarios.failover;

import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Other tenants of the nodes' machines. They slow each node by a part that changes every second.
 * They also stop it for a part of every 40 to 120 ms, which a fifth of the time is 35 to 60%.
 */
final class Neighbours {
  /** Slower nodes need fewer jobs to be as busy. */
  private static final double SLOWDOWN = 6;

  private final World world;
  private final List<? extends Host<?>> nodes;
  private final SplittableRandom random;
  private final double[] partsStopped;
  private final int[] secondsLeft;

  Neighbours(World world, List<? extends Host<?>> nodes, long seed) {
    this.world = world;
    this.nodes = nodes;
    random = new SplittableRandom(seed);
    partsStopped = new double[nodes.size()];
    secondsLeft = new int[nodes.size()];
  }

  void planNextSecond() {
    for (int i = 0; i < nodes.size(); i++) {
      if (secondsLeft[i]-- == 0) {
        secondsLeft[i] = random.nextInt(4, 16);
        partsStopped[i] =
            random.nextInt(5) == 0 ? random.nextDouble(0.35, 0.6) : random.nextDouble(0.15);
      }
      Host<?> node = nodes.get(i);
      node.setSlowdown(SLOWDOWN / (1 - random.nextDouble(0.25)));
      for (int at = random.nextInt(20), period; at < 880; at += period) {
        period = random.nextInt(40, 120);
        world.afterMillis(at, () -> stop(node));
        world.afterMillis(at + (long) (period * partsStopped[i]), node::resume);
      }
    }
  }

  private static void stop(Host<?> node) {
    if (node.isUp()) {
      node.pause();
    }
  }
}
