package io.tidewater.simulator.regions;

import io.tidewater.client.SimulatedBackup;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Cut;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.history.Check;
import io.tidewater.world.World;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * A backup that pauses before its calls, so that much changes between one shard and the next.
 *
 * @param beganAtMillis by the world's clock
 * @param readAtMillis the cluster's time at the end of the reading
 */
record SlowBackup(SimulatedBackup file, long beganAtMillis, long readAtMillis) {
  private static final int TRIES_MAX = 5;

  private static final class Pausing implements SimulatedBackup.Cluster {
    private final World world;
    private final Region region;
    private final long pauseMillisMax;
    private long toldMillis;

    Pausing(World world, Region region) {
      this.world = world;
      this.region = region;
      pauseMillisMax = world.chance(0.7) ? 400 : 50;
    }

    @Override
    public <T> T ask(Function<ClientCore, CompletableFuture<T>> call) {
      world.runFor(world.random().nextLong(pauseMillisMax));
      if (world.chance(0.1)) {
        // As when an answer is lost.
        region.call(call).join();
      }
      T answer = region.call(call).join();
      if (answer instanceof Cut cut) {
        world.count(cut.voided() == 0 ? "a cut stood at once" : "a cut was void at first");
      }
      return answer;
    }

    @Override
    public int jobsPerPart() {
      return world.random().nextInt(5, 60);
    }

    @Override
    public Map<String, Schedule> schedules() {
      return Map.of();
    }

    @Override
    public long monotonicMillis() {
      return world.nowMillis();
    }

    @Override
    public long timeMillis() {
      var reply = ask(core -> core.control(id -> new ControlRequest.GetStats(id, false, false)));
      toldMillis = ((ControlReply.Stats) reply).stats().timeMillis();
      return toldMillis;
    }
  }

  /** One that fails as the cluster is unavailable is taken anew. */
  static SlowBackup of(World world, Region region) {
    var cluster = new Pausing(world, region);
    for (int tries = 1; ; tries++) {
      long beganAtMillis = world.nowMillis();
      try {
        var file = SimulatedBackup.of(cluster);
        Check.NO_SAVED_JOB_LOST.require(file.summary().flaws().isEmpty(), file.summary()::toString);
        file.parts().stream().flatMap(List::stream).forEach(view -> count(world, view));
        return new SlowBackup(file, beganAtMillis, cluster.toldMillis);
      } catch (CompletionException e) {
        Failure failure = Failure.of(e);
        Check.EVERY_CALL_ANSWERED.require(
            tries < TRIES_MAX && failure != null && failure.code().equals(Failure.UNAVAILABLE),
            () -> "a backup failed: " + e + region.describe());
        world.count("a backup was taken anew");
      }
    }
  }

  private static void count(World world, JobView view) {
    if (view.state() == JobView.State.AWAITING) {
      world.count("a backup had an open batch");
    } else if (view.facts() != null && view.facts().owed() != null) {
      world.count("a backup had a part's end: " + view.facts().owed());
    }
  }
}
