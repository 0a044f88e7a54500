package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the dispatcher does not tell apart. Each miss stands beside its nearest case that works. */
class BlindSpotsTest {
  private final Rig rig = new Rig(1, 16 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();

  /** Past its knee, it gets less done in proportion to the calls that it has at once. */
  private final class Database {
    private static final long CALL = 50 * Nanos.MILLI;

    private final int knee;
    private int calls;
    private int answered;

    Database(int knee) {
      this.knee = knee;
    }

    void call(Consumer<Action> done) {
      calls++;
      // Calls that come together slow each other down alike.
      rig.after(Nanos.MILLI, () -> serve(done));
    }

    private void serve(Consumer<Action> done) {
      double load = Math.max(1, (double) calls / knee);
      rig.after(
          (long) (CALL * load * load * rig.random.nextDouble(0.9, 1.1)),
          () -> {
            calls--;
            answered++;
            done.accept(Action.COMPLETE);
          });
    }

    int bestPerSecond() {
      return (int) (knee * Nanos.SECOND / CALL);
    }
  }

  @Test
  void aWorkerThatFailsEveryTypeIsSpared() {
    assertThat(failuresAtOneOfTenWorkers(List.of("a", "b"))).isLessThan(100);
  }

  @Test
  void aWorkerThatFailsOneOfItsTypesIsSparedThatType() {
    assertThat(failuresAtOneOfTenWorkers(List.of("a"))).isLessThan(100);
  }

  @Test
  void aGoodJobBehindAFewFailingOnesStartsWithinASecond() {
    assertThat(goodJobStartsBetween(30, 0)).isTrue();
  }

  @Test
  void aGoodJobBehindManyFailingOnesStartsWithinASecond() {
    assertThat(goodJobStartsBetween(100, 0)).isTrue();
  }

  @Test
  @ExpectedToFail(value = "breaker-holds-good-jobs", withExceptions = AssertionError.class)
  void aGoodJobAmidManyFailingOnesStartsWithinASecond() {
    assertThat(goodJobStartsBetween(100, 100)).isTrue();
  }

  @Test
  void aCollapsingDownstreamGetsMostOfItsBest() {
    assertThat(sharesOfBest(Map.of("a", new Database(10)), true)).allMatch(share -> share > 0.7);
  }

  @Test
  @ExpectedToFail(value = "collapses-share-a-limit", withExceptions = AssertionError.class)
  void twoCollapsingDownstreamsEachGetMostOfTheirBest() {
    assertThat(sharesOfBest(Map.of("a", new Database(10), "b", new Database(40)), true))
        .allMatch(share -> share > 0.7);
  }

  @Test
  void aSevereOverloadIsFoundFromTheFirstJob() {
    assertThat(sharesOfBest(Map.of("a", new Database(20)), false)).allMatch(share -> share > 0.7);
  }

  @Test
  void aMildOverloadIsFoundAfterACalmStart() {
    assertThat(sharesOfBest(Map.of("a", new Database(50)), true)).allMatch(share -> share > 0.7);
  }

  @Test
  @ExpectedToFail(value = "mild-overload-passes-for-normal", withExceptions = AssertionError.class)
  void aMildOverloadIsFoundFromTheFirstJob() {
    assertThat(sharesOfBest(Map.of("a", new Database(50)), false)).allMatch(share -> share > 0.7);
  }

  @Test
  @ExpectedToFail(value = "lone-poller-is-refused", withExceptions = AssertionError.class)
  void aTypeWithOneLongJobStartsItsNextOnThePoolsLastSlot() {
    new FakeWorker(
        rig,
        List.of(),
        2,
        false,
        (job, done) -> FakeWorker.sleeping(rig, job.payloadBytes).run(job, done));
    List.of("a", "b").forEach(type -> shard.enqueue(type, 5, 0));
    rig.runMillis(1_000);
    shard.enqueue("a", 5_000, 0);
    rig.runMillis(1_000);
    FakeJob next = shard.enqueue("a", 5, 0);
    rig.runMillis(1_000);

    assertThat(next.finished).isTrue();
  }

  @Test
  @ExpectedToFail(value = "slow-suspects-clear-slowly", withExceptions = AssertionError.class)
  void harmlessSlowSuspectsTakeNoMoreThanTwiceAsLongOnALoneWorker() {
    List<FakeJob> jobs = IntStream.range(0, 64).mapToObj(_ -> shard.enqueue("a", 10, 0)).toList();
    jobs.forEach(job -> job.sharedLosses = 2);
    rig.runMillis(1_000);
    new FakeWorker(rig, List.of(), 16, false, FakeWorker.sleeping(rig, 3_000));
    rig.runMillis(24_000);

    assertThat(jobs.stream().filter(job -> job.finished).count()).isEqualTo(jobs.size());
  }

  /** Of 10,000 jobs, a fifth of which are of type "a". */
  private int failuresAtOneOfTenWorkers(List<String> failedTypes) {
    for (int i = 0; i < 9; i++) {
      new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 5));
    }
    new FakeWorker(rig, List.of(), 4, false, failing(job -> failedTypes.contains(job.type)));
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      jobs.add(shard.enqueue(rig.random.nextInt(10) < 2 ? "a" : "b", 10, 0));
      rig.runMillis(5);
    }
    return jobs.stream().mapToInt(job -> job.attempts).sum();
  }

  private boolean goodJobStartsBetween(int failingJobs, int laterFailingJobs) {
    new FakeWorker(rig, List.of(), 16, false, failing(job -> job.payloadBytes == 10));
    for (int i = 0; i < failingJobs; i++) {
      shard.enqueue("a", 10, 0);
      rig.runMillis(10);
    }
    FakeJob good = shard.enqueue("a", 20, 0);
    IntStream.range(0, laterFailingJobs).forEach(_ -> shard.enqueue("a", 10, 0));
    rig.runMillis(1_000);
    return good.finished;
  }

  private FakeWorker.Handler failing(Predicate<FakeJob> fails) {
    return (job, done) ->
        rig.after(
            5 * Nanos.MILLI, () -> done.accept(fails.test(job) ? Action.FAIL : Action.COMPLETE));
  }

  private List<Double> sharesOfBest(Map<String, Database> byType, boolean beginsCalmly) {
    new FakeWorker(
        rig,
        List.of(),
        80,
        false,
        (job, done) -> Objects.requireNonNull(byType.get(job.type)).call(done));
    List<String> types = byType.keySet().stream().sorted().toList();
    for (int i = 0; beginsCalmly && i < 3_000; i++) {
      types.forEach(type -> shard.enqueue(type, 10, 0));
      rig.runMillis(20);
    }
    IntStream.range(0, 100_000).forEach(_ -> types.forEach(type -> shard.enqueue(type, 10, 0)));
    rig.runMillis(60_000);
    byType.values().forEach(database -> database.answered = 0);
    rig.runMillis(30_000);
    return byType.values().stream()
        .map(database -> database.answered / 30.0 / database.bestPerSecond())
        .toList();
  }
}
