package io.tidewater.server.scenarios.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UsedQueues;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsedQueuesTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void aDrainedQueueIsRecordedOnceAndOutlivesAPowerCut() {
    useAndDrain();
    awaitRecord();
    long version = map().version();
    useAndDrain();
    cluster.world.runFor(5_000);
    assertThat(map().version()).isEqualTo(version);
    cutPower();
    assertThat(map().used()).containsOnlyKeys(SmallCluster.QUEUE);
    assertThat(map().policies()).isEmpty();
  }

  @Test
  void aQueueThatIsUsedOnlyJustBeforeAPowerCutIsRecorded() {
    useAndDrain();
    cutPower();
    cluster.world.runFor(5_000);
    assertThat(map().used()).containsOnlyKeys(SmallCluster.QUEUE);
  }

  @Test
  void untilItIsRecordedItsStatisticsTellOfTheUse() {
    useAndDrain();
    var request = new ControlRequest.GetStats(1, true, true, SmallCluster.QUEUE);
    var reply = (ControlReply.Stats) cluster.ask(1, request);

    assertThat(map().used()).isEmpty();
    assertThat(reply.stats().logTypes()).anyMatch(type -> type.newUse() > 0);
  }

  @Test
  void onlyAUseAfterItsDeletionBringsAQueueBack() {
    useAndDrain();
    for (int lives = 0; lives < 2; lives++) {
      delete();
      cluster.world.runFor(5_000);
      assertThat(map().used()).isEmpty();
      useAndDrain();
      awaitRecord();
      assertThat(map().policies()).isEmpty();
    }
  }

  @Test
  void aHundredThousandQueuesFillTheRecordAndThenChangeNoMap() {
    fillRecord(100_000);
    long version = map().version();
    useAndDrain();
    cluster.world.runFor(5_000);
    assertThat(map().used()).hasSize(UsedQueues.COUNT_MAX);
    assertThat(map().version()).isEqualTo(version);
  }

  private void fillRecord(int queues) {
    for (int from = 0; from < queues; from += 500) {
      cluster.enqueueAtOnce(
          IntStream.range(from, from + 500)
              .mapToObj(i -> new NewJob("j" + i, "q" + i, "t", 0, 0, Map.of(), new byte[0]))
              .toList());
    }
    cluster.world.await("the record is full", () -> !UsedQueues.haveRoomIn(map()), 60_000);
  }

  private void useAndDrain() {
    cluster.enqueue("job");
    cluster.cancel(SmallCluster.QUEUE, "job");
  }

  /** As DeleteQueue does it. */
  private void delete() {
    cluster.askBoundAtShardOf("job");
    cluster.purgeShardOf("job");
    String now = Long.toString(cluster.node(1).timeMillis());
    Policy deleted = Policy.EMPTY.withLabels(Map.of(UsedQueues.DELETED_LABEL, now));
    var name = new TypeName(SmallCluster.QUEUE, TypeName.ANY);
    var change =
        new ControlRequest.ChangePolicy(1, name, PolicyChange.replacing(Policy.EMPTY, deleted));
    assertThat(cluster.ask(1, change)).isInstanceOf(ControlReply.PolicyFound.class);
  }

  private void awaitRecord() {
    cluster.world.await("the use is recorded", () -> !map().used().isEmpty(), 5_000);
  }

  private void cutPower() {
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
  }

  private ClusterMap map() {
    return cluster.node(1).topology().map();
  }
}
