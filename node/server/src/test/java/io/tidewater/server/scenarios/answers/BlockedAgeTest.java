package io.tidewater.server.scenarios.answers;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.protocol.History;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockedAgeTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogBehindAnOrderKeyIsAsOldAsItsOldestDueJob(boolean spilled) {
    enqueue("head", "head", 0);
    enqueue("delayed", "edit", 3_600_000);
    long firstAt = enqueue("first", "edit", 0);
    cluster.world.runFor(3_000);
    long secondAt = enqueue("second", "edit", 0);
    if (spilled) {
      cluster.spillAll();
    }
    cluster.world.runFor(12_000);

    assertThat(oldestDueAt()).isCloseTo(firstAt, within(500L));
    var past = (ControlReply.Past) cluster.ask(1, new ControlRequest.GetHistory(1, 0));
    assertThat(past.history().episodes())
        .filteredOn(each -> each.name().type().equals("edit"))
        .flatExtracting(History.Episode::causes)
        .extracting(History.Spell::cause)
        .containsExactly(Cause.ORDER_KEYS);

    cancel("first");
    assertThat(oldestDueAt()).isCloseTo(secondAt, within(500L));
    cancel("second");
    assertThat(oldestDueAt()).isZero();
  }

  @Test
  void soIsOneOfATypeThatOnlyTheIndexKnows() {
    long firstAt = blockUnlistedTypeBehind(0);

    assertThat(oldestDueAt()).isCloseTo(firstAt, within(500L));
    assertThat(rows()).noneMatch(LogType::isAgeUnknown);
  }

  @Test
  void behindHundredsOfUnlistedTypesEachAgeIsGivenOrSaidToBeUnknown() {
    blockUnlistedTypeBehind(300);

    assertThat(rows())
        .filteredOn(type -> type.blocked() > 0)
        .hasSize(301)
        .allMatch(type -> type.isAgeUnknown() == (type.oldestDueAtMillis() == 0))
        .anyMatch(type -> type.name().type().equals("edit") && type.isAgeUnknown());
    assertThat(rows()).noneMatch(type -> type.blocked() == 0 && type.isAgeUnknown());
  }

  private long blockUnlistedTypeBehind(int olderTypes) {
    List<NewJob> jobs =
        IntStream.range(0, 20_000)
            .mapToObj(i -> new NewJob("j" + i, QUEUE, "type" + i, 0, 0, Map.of(), new byte[1]))
            .toList();
    jobs.stream().gather(Gatherers.windowFixed(1_000)).forEach(cluster::enqueueAtOnce);
    cluster.spillAll();
    enqueue("head", "head", 0);
    IntStream.range(0, olderTypes).forEach(type -> enqueue("older" + type, "older" + type, 0));
    long firstAt = enqueue("first", "edit", 0);
    cluster.spillAll();
    jobs.stream()
        .map(job -> new NewJob("later-" + job.id(), QUEUE, job.type(), 0, 0, Map.of(), new byte[1]))
        .gather(Gatherers.windowFixed(1_000))
        .forEach(cluster::enqueueAtOnce);
    cluster.spillAll();
    cluster.world.runFor(5_000);
    return firstAt;
  }

  private long enqueue(String name, String type, long delayMillis) {
    cluster.enqueue(new NewJob(idOf(name), QUEUE, type, delayMillis, 0, Map.of(), new byte[1]));
    return cluster.node(1).timeMillis();
  }

  private void cancel(String name) {
    cluster.cancel(QUEUE, idOf(name));
    cluster.world.runFor(1_000);
  }

  private static String idOf(String name) {
    return new OrderedId("key", name).toString();
  }

  private List<LogType> rows() {
    var reply = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    return reply.stats().logTypes();
  }

  private long oldestDueAt() {
    return rows().stream()
        .filter(type -> type.name().type().equals("edit"))
        .mapToLong(LogType::oldestDueAtMillis)
        .sum();
  }
}
