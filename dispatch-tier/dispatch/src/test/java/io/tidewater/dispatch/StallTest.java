package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Outcome.Action;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The dispatcher stands still while types wait for a database that is slow, but cannot collapse.
 */
class StallTest {
  private long databaseFreeAt;
  private long wakesAt;
  private long databaseGap = Nanos.MILLI / 5;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void theLeasesThatEndMeanwhileAreNoTimeoutsOfTheDatabase(long seed) {
    var rig = new Rig(seed, 32 << 20, 1, 1);
    new FakeWorker(
        rig,
        List.of(),
        400,
        false,
        (_, done) -> {
          databaseFreeAt = Math.max(databaseFreeAt, rig.now) + databaseGap;
          rig.after(databaseFreeAt - rig.now, () -> end(rig, done));
        });
    rig.every(
        Nanos.MILLI, () -> rig.shards.getFirst().enqueue("t" + rig.random.nextInt(100), 100, 0));
    rig.runMillis(3_000);
    databaseGap = 4 * Nanos.MILLI;
    rig.runMillis(15_000 + 3_000 * seed);

    rig.node(1).pauseMillis(10_000);
    wakesAt = rig.now + 10 * Nanos.SECOND;
    rig.runMillis(10_000);

    for (int tenths = 0; tenths < 200; tenths++) {
      rig.runMillis(100);
      assertThat(rig.node(1).dispatcher.typeStats())
          .extracting(NodeStats.DispatchType::cause)
          .doesNotContain(Cause.BACKED_OFF);
    }
  }

  /** A job whose lease could not be renewed is given up, soon after the dispatcher is back. */
  private void end(Rig rig, Consumer<Action> done) {
    if (rig.now < wakesAt) {
      rig.after(
          wakesAt - rig.now + rig.random.nextLong(Nanos.SECOND), () -> done.accept(Action.FAIL));
    } else {
      done.accept(Action.COMPLETE);
    }
  }
}
