package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A limit only ever holds its tenant back. The tenant's jobs stay part of their type. */
final class LimitedTenantsTest {
  private static final Policy UNREACHED = Policy.EMPTY.withRate(500.0);

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<Job> started = new ArrayList<>();
  private final List<Connection> worker = new ArrayList<>();
  private long longestPushWait;
  private int ids;

  @Test
  void aSlowTypeWithManyLimitedTenantsHoldsUpNoOtherType() {
    IntStream.range(0, 300).forEach(tenant -> limit("t" + tenant, UNREACHED));
    long slowFrom = cluster.world.nowMillis() + 10_000;
    work(
        32,
        job -> job.type().equals("push") ? 1 : cluster.world.nowMillis() < slowFrom ? 20 : 5_000,
        _ -> Action.COMPLETE);

    for (int tenth = 0; tenth < 400; tenth++) {
      for (int i = 0; i < 4; i++) {
        enqueue(1, "index", "t" + (4 * tenth + i) % 300, Priority.NORMAL);
      }
      enqueue(1, "push", "free", Priority.NORMAL);
      cluster.world.runFor(100);
    }

    assertThat(started).filteredOn(job -> job.type().equals("push")).hasSize(400);
    assertThat(longestPushWait).isLessThan(1_000);
  }

  @Test
  void anOutageIsOnlyProbedAndEndsForAllOfThem() {
    for (int tenant = 0; tenant < 100; tenant++) {
      limit("t" + tenant, UNREACHED);
      enqueue(30, "mail", "t" + tenant, Priority.NORMAL);
    }
    long endsAt = cluster.world.nowMillis() + 30_000;
    work(8, _ -> 10, _ -> cluster.world.nowMillis() < endsAt ? Action.FAIL : Action.COMPLETE);

    cluster.world.runFor(30_000);
    assertThat(started.stream().map(Job::id).distinct().count()).isLessThan(300);

    cluster.world.runFor(10_000);
    assertThat(started.stream().map(Job::id).distinct().count()).isEqualTo(3_000);
  }

  @Test
  void aLimitedTenantsLowJobsGetOnlyTheirPrioritysShare() {
    assertThat(startsOfAFlood(Priority.LOW, Priority.HIGH)).isBetween(10L, 20L);
  }

  @Test
  void aLimitedTenantsHighJobsStillGoFirst() {
    assertThat(startsOfAFlood(Priority.HIGH, Priority.LOW)).isBetween(270L, 290L);
  }

  @Test
  void aLimitedTenantTakesTurnsWithTheOthers() {
    assertThat(startsOfAFlood(Priority.NORMAL, Priority.NORMAL)).isBetween(10L, 50L);
  }

  /** Of the first 300, where twenty other tenants have jobs too. */
  private long startsOfAFlood(Priority own, Priority others) {
    limit("flood", UNREACHED);
    enqueue(1_000, "index", "flood", own);
    IntStream.range(0, 20).forEach(tenant -> enqueue(50, "index", "t" + tenant, others));
    work(4, _ -> 200, _ -> Action.COMPLETE);
    cluster.world.await("300 jobs start", () -> started.size() >= 300, 30_000);
    return started.stream().limit(300).filter(job -> "flood".equals(job.tenant())).count();
  }

  private void work(int slots, ToLongFunction<Job> runMillis, Function<Job, Action> outcome) {
    int dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    worker.add(
        cluster
            .host(dispatcher)
            .connect(reply -> {
              if (reply instanceof WorkerReply.Deliveries deliveries) {
                deliveries.jobs().forEach(each -> run(each, runMillis, outcome));
              }
            }));
    worker
        .getFirst()
        .send(
            new WorkerRequest.Subscribe(
                1, SmallCluster.QUEUE, List.of(), slots, 60_000, List.of()));
  }

  private void run(
      Delivery delivery, ToLongFunction<Job> runMillis, Function<Job, Action> outcome) {
    Job job = delivery.job();
    started.add(job);
    if (job.type().equals("push")) {
      long waited = cluster.host(1).wallMillis() - job.enqueuedAtMillis();
      longestPushWait = Math.max(longestPushWait, waited);
    }
    cluster.world.afterMillis(
        runMillis.applyAsLong(job),
        () -> {
          Outcome ending = Outcome.of(delivery.lease(), outcome.apply(job));
          worker.getFirst().send(new WorkerRequest.Report(++ids, List.of(ending)));
        });
  }

  private void limit(String tenant, Policy policy) {
    var change = new PolicyChange(policy, List.of());
    var request =
        new ControlRequest.ChangePolicy(1, TypeName.ofTenant(SmallCluster.QUEUE, tenant), change);
    assertThat(cluster.ask(1, request)).isInstanceOf(ControlReply.PolicyFound.class);
  }

  private void enqueue(int count, String type, String tenant, Priority priority) {
    cluster.enqueueAtOnce(
        IntStream.range(0, count)
            .mapToObj(_ ->
                new NewJob("job" + ++ids, SmallCluster.QUEUE, type, 0, 0, Map.of(), new byte[20])
                    .with(Standing.of(tenant, priority)))
            .toList());
  }
}
