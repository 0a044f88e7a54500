package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.DispatchMessage.Findings;
import io.tidewater.protocol.message.DispatchMessage.PoolLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Healthy types fall behind while 600 others stand in line at a slow database. One healthy job in
 * fifty fails, and neighbours keep stopping the dispatcher.
 */
class LateHealthyTypeTest {
  private static final List<String> HEALTHY =
      IntStream.range(0, 3).mapToObj(i -> "healthy" + i).toList();

  private final List<FakeJob> healthyJobs = new ArrayList<>();
  private Rig rig = new Rig(1, 32 << 20, 1, 1);
  private long databaseGap = Nanos.MILLI / 5;
  private long databaseFreeAt;

  @ParameterizedTest(name = "seed {0}, jobs of {1} ms")
  @CsvSource({"1, 40", "2, 40", "3, 10", "4, 100"})
  void theyCatchUpAndStayPrompt(long seed, long runMillis) {
    rig = new Rig(seed, 32 << 20, 1, 1);
    beginBrownout(runMillis);
    stopNowAndThen(rig.node(1));
    keepTrying();
    setPaused(true);
    rig.runMillis(30_000);
    setPaused(false);
    rig.runMillis(15_000);

    assertThat(longestWaitMillisIn(10_000)).isLessThan(1_000);
  }

  @Test
  void onlyTheirPullsAreMarkedHealthyThoughTheSlowTypesHaveRecovered() {
    beginBrownout(10);
    setPaused(true);
    rig.runMillis(20_000);
    databaseGap = Nanos.MILLI;
    rig.runMillis(5_000);
    Map<Boolean, List<Boolean>> marks = recordMarks();
    setPaused(false);
    rig.runMillis(2_000);

    assertThat(marks.get(true)).containsOnly(true);
    assertThat(marks.get(false)).containsOnly(false);
  }

  @Test
  void aBacklogThatNoSlowTypeStandsBesideIsAPlainDrain() {
    begin(10);
    setPaused(true);
    rig.runMillis(20_000);
    Map<Boolean, List<Boolean>> marks = recordMarks();
    setPaused(false);
    rig.runMillis(10_000);

    assertThat(marks.get(true)).containsOnly(false);
  }

  /** By whether their types are healthy. */
  private Map<Boolean, List<Boolean>> recordMarks() {
    Map<Boolean, List<Boolean>> marks = new HashMap<>();
    rig.shards.getFirst().onPull =
        pull ->
            marks
                .computeIfAbsent(HEALTHY.contains(pull.name().type()), _ -> new ArrayList<>())
                .add(pull.healthy() != null);
    return marks;
  }

  private void beginBrownout(long runMillis) {
    begin(runMillis);
    databaseGap = 8 * Nanos.MILLI;
    rig.runMillis(10_000);
  }

  private void begin(long runMillis) {
    for (int worker = 0; worker < 30; worker++) {
      new FakeWorker(rig, List.of(), 20, false, (job, done) -> run(job, runMillis, done));
    }
    rig.every(2 * Nanos.MILLI, () -> enqueue("slow" + rig.random.nextInt(600)));
    rig.every(
        Nanos.MILLI,
        () -> healthyJobs.add(enqueue(HEALTHY.get(rig.random.nextInt(HEALTHY.size())))));
    rig.runMillis(5_000);
  }

  private FakeJob enqueue(String type) {
    return rig.shards.getFirst().enqueue(type, 100, 0);
  }

  private void run(FakeJob job, long runMillis, Consumer<Action> done) {
    if (HEALTHY.contains(job.type)) {
      long took = (long) (runMillis * Nanos.MILLI * Math.exp(rig.random.nextGaussian() - 0.5));
      boolean fails = rig.random.nextInt(50) == 0;
      rig.after(took, () -> done.accept(fails ? Action.FAIL : Action.COMPLETE));
    } else {
      databaseFreeAt = Math.max(databaseFreeAt, rig.now) + databaseGap;
      rig.after(databaseFreeAt - rig.now + 5 * Nanos.MILLI, () -> done.accept(Action.COMPLETE));
    }
  }

  /** Among dozens of dispatchers one is nearly always trying a limit, which the others follow. */
  private void keepTrying() {
    int pool = new Pool.Key(List.of(), false).hashCode();
    var tried =
        new Findings(Rig.QUEUE, false, Map.of(), List.of(new PoolLimit(pool, 0, 0.86, false)));
    rig.every(50 * Nanos.MILLI, () -> rig.node(1).handle(each -> each.receive(0, tried)));
  }

  private void stopNowAndThen(Rig.Node node) {
    long millis = rig.random.nextLong(20, 120);
    node.pauseMillis(millis);
    rig.after(2 * millis * Nanos.MILLI, () -> stopNowAndThen(node));
  }

  private void setPaused(boolean paused) {
    HEALTHY.forEach(type -> rig.setPolicy(type, paused ? Policies.paused(true) : Policy.EMPTY));
  }

  /** Of the jobs that start in that time, or still wait at its end. */
  private long longestWaitMillisIn(long millis) {
    healthyJobs.removeIf(job -> job.starts > 0);
    rig.runMillis(millis);
    return healthyJobs.stream()
            .mapToLong(job -> (job.starts > 0 ? job.firstStartAt : rig.now) - job.firstDueAt)
            .max()
            .orElseThrow()
        / Nanos.MILLI;
  }
}
