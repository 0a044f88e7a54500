package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overload is not blamed on a broken worker, however few or uneven the workers are. */
class CollapseTest {
  private static final int BEST_CALLS_AT_ONCE = 20;
  private static final int CALL_MILLIS = 50;

  private record Call(double doneAt, long deadline, Consumer<Action> done) {}

  private final Rig rig = new Rig(1, 16 << 20, 1, 3);
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private double servedMillis;
  private int useful;

  @ParameterizedTest
  @CsvSource({"256, 0, 0", "256, 1, 1", "128, 1, 128", "120, 8, 16", "32, 7, 32", "1, 255, 1"})
  void aCollapsingDownstreamIsKeptNearItsBest(int firstSlots, int others, int otherSlots) {
    check(firstSlots, others, otherSlots, 1_000);
  }

  @Test
  void soIsOneThatANewBurstBringsDown() {
    check(32, 7, 32, 0);
  }

  private void check(int firstSlots, int others, int otherSlots, long backlogAgeMillis) {
    rig.shards.forEach(shard -> shard.retryNanos = Nanos.SECOND);
    for (int i = 0; i < 30_000; i++) {
      rig.shards.get(i % 3).enqueue("t", 10, 0);
    }
    rig.runMillis(backlogAgeMillis);
    rig.every(Nanos.MILLI, this::serve);
    for (int i = 0; i <= others; i++) {
      new FakeWorker(
          rig, List.of(), i == 0 ? firstSlots : otherSlots, false, (_, done) -> call(done));
    }
    rig.runMillis(30_000);
    useful = 0;
    rig.runMillis(30_000);

    assertThat(useful).isGreaterThan(BEST_CALLS_AT_ONCE * 30_000 / CALL_MILLIS * 80 / 100);
  }

  private void call(Consumer<Action> done) {
    calls.add(new Call(servedMillis + CALL_MILLIS, rig.now + 2 * Nanos.SECOND, done));
  }

  private void serve() {
    double share = Math.min(1, (double) BEST_CALLS_AT_ONCE / calls.size());
    servedMillis += share * share;
    while (!calls.isEmpty()
        && (calls.getFirst().doneAt() <= servedMillis || calls.getFirst().deadline() < rig.now)) {
      Call call = calls.remove();
      boolean answered = call.doneAt() <= servedMillis;
      useful += answered ? 1 : 0;
      call.done().accept(answered ? Action.COMPLETE : Action.FAIL);
    }
  }
}
