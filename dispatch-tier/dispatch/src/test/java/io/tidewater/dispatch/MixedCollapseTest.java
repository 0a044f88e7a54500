package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Short and long jobs overload one downstream, so being quick must not get a type off. */
class MixedCollapseTest {
  private static final int BEST_CALLS_AT_ONCE = 20;

  private record Call(double doneAt, Consumer<Action> done) {}

  private final Rig rig = new Rig(1, 16 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final PriorityQueue<Call> calls =
      new PriorityQueue<>(Comparator.comparingDouble(Call::doneAt));
  private double servedMillis;
  private double workMillis;

  @ParameterizedTest(name = "{0} types of each length; the short ones have a backlog: {1}")
  @CsvSource({"1, true", "20, true", "20, false"})
  void theDownstreamIsKeptNearItsBest(int types, boolean shortBacklog) {
    rig.every(Nanos.MILLI, this::serve);
    new FakeWorker(
        rig,
        List.of(),
        256,
        false,
        (job, done) ->
            calls.add(new Call(servedMillis + (job.type.startsWith("short") ? 20 : 100), done)));
    for (int i = 0; i < 200; i++) {
      shard.enqueue("short" + i % types, 10, 0);
      shard.enqueue("long" + i % types, 10, 0);
      rig.runMillis(20);
    }
    for (int i = 0; i < 80_000; i++) {
      if (shortBacklog) {
        shard.enqueue("short" + i % types, 10, 0);
      }
      if (i < 20_000) {
        shard.enqueue("long" + i % types, 10, 0);
      }
    }
    rig.every(4 * Nanos.MILLI, () -> shard.enqueue("short" + rig.random.nextInt(types), 10, 0));
    rig.runMillis(60_000);
    workMillis = 0;
    rig.runMillis(30_000);

    assertThat(workMillis / 30_000 / BEST_CALLS_AT_ONCE).isGreaterThan(0.7);
  }

  @Test
  @ExpectedToFail(value = "stall-limits-healthy-types", withExceptions = AssertionError.class)
  void soItIsWhereOneShortTypeKeepsComing() {
    theDownstreamIsKeptNearItsBest(1, false);
  }

  private void serve() {
    double share = Math.min(1, (double) BEST_CALLS_AT_ONCE / calls.size());
    servedMillis += share * share;
    workMillis += calls.size() * share * share;
    while (!calls.isEmpty() && calls.element().doneAt() <= servedMillis) {
      calls.remove().done().accept(Action.COMPLETE);
    }
  }
}
