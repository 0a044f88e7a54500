package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant's pause and limits, wherever its jobs wait, and finding the tenant to limit. */
@Execution(ExecutionMode.CONCURRENT)
final class TenantLimitTest {
  private static final Policy PAUSED = Policy.EMPTY.withPaused(true);

  /** Where the jobs wait when the limit is set. */
  enum Place {
    DISPATCHER,
    MEMORY,
    DISK,
    DISK_AFTER_A_RESTART
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private final Set<String> unstarted = new HashSet<>();
  private int ids;

  @ParameterizedTest
  @EnumSource
  void aPausedTenantsJobsWaitWhileAllOthersRunAndThenRunOnce(Place place) {
    begin(place);
    enqueue(700, "t", "big", 0);
    enqueue(20, "t", "small", 0);
    enqueue(700, "u", "big", 0);
    enqueue(30, "t", "big", 2_000);
    enqueue(20, "t", null, 0);
    moveTo(place);
    set("big", PAUSED);
    enqueue(30, "t", "big", 0);
    enqueue(5, "u", "small", 3_000);

    assertThat(run(45)).noneMatch(job -> "big".equals(job.tenant()));
    assertThat(cluster.deliveries(List.of(), 100, 60_000)).isEmpty();

    set("big", Policy.EMPTY);
    run(1_460);
    assertThat(cluster.deliveries(List.of(), 100, 60_000)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aConcurrencyCountsATenantsJobsOfAllTypes(Place place) {
    begin(place);
    enqueue(300, "t", "big", 0);
    enqueue(300, "u", "big", 0);
    enqueue(40, "t", "small", 0);
    moveTo(place);
    set("big", Policy.EMPTY.withConcurrency(3));

    List<Delivery> running = leaseAll();
    assertThat(running).hasSize(43).filteredOn(job -> "big".equals(job.job().tenant())).hasSize(3);

    running.forEach(this::complete);
    run(597);
  }

  @ParameterizedTest(name = "after a loss of power: {0}")
  @ValueSource(booleans = {false, true})
  void jobsThatRanBeforeAConcurrencyWasSetCountAgainstIt(boolean losesPower) {
    enqueue(20, "t", "big", 0);
    List<Delivery> earlier = cluster.deliveries(List.of(), 2, 600_000);
    assertThat(earlier).hasSize(2);
    set("big", Policy.EMPTY.withConcurrency(3));
    assertThat(leaseAll()).hasSize(1);
    if (losesPower) {
      moveTo(Place.DISK_AFTER_A_RESTART);
      assertThat(leaseAll()).isEmpty();
    }

    earlier.forEach(job -> cluster.tellShard(Outcome.of(job.lease(), Action.COMPLETE)));

    assertThat(leaseAll()).hasSize(2);
  }

  @Test
  void aTenantIsUnderItsTypesLimitToo() {
    new Rules(cluster).setPolicy("t", Policy.EMPTY.withConcurrency(4));
    set("big", Policy.EMPTY.withConcurrency(3));
    set("other", Policy.EMPTY.withConcurrency(3));
    enqueue(10, "t", "big", 0);
    enqueue(10, "t", "other", 0);
    enqueue(10, "t", null, 0);

    List<Delivery> running = leaseAll();
    assertThat(running).hasSize(4);
    running.forEach(this::complete);
    run(26);
  }

  @ParameterizedTest(name = "{0} a second")
  @CsvSource({"20,200", "0.2,5"})
  void aRateIsReachedAndNotPassed(double rate, int jobs) {
    enqueue(jobs, "t", "big", 0);
    enqueue(jobs, "u", "big", 0);
    cluster.spillAll();
    set("big", Policy.EMPTY.withRate(rate));
    long start = cluster.world.nowMillis();

    run(jobs);

    double seconds = (cluster.world.nowMillis() - start) / 1_000.0;
    assertThat(seconds).isBetween((jobs - Math.max(1, rate)) / rate, 1.2 * jobs / rate);
  }

  @Test
  void aPausedTenantsJobsLeaveTheDispatcherAndAreNotReadAgain() {
    begin(Place.DISPATCHER);
    enqueue(2_000, "t", "big", 0);
    set("big", PAUSED);
    cluster.spillAll();
    assertThat(cluster.deliveries(List.of(), 1, 60_000)).isEmpty();

    assertThat(
            IntStream.rangeClosed(1, 3)
                .boxed()
                .flatMap(node -> cluster.node(node).stats(true).dispatchTypes().stream()))
        .filteredOn(type -> type.name().queue().equals(SmallCluster.QUEUE))
        .singleElement()
        .matches(type -> type.buffered() == 0 && type.cause() == Cause.TENANT_LIMIT);
    cluster.hosts.forEach(host -> host.drive().setReadDelayMillis(10_000));
    long start = cluster.world.nowMillis();
    enqueue(1, "t", "small", 0);
    run(1);
    assertThat(cluster.world.nowMillis() - start).isLessThan(1_000);
  }

  @ParameterizedTest
  @EnumSource
  void theLargestTenantsAreCountedExactlyInASmallBacklog(Place place) {
    begin(place);
    enqueue(300, "t", "big", 0);
    enqueue(100, "u", "big", 0);
    enqueue(200, "u", "second", 0);
    enqueue(500, "t", "later", 3_600_000);
    enqueue(500, "t", null, 0);
    moveTo(place);
    enqueue(7, "t", "second", 0);

    assertThat(top("", false)).containsExactly(Map.entry("big", 400L), Map.entry("second", 207L));
    assertThat(top("t", false)).containsExactly(Map.entry("big", 300L), Map.entry("second", 7L));
  }

  @Test
  void failingJobsAreCountedAndListedByTenant() {
    new Rules(cluster).setPolicy("t", Policy.EMPTY.withRetries(List.of(3_600_000L)));
    enqueue(3, "t", "broken", 0);
    enqueue(1, "t", "unlucky", 0);
    leaseAll().forEach(job -> cluster.tellDispatcher(Outcome.of(job.lease(), Action.FAIL)));
    enqueue(50, "t", "broken", 0);
    enqueue(5, "t", "broken", 3_600_000);
    cluster.spillAll();

    assertThat(top("", true)).containsExactly(Map.entry("broken", 3L), Map.entry("unlucky", 1L));
    assertThat(top("", false))
        .as("a shard tells of one that only fails there")
        .containsExactly(Map.entry("broken", 50L), Map.entry("unlucky", 0L));
    Selection broken =
        new Selection(SmallCluster.QUEUE, "", 0, Long.MAX_VALUE, List.of()).ofTenant("broken");
    assertThat(
            cluster.node(1).topology().shards().stream()
                .flatMap(shard ->
                    cluster
                        .askShard(
                            shard.firstHash(),
                            id ->
                                new ShardRequest.Sweep(
                                    1,
                                    id,
                                    Operation.LIST_FAILING,
                                    broken,
                                    false,
                                    100,
                                    new byte[0],
                                    shard.lastHash(),
                                    null),
                            ShardReply.Page.class)
                        .jobs()
                        .stream()))
        .hasSize(3)
        .allMatch(view -> view.attempts() == 1);
  }

  /** In order of name. */
  private Map<String, Long> top(String type, boolean byFailing) {
    var query = new TenantQuery(SmallCluster.QUEUE, type, 10, byFailing);
    Map<String, Long> sums = new TreeMap<>();
    for (ClusterMap.Shard shard : cluster.node(1).topology().shards()) {
      var answer =
          cluster.askShard(
              shard.firstHash(),
              id -> new ShardRequest.RankTenants(1, id, query, shard.firstHash(), shard.lastHash()),
              ShardReply.TenantsRanked.class);
      assertThat(answer.isSampled()).isFalse();
      answer
          .tenants()
          .forEach(tenant -> sums.merge(tenant.tenant(), query.sizeOf(tenant), Long::sum));
    }
    return sums;
  }

  private void set(String tenant, Policy policy) {
    var change = new PolicyChange(policy, PolicyChange.DELETE.clear());
    var request =
        new ControlRequest.ChangePolicy(1, TypeName.ofTenant(SmallCluster.QUEUE, tenant), change);
    assertThat(cluster.ask(1, request)).isInstanceOf(ControlReply.PolicyFound.class);
  }

  private void begin(Place place) {
    if (place == Place.DISPATCHER) {
      assertThat(cluster.deliveries(List.of(), 1, 60_000)).isEmpty();
    }
  }

  private void moveTo(Place place) {
    if (place == Place.DISK || place == Place.DISK_AFTER_A_RESTART) {
      cluster.spillAll();
    }
    if (place == Place.DISK_AFTER_A_RESTART) {
      cluster.hosts.forEach(Host::powerLoss);
      cluster.hosts.forEach(Host::start);
      cluster.awaitReady();
      cluster.world.runFor(2_000);
    }
  }

  private void enqueue(int count, String type, @Nullable String tenant, long delayMillis) {
    for (int i = 0; i < count; i++) {
      NewJob job =
          new NewJob(
                  "job-" + ids++, SmallCluster.QUEUE, type, delayMillis, 0, Map.of(), new byte[20])
              .with(Standing.of(tenant, Priority.NORMAL));
      assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.SAVED);
      unstarted.add(job.id());
    }
  }

  /** Until no more start. They are left running. */
  private List<Delivery> leaseAll() {
    List<Delivery> all = new ArrayList<>();
    while (true) {
      List<Delivery> got = cluster.deliveries(List.of(), 100, 600_000);
      if (got.isEmpty()) {
        return all;
      }
      got.forEach(job -> cluster.tellDispatcher(Outcome.of(job.lease(), Action.EXTEND)));
      all.addAll(got);
    }
  }

  private List<Job> run(int count) {
    List<Job> started = new ArrayList<>();
    long deadline = cluster.world.nowMillis() + 120_000;
    while (started.size() < count) {
      assertThat(cluster.world.nowMillis()).as("%d started", started.size()).isLessThan(deadline);
      for (Delivery job :
          cluster.deliveries(List.of(), Math.min(100, count - started.size()), 60_000)) {
        started.add(job.job());
        complete(job);
      }
    }
    return started;
  }

  private void complete(Delivery job) {
    assertThat(unstarted.remove(job.job().id())).as("it runs once").isTrue();
    cluster.tellDispatcher(Outcome.of(job.lease(), Action.COMPLETE));
  }
}
