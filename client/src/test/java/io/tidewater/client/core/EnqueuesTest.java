package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

@NullUnmarked
final class EnqueuesTest {
  private static final EnqueueResult FULL =
      EnqueueResult.failed(EnqueueResult.Status.QUOTA_EXHAUSTED, "full");

  private final FakeCluster cluster = new FakeCluster();
  private final Map<String, String> results = new LinkedHashMap<>();

  @Test
  void aLoneJobGoesAtOnceAndABurstSharesBoundedFrames() {
    warmUp();
    enqueue("lone", 10);
    answer(cluster.expect(Enqueue.class, 1), EnqueueResult.SAVED);
    IntStream.range(0, 300).forEach(i -> enqueue("burst-" + i, 10_000));
    cluster.run(1);
    assertThat(cluster.take(Enqueue.class))
        .extracting(arrival -> arrival.message().jobs().size())
        .hasSize(3)
        .allMatch(jobs -> jobs * 10_000 <= Batcher.BATCH_BYTES);
    assertThat(results).containsEntry("lone", "saved");
  }

  @Test
  void fullNodesAreDialledRarelyAndServeOnceTheyHaveRoom() {
    cluster.full = true;
    enqueue("first", 10);
    cluster.run(3_000);
    int before = cluster.dials;
    cluster.run(8_000);
    assertThat(cluster.dials - before).isLessThanOrEqualTo(4 * 3);
    cluster.full = false;
    enqueue("second", 10);
    cluster.run(4_100);
    assertThat(cluster.take(Enqueue.class)).isNotEmpty();
  }

  @Test
  void aSlowLeaderGetsNoRepeatsAndNoMoreThanItsWindow() {
    warmUp();
    IntStream.range(0, 50).forEach(i -> enqueue("job-" + i, 1 << 20));
    cluster.run(5_000);
    List<Arrival<Enqueue>> sent = cluster.take(Enqueue.class);
    assertThat(sent)
        .hasSize(8)
        .extracting(arrival -> arrival.message().serials()[0])
        .doesNotHaveDuplicates();
    assertThat(sent).allMatch(arrival -> arrival.node() == 1);
  }

  @Test
  void aPausedLeaderIsLeftOnlyForANewOneWhichSeesTheSameSerial() {
    warmUp();
    enqueue("a", 10);
    Enqueue first = cluster.expect(Enqueue.class, 1).message();
    cluster.paused.add(1);
    cluster.run(400);
    assertThat(cluster.take(Enqueue.class)).isEmpty();
    cluster.leaders.put(1, 2);
    Arrival<Enqueue> again = cluster.expect(Enqueue.class, 60);
    assertThat(again.node()).isEqualTo(2);
    assertThat(again.message().sender()).isEqualTo(first.sender());
    assertThat(again.message().serials()).isEqualTo(first.serials());
    answer(again, EnqueueResult.SAVED);
    assertThat(results).containsEntry("a", "saved");
  }

  @Test
  void aKilledLeadersJobsReachTheNextInOrder() {
    warmUp();
    enqueue("a", 10);
    cluster.expect(Enqueue.class, 1);
    cluster.dead.add(1);
    cluster.run(100);
    enqueue("b", 10);
    cluster.leaders.put(1, 3);
    Arrival<Enqueue> again = cluster.expect(Enqueue.class, 60);
    assertThat(again.node()).isEqualTo(3);
    assertThat(again.message().jobs()).extracting(NewJob::id).containsExactly("a", "b");
  }

  @Test
  void theFloorStaysAtTheOldestUnansweredJob() {
    warmUp();
    enqueue("a", 10);
    Arrival<Enqueue> a = cluster.expect(Enqueue.class, 1);
    enqueue("b", 10);
    answer(cluster.expect(Enqueue.class, 1), EnqueueResult.SAVED);
    enqueue("c", 10);
    Enqueue c = cluster.expect(Enqueue.class, 1).message();
    assertThat(c.floor()).isEqualTo(a.message().serials()[0]);
    answer(a, EnqueueResult.SAVED);
    enqueue("d", 10);
    assertThat(cluster.expect(Enqueue.class, 1).message().floor()).isEqualTo(c.serials()[0]);
  }

  @Test
  void aRedirectAndAnUnknownResultAreTriedAgain() {
    warmUp();
    enqueue("a", 10);
    Arrival<Enqueue> first = cluster.expect(Enqueue.class, 1);
    cluster.leaders.put(1, 2);
    first.answer(new Refusal.Redirect(first.message().requestId(), 2, 1));
    Arrival<Enqueue> second = cluster.expect(Enqueue.class, 3);
    assertThat(second.node()).isEqualTo(2);
    answer(second, EnqueueResult.failed(EnqueueResult.Status.UNKNOWN, ""));
    answer(cluster.expect(Enqueue.class, 100), EnqueueResult.duplicateOf("q", "t"));
    assertThat(results).containsEntry("a", "duplicate");
  }

  @Test
  void jobsFollowASplit() {
    warmUp();
    IntStream.range(0, 20).forEach(i -> enqueue("job-" + i, 10));
    Arrival<Enqueue> whole = cluster.expect(Enqueue.class, 1);
    cluster.publish(2, Map.of());
    whole.answer(new Refusal.Redirect(whole.message().requestId(), 1, 2));
    cluster.run(100);
    List<Arrival<Enqueue>> parts = cluster.take(Enqueue.class);
    assertThat(parts).hasSize(2).flatExtracting(part -> part.message().jobs()).hasSize(20);
    parts.forEach(
        part -> assertThat(part.message().jobs()).allMatch(job -> shardOf(job) == part.node()));
  }

  @Test
  void jobsWithOneIdKeepTheirOrderWhenASplitTurnsTheFirstAway() {
    warmUp();
    enqueue("doc", 1, (id, result) -> {});
    Arrival<Enqueue> first = cluster.expect(Enqueue.class, 1);
    enqueue("doc", 2, (id, result) -> {});
    enqueue("doc", 3, (id, result) -> {});
    cluster.run(50);
    assertThat(cluster.take(Enqueue.class))
        .as("what the shard could take before the first")
        .isEmpty();
    cluster.publish(2, Map.of());
    first.answer(new Refusal.Redirect(first.message().requestId(), 1, 2));
    assertThat(cluster.expect(Enqueue.class, 100).message().jobs())
        .extracting(job -> job.payload().length)
        .containsExactly(1, 2, 3);
  }

  @Test
  void aJobThatWaitsForAnotherGoesOnceThatIsBelowTheFloor() {
    warmUp();
    enqueue("doc", 1, (id, result) -> {});
    long first = cluster.expect(Enqueue.class, 1).message().serials()[0];
    cluster.run(9_000);
    enqueue("doc", 2);
    assertThat(cluster.expect(Enqueue.class, 1_100).message().floor()).isGreaterThan(first);
  }

  /** The shard saves 512 jobs a second, and is offered three times that for five timeouts. */
  @Test
  void underLastingOverloadNoJobIsSavedAfterItsCallerGaveUp() {
    warmUp();
    ArrayDeque<Arrival<Enqueue>> line = new ArrayDeque<>();
    List<String> saved = new ArrayList<>();
    double credit = 0;
    for (int step = 0; step < 700; step++) {
      for (int i = 0; step < 500 && i < 150; i++) {
        enqueue(step + "-" + i, 10);
      }
      cluster.run(100);
      line.addAll(cluster.take(Enqueue.class));
      credit = line.isEmpty() ? 0 : credit + 51.2;
      while (!line.isEmpty() && line.element().message().jobs().size() <= credit) {
        credit -= line.element().message().jobs().size();
        line.element().message().jobs().forEach(job -> saved.add(job.id()));
        answer(line.remove(), EnqueueResult.SAVED);
      }
    }
    assertThat(saved.stream().filter(id -> !"saved".equals(results.get(id))).count()).isZero();
    assertThat(line).isEmpty();
    assertThat(saved.size()).isGreaterThan(50 * 512);
  }

  @Test
  void aRightThatIsLostBetweenTriesLeavesTheResultUnknown() {
    EnqueueResult forbidden = EnqueueResult.failed(EnqueueResult.Status.FORBIDDEN, "no right");
    warmUp();
    enqueue("plain", 10);
    answer(cluster.expect(Enqueue.class, 1), forbidden);
    enqueue("resent", 10);
    cluster.expect(Enqueue.class, 1).link().breakOff();
    answer(cluster.expect(Enqueue.class, 100), forbidden);
    assertThat(results)
        .containsEntry("plain", "not done: forbidden")
        .containsEntry("resent", "unknown: forbidden");
  }

  @Test
  void generatedIdsAreUuidsThatShareABatchAndAvoidADeadLeader() {
    cluster.publish(3, Map.of());
    cluster.dead.add(2);
    IntStream.range(0, 20).forEach(i -> enqueue("probe-" + i, 10));
    cluster.run(500);
    cluster.take(Enqueue.class).forEach(arrival -> answer(arrival, EnqueueResult.SAVED));
    // Those answers were slow, which is remembered for a while.
    cluster.run(2_100);
    Set<Integer> used = new HashSet<>();
    for (int round = 0; round < 30; round++) {
      IntStream.range(0, 10).forEach(i -> enqueue("", 10));
      Arrival<Enqueue> batch = cluster.expect(Enqueue.class, 2);
      assertThat(batch.message().jobs())
          .hasSize(10)
          .allMatch(job -> UUID.fromString(job.id()).version() == 4);
      used.add(batch.node());
      answer(batch, EnqueueResult.SAVED);
    }
    assertThat(used).containsExactlyInAnyOrder(1, 3);
  }

  @Test
  void generatedIdsComeBackToAShardThatHasANewLeader() {
    cluster.publish(3, Map.of());
    cluster.dead.add(2);
    Set<Integer> shards = new HashSet<>();
    for (int round = 0; round < 100; round++) {
      if (round == 50) {
        // Any job that went to the dead leader runs out of time, and no longer prompts a search.
        cluster.run(11_000);
        shards.clear();
        cluster.leaders.put(2, 3);
      }
      enqueue("", 10);
      cluster.run(20);
      for (Arrival<Enqueue> batch : cluster.take(Enqueue.class)) {
        shards.add(batch.message().shard());
        answer(batch, EnqueueResult.SAVED);
      }
      cluster.run(2_000);
    }
    assertThat(shards).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void generatedIdsKeepToTwoShardsOfManyAndLeaveOneThatIsSlow() {
    cluster.grow(90);
    cluster.publish(90, Map.of());
    enqueue("first", 10);
    answer(cluster.expect(Enqueue.class, 10), EnqueueResult.SAVED);
    List<Integer> before = shardsOfJobs(20, 10, 0);
    assertThat(new HashSet<>(before)).hasSize(2);

    List<Integer> after = shardsOfJobs(20, 10, before.get(0));
    assertThat(after).filteredOn(before.get(0)::equals).hasSize(1);
    assertThat(new HashSet<>(after.subList(2, 20))).hasSize(2).contains(before.get(1));
  }

  @Test
  void aLoneProducersGeneratedIdsFillEveryShardAlike() {
    cluster.grow(6);
    cluster.publish(6, Map.of());
    List<Integer> shards = shardsOfJobs(3_000, 100_000, 0);
    for (int shard = 1; shard <= 6; shard++) {
      assertThat(Collections.frequency(shards, shard)).isBetween(350, 650);
    }
  }

  @Test
  void aBurstOfGeneratedIdsFillsEveryShardsShareOfAQueuesQuotaAlike() {
    cluster.grow(10);
    cluster.policies =
        Map.of(
            new TypeName(FakeCluster.QUEUE, TypeName.ANY), Policy.EMPTY.withQueueQuota(5L << 20));
    cluster.publish(10, Map.of());
    enqueue("first", 10);
    answer(cluster.expect(Enqueue.class, 10), EnqueueResult.SAVED);
    IntStream.range(0, 400).forEach(i -> enqueue("", 100));
    cluster.run(20);
    int[] jobsByShard = new int[10];
    for (Arrival<Enqueue> batch : cluster.take(Enqueue.class)) {
      jobsByShard[batch.message().shard() - 1] += batch.message().jobs().size();
    }
    assertThat(IntStream.of(jobsByShard).boxed().toList())
        .allMatch(jobs -> Math.abs(jobs - 40) <= 3);
  }

  private List<Integer> shardsOfJobs(int count, int bytes, int slowShard) {
    List<Integer> shards = new ArrayList<>();
    while (shards.size() < count) {
      enqueue("", bytes);
      Arrival<Enqueue> batch = cluster.expect(Enqueue.class, 10);
      shards.add(batch.message().shard());
      cluster.run(batch.message().shard() == slowShard ? 50 : 2);
      answer(batch, EnqueueResult.SAVED);
    }
    return shards;
  }

  @Test
  void aLeaderThatIsSlowForAMomentGetsNoSecondConnection() {
    cluster.grow(30);
    cluster.publish(30, Map.of());
    IntStream.range(0, 300).forEach(i -> enqueue("job-" + i, 10));
    cluster.run(10);
    int dials = cluster.dials;
    cluster.run(2_000);
    assertThat(cluster.probes).isGreaterThan(30);
    assertThat(cluster.dials).isEqualTo(dials);
  }

  @Test
  void atTheDeadlineAJobIsUnknownWhetherOrNotItWasSent() {
    warmUp();
    enqueue("sent", 10);
    cluster.expect(Enqueue.class, 1);
    cluster.dead.add(1);
    cluster.run(10);
    enqueue("unsent", 10);
    cluster.run(10_001);
    assertThat(results)
        .containsEntry("sent", "unknown: unavailable")
        .containsEntry("unsent", "unknown: unavailable");
  }

  @Test
  void aRefusalIsDefiniteOnlyIfNoEarlierCopyCanStillArrive() {
    warmUp();
    enqueue("plain", 10);
    answer(cluster.expect(Enqueue.class, 1), FULL);
    enqueue("astray", 10);
    cluster.expect(Enqueue.class, 1).link().breakOff();
    answer(cluster.expect(Enqueue.class, 100), FULL);
    assertThat(results)
        .containsEntry("plain", "not done: quota_exhausted")
        .containsEntry("astray", "unknown: quota_exhausted");
  }

  @Test
  void aRefusalIsNotFinalForAJobThatAnotherNodeMayStillBePassingOn() {
    cluster.publish(3, Map.of());
    cluster.core.limitLeaders(1);
    enqueue("astray", 10);
    Arrival<Enqueue> first = cluster.expect(Enqueue.class, 10);
    first.answer(new Refusal.Redirect(first.message().requestId(), first.node(), 0));
    answer(cluster.expect(Enqueue.class, 100), FULL);
    assertThat(results).containsEntry("astray", "unknown: quota_exhausted");
  }

  @Test
  void anInvalidJobOrATokenThatIsDeniedFailsAtOnce() {
    cluster.denial = "unauthorized";
    enqueue("huge", Limits.PAYLOAD_BYTES_MAX + 1);
    enqueue("fine", 10);
    cluster.run(400);
    assertThat(results)
        .containsEntry("huge", "not done: invalid")
        .containsEntry("fine", "not done: unauthorized");
  }

  @Test
  void aClientWhoseClusterHasBeenReplacedSaysSo() {
    warmUp();
    cluster.denial = Failure.WRONG_CLUSTER;
    enqueue("late", 10);
    cluster.run(3_000);
    assertThat(results.get("late")).endsWith("wrong_cluster");
  }

  @Test
  void soDoesOneWhoseTokenHasBeenRemoved() {
    warmUp();
    cluster.denial = "unauthorized";
    enqueue("late", 10);
    cluster.run(3_000);
    assertThat(results.get("late")).endsWith("unauthorized");
  }

  @Test
  void aFlushEndsOnlyAfterEveryResultIsGiven() {
    warmUp();
    enqueue("refused", 10);
    var refused = cluster.core.drained().thenApply(done -> results.containsKey("refused"));
    answer(cluster.expect(Enqueue.class, 1), FULL);
    enqueue("invalid", Limits.PAYLOAD_BYTES_MAX + 1);
    var invalid = cluster.core.drained().thenApply(done -> results.containsKey("invalid"));
    enqueue("late", 10);
    var late = cluster.core.drained().thenApply(done -> results.containsKey("late"));
    cluster.run(70_000);
    assertThat(List.of(refused, invalid, late)).allMatch(wasGiven -> wasGiven.getNow(false));
  }

  @Test
  void closingAnswersEveryCall() {
    warmUp();
    enqueue("sent", 10);
    cluster.run(1);
    cluster.core.close();
    enqueue("late", 10);
    cluster.run(1);
    assertThat(results)
        .containsEntry("sent", "unknown: closed")
        .containsEntry("late", "not done: closed");
    assertThat(cluster.links).isEmpty();
  }

  @Test
  void anIdleProducerEndsUpWithNoConnectionAndNoTimer() {
    warmUp();
    int probes = cluster.probes;
    cluster.run(70_000);
    assertThat(cluster.probes).isEqualTo(probes);
    assertThat(cluster.links).isEmpty();
    assertThat(cluster.core.nextTickMillis()).isEqualTo(Long.MAX_VALUE);
  }

  private void warmUp() {
    enqueue("first", 10);
    answer(cluster.expect(Enqueue.class, 10), EnqueueResult.SAVED);
  }

  private int shardOf(NewJob job) {
    return cluster.topology().shardOf(JobKey.hashOf(job.id())).id();
  }

  private void answer(Arrival<Enqueue> arrival, EnqueueResult result) {
    Enqueue request = arrival.message();
    arrival.answer(
        new ShardReply.Enqueued(
            request.requestId(), Collections.nCopies(request.jobs().size(), result)));
    cluster.run(1);
  }

  private void enqueue(String id, int bytes) {
    enqueue(id, bytes, (given, result) -> assertThat(results.put(given, result)).isNull());
  }

  private void enqueue(String id, int bytes, BiConsumer<String, String> told) {
    cluster.core.enqueue(
        new NewJob(id, FakeCluster.QUEUE, "t", 0, 0, Map.of(), new byte[bytes]),
        new ClientCore.EnqueueListener() {
          @Override
          public void saved(String given, EnqueueResult result) {
            told.accept(given, result.status().name().toLowerCase(Locale.ROOT));
          }

          @Override
          public void failed(String given, Failure failure) {
            told.accept(given, (failure.mayBeDone() ? "unknown: " : "not done: ") + failure.code());
          }
        });
  }
}
