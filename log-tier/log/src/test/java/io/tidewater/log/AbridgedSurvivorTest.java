package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** The only survivor has some {@linkplain LogEntry#abridge abridged} entries, and not the rest. */
class AbridgedSurvivorTest {
  private static final int EDITS = 60;

  @Test
  void itsEditedJobHasAPayload() {
    LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
    ShardUser user = new ShardUser(cluster);
    user.enqueue("doc", "first");
    cluster.world.runFor(500);
    cluster.host(3).crash();
    for (int i = 0; i < EDITS; i++) {
      user.edit("doc", "edit " + i, 0);
      user.enqueue("filler" + i, "x".repeat(8_000));
    }
    loseTheOthersAsNodeThreeCatchesUp(cluster);

    assertThat(cluster.unfinishedOn(3)).isLessThan(EDITS);
    assertThat(ShardUser.payloadOf(user.show("doc"))).startsWith("edit");
  }

  @Test
  void aJobThatWasMovedTwiceIsStillThere() {
    assertThat(survivorsJobsAfterTwice(AbridgedSurvivorTest::move))
        .containsOnlyOnce("moved WAITING");
  }

  @Test
  void aLetterThatWasRedrivenTwiceIsStillThere() {
    assertThat(survivorsJobsAfterTwice(AbridgedSurvivorTest::buryAndRedrive))
        .containsOnlyOnce("moved WAITING");
  }

  private static List<String> survivorsJobsAfterTwice(BiConsumer<ShardUser, String> step) {
    LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
    ShardUser user = new ShardUser(cluster);
    user.enqueue("doc", "moved");
    cluster.world.runFor(500);
    cluster.host(3).crash();
    step.accept(user, "doc");
    String copy = user.sweep(Operation.EXPORT, ShardUser.ALL).getFirst().job().id();
    for (int i = 0; i < EDITS; i++) {
      user.enqueue("filler" + i, "x".repeat(8_000));
    }
    step.accept(user, copy);
    loseTheOthersAsNodeThreeCatchesUp(cluster);

    assertThat(cluster.unfinishedOn(3)).isLessThan(EDITS);
    return user.contents();
  }

  private static void buryAndRedrive(ShardUser user, String id) {
    user.run(id, Outcome.Action.FAIL_PERMANENTLY);
    user.sweep(Operation.REDRIVE, ShardUser.ALL);
  }

  private static void move(ShardUser user, String id) {
    var move = new ShardRequest.Move(1, 1, user.lease(id), "q", Map.of());
    assertThat(user.cluster.ask(id, _ -> move)).hasFieldOrPropertyWithValue("count", 1);
  }

  private static void loseTheOthersAsNodeThreeCatchesUp(LogCluster cluster) {
    cluster.host(3).start();
    cluster.world.await("a part of the log", () -> cluster.unfinishedOn(3) > 2, 10_000);
    cluster.hosts.subList(0, 2).forEach(Host::crash);
    cluster.hosts.subList(0, 2).forEach(host -> host.drive().wipe());
    cluster.hosts.subList(0, 2).forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(5_000);
  }
}
