package io.tidewater.server.scenarios.fairness;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A job costs no more though the lanes of limited tenants, one for each tenant and type, outnumber
 * the records that a dispatcher has room for. Computing takes no simulated time, so this counts the
 * lanes that shards name, for each of which the dispatcher seeks room. They may name each twice,
 * and two more for each job.
 */
final class ManyTenantLanesTest {
  private static final int TENANTS = 40;
  private static final int FEW_TYPES = 5;
  private static final int MANY_TYPES = 50;
  private static final int JOBS = 4_000;

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<Connection> worker = new ArrayList<>();
  private int started;
  private int ids;
  private long namedLanes;

  @Test
  void limitedTenantsDrainCheaplyInFewTypes() {
    checkLimitedTenantsDrain(FEW_TYPES);
  }

  @Test
  @ExpectedToFail(value = "limited-tenants-stall-node", withExceptions = AssertionError.class)
  void soTheyDoInMany() {
    checkLimitedTenantsDrain(MANY_TYPES);
  }

  @Test
  void freeTenantsDrainCheaplyInManyTypes() {
    enqueue(MANY_TYPES);
    checkDrainsCheaply();
  }

  private void checkLimitedTenantsDrain(int types) {
    limitEachTenant();
    enqueue(types);
    checkDrainsCheaply();
  }

  private void checkDrainsCheaply() {
    cluster.world.runFor(3_000);
    cluster.world.network().tap((_, _, message) -> countNamedLanes(message));
    int dispatcher = cluster.node(1).topology().dispatchersOf(QUEUE, 1).getFirst();
    worker.add(
        cluster
            .host(dispatcher)
            .connect(reply -> {
              if (reply instanceof WorkerReply.Deliveries deliveries) {
                deliveries.jobs().forEach(this::run);
              }
            }));
    worker.getFirst().send(new WorkerRequest.Subscribe(1, QUEUE, List.of(), 4, 60_000, List.of()));

    cluster.world.runFor(20_000);

    assertThat(started).isGreaterThan(200);
    assertThat(namedLanes)
        .as("lanes that shards named while %d jobs started", started)
        .isLessThan(2 * TENANTS * MANY_TYPES + 2L * started);
  }

  private boolean countNamedLanes(Message message) {
    if (message instanceof RelayMessage.Feed feed) {
      namedLanes += feed.waiting().size();
      feed.listed().forEach(page -> namedLanes += page.waiting().size());
    }
    return true;
  }

  private void run(Delivery delivery) {
    started++;
    Outcome done = Outcome.of(delivery.lease(), Outcome.Action.COMPLETE);
    cluster.world.afterMillis(
        100, () -> worker.getFirst().send(new WorkerRequest.Report(++ids, List.of(done))));
  }

  private void limitEachTenant() {
    var change = new PolicyChange(Policy.EMPTY.withConcurrency(5), List.of());
    for (int tenant = 0; tenant < TENANTS; tenant++) {
      var name = TypeName.ofTenant(QUEUE, "tenant" + tenant);
      assertThat(cluster.ask(1, new ControlRequest.ChangePolicy(1, name, change)))
          .isInstanceOf(ControlReply.PolicyFound.class);
    }
  }

  private void enqueue(int types) {
    for (int first = 0; first < JOBS; first += 500) {
      cluster.enqueueAtOnce(
          IntStream.range(first, first + 500)
              .mapToObj(i -> jobOf("tenant" + i % TENANTS, "type" + i / TENANTS % types))
              .toList());
    }
  }

  private NewJob jobOf(String tenant, String type) {
    return new NewJob("job" + ++ids, QUEUE, type, 0, 0, Map.of(), new byte[20])
        .with(Standing.of(tenant, Priority.NORMAL));
  }
}
