package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.world.Host;
import org.junit.jupiter.api.Test;

/**
 * The only survivor has some {@linkplain EntryBuilder#abridge abridged} entries, and not the rest.
 */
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
    cluster.host(3).start();
    cluster.world.await("a part of the log", () -> cluster.unfinishedOn(3) > 2, 10_000);
    cluster.hosts.subList(0, 2).forEach(Host::crash);
    cluster.hosts.subList(0, 2).forEach(host -> host.drive().wipe());
    cluster.hosts.subList(0, 2).forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(5_000);

    assertThat(cluster.unfinishedOn(3)).isLessThan(EDITS);
    assertThat(ShardUser.payloadOf(user.show("doc"))).startsWith("edit");
  }
}
