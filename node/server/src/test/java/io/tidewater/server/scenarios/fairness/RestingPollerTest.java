package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each consumer of a queue takes a few jobs of a backlog, completes them, and stays away. */
class RestingPollerTest {
  private static final int POLLS = 12;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  @ParameterizedTest(name = "{0} {1}, {2} a poll, {3} lists")
  @CsvSource({"3,types,1,1", "20,types,10,1", "3,tenants,1,1", "3,types,1,2"})
  void allTakeTurns(int names, String kind, int jobsMax, int lists) {
    Map<String, Integer> starts = new TreeMap<>();
    for (int i = 0; i < names; i++) {
      String name = Character.toString('a' + i);
      starts.put(name, 0);
      cluster.enqueueAtOnce(IntStream.range(0, 100).mapToObj(n -> job(kind, name, n)).toList());
      cluster.world.runFor(200);
    }

    for (int poll = 0; poll < POLLS; poll++) {
      List<String> types = poll % lists == 0 ? List.of() : List.copyOf(starts.keySet());
      for (Delivery job : cluster.deliveries(types, jobsMax, 30_000)) {
        starts.merge(job.job().id().substring(0, 1), 1, Integer::sum);
        cluster.tellDispatcher(Outcome.of(job.lease(), Outcome.Action.COMPLETE));
      }
      cluster.world.runFor(7_000);
    }

    int share = POLLS * jobsMax / names;
    assertThat(starts.values()).as("%s", starts).allMatch(count -> count >= share / 2);
  }

  @Test
  @ExpectedToFail(
      value = "resting-poller-starves-types-and-tenants",
      withExceptions = AssertionError.class)
  void alsoWhileAnotherQueuesRunningTypesLeaveTheDispatcherShortOfRecords() {
    int types = 6_000;
    for (int i = 0; i < types; i++) {
      cluster.enqueue(new NewJob("other" + i, "other", "type" + i, 0, 0, Map.of(), new byte[1]));
    }
    cluster
        .host(1)
        .connect(_ -> {})
        .send(
            new WorkerRequest.Subscribe(
                1, "other", List.of(), types, 600_000, List.of(), null, null, null, null));
    cluster.world.runFor(3_000);

    allTakeTurns(3, "tenants", 1, 1);
  }

  private static NewJob job(String kind, String name, int number) {
    boolean isType = kind.equals("types");
    return new NewJob(
            name + number, SmallCluster.QUEUE, isType ? name : "t", 0, 0, Map.of(), new byte[1])
        .with(Standing.of(isType ? null : name, Priority.NORMAL));
  }
}
