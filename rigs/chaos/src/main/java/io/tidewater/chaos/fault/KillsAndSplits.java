package io.tidewater.chaos.fault;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Kills nodes in turn, and adds one, which makes the shards split. */
public final class KillsAndSplits {
  private static final long REST_MILLIS = 2_000;

  private KillsAndSplits() {}

  /** Returns how many it has killed. It takes one turn at least. */
  public static int run(Cluster cluster, BooleanSupplier isOver, Consumer<String> progress)
      throws IOException, InterruptedException {
    Thread.sleep(REST_MILLIS);
    Node added = cluster.newMember();
    cluster.start(added);
    progress.accept("added node " + added.id);
    int kills = 0;
    do {
      if (!cluster.awaitReady()) {
        throw new IOException("not every node became ready");
      }
      Thread.sleep(REST_MILLIS);
      Node victim = cluster.members.get(kills++ % cluster.members.size());
      victim.kill();
      progress.accept("killed node " + victim.id);
      Thread.sleep(REST_MILLIS);
      cluster.start(victim);
    } while (!isOver.getAsBoolean());
    return kills;
  }
}
