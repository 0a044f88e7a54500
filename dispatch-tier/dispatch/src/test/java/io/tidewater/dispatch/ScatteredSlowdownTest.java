package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 300 types on 120 slots call a slow downstream that does not answer in line. */
class ScatteredSlowdownTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void healthyTypesKeepUpOnceTheSlowOnesHaveBeenTried(long seed) {
    var rig = new Rig(seed, 64 << 20, 1, 1);
    FakeShard shard = rig.shards.getFirst();
    FakeWorker.Handler handler =
        (job, done) -> {
          long medianMillis =
              job.type.startsWith("slow") && rig.now > 20 * Nanos.SECOND ? 3_000 : 10;
          double nanos = medianMillis * Nanos.MILLI * StrictMath.exp(rig.random.nextGaussian());
          rig.after((long) nanos, () -> done.accept(Action.COMPLETE));
        };
    for (int i = 0; i < 30; i++) {
      new FakeWorker(rig, List.of(), 4, false, handler);
    }
    List<FakeJob> healthy = new ArrayList<>();
    rig.every(
        2 * Nanos.MILLI,
        () -> {
          if (rig.random.nextInt(10) < 3) {
            shard.enqueue("slow" + rig.random.nextInt(300), 10, 0);
          } else {
            healthy.add(
                shard.enqueue("t" + (int) StrictMath.pow(500, rig.random.nextDouble()), 10, 0));
          }
        });
    rig.runMillis(70_000);
    healthy.clear();
    rig.runMillis(30_000);

    long late =
        healthy.stream()
            .filter(job ->
                (job.starts > 0 ? job.firstStartAt : rig.now) - job.firstDueAt > Nanos.SECOND)
            .count();
    assertThat(late).as("of %d jobs", healthy.size()).isLessThan(healthy.size() / 1_000);
  }
}
