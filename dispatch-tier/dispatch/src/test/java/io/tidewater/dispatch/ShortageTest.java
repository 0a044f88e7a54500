package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.message.DispatchMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs find idle workers at any dispatcher, at a cost that does not grow with the width. */
class ShortageTest {
  @ParameterizedTest(name = "{0} dispatchers")
  @ValueSource(ints = {3, 24, 96})
  void aShortageThatAllShareCostsEachOneMessageARound(int width) {
    var rig = new Rig(1, 16_000_000, width, width);
    for (int i = 0; i < 8 * width; i++) {
      new FakeWorker(rig, List.of(), 1, false, FakeWorker.sleeping(rig, 20));
    }
    rig.shards.forEach(shard -> enqueue(shard, "a", 2_000));
    rig.runMillis(1_000);
    Map<Integer, Integer> sent = new HashMap<>();
    rig.onPeerMessage =
        (from, message) ->
            sent.merge(from, message instanceof DispatchMessage.Shortage ? 1 : 0, Integer::sum);
    rig.runMillis(1_000);

    assertThat(sent).hasSize(width);
    assertThat(sent.values().stream().mapToInt(count -> count).average().orElseThrow())
        .isLessThan(22);
    assertThat(Collections.max(sent.values()))
        .as("one that has caught up for a moment passes a shortage to two others")
        .isLessThanOrEqualTo(60);
  }

  @ParameterizedTest(name = "{0} dispatchers, polling: {1}")
  @CsvSource({"24, false", "24, true", "96, false", "96, true"})
  void aTypesOnlyWorkerIsFoundThoughEveryDispatcherIsShortOfOthers(int width, boolean polls) {
    var rig = new Rig(2, 16_000_000, width, width);
    for (int i = 0; i < 4 * width; i++) {
      new FakeWorker(rig, List.of("common"), 1, false, FakeWorker.sleeping(rig, 100));
    }
    new FakeWorker(rig, List.of("rare", "other"), 1, polls, FakeWorker.sleeping(rig, 1));
    rig.shards.forEach(shard -> enqueue(shard, "common", 400));
    rig.runMillis(500);

    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      jobs.add(rig.shards.get(rig.random.nextInt(width)).enqueue("rare", 100, 0));
      rig.runMillis(500);
    }
    assertThat(jobs).allSatisfy(job -> assertStartedWithin(job, 300));
  }

  @ParameterizedTest(name = "{0} dispatchers, polling: {1}")
  @CsvSource({"24, false", "24, true", "96, false", "96, true"})
  void aJobBehindLongOnesGetsTheLastIdleWorkerOfAnOverlappingPool(int width, boolean polls) {
    var rig = new Rig(3, 16_000_000, width, width);
    for (int i = 0; i < 3; i++) {
      new FakeWorker(rig, List.of("a"), 1, false, FakeWorker.sleeping(rig, 60_000));
    }
    enqueue(rig.shards.getFirst(), "a", 3);
    rig.runMillis(2_000);
    new FakeWorker(rig, List.of("a", "b"), 1, polls, FakeWorker.sleeping(rig, 1));
    rig.runMillis(2_000);

    FakeJob job = rig.shards.getFirst().enqueue("a", 100, 0);
    rig.runMillis(500);
    assertStartedWithin(job, 300);
  }

  private static void assertStartedWithin(FakeJob job, long millis) {
    assertThat(job.firstStartAt).isBetween(job.firstDueAt, job.firstDueAt + millis * Nanos.MILLI);
  }

  private static void enqueue(FakeShard shard, String type, int count) {
    for (int i = 0; i < count; i++) {
      shard.enqueue(type, 100, 0);
    }
  }
}
