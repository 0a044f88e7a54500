package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Outcome;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage cuts logs short, before a change to a spilled job that the indexes already have. */
class CutLogTest {
  private static final String MARK = "the damage is here";

  private final LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
  private final ShardUser user = new ShardUser(cluster);

  @BeforeEach
  void spillAJob() {
    user.enqueue("doc", "first");
    cluster.enqueueBacklog("filler", 4_200);
    cluster.world.runFor(5_000);
  }

  @ParameterizedTest(name = "{0} damaged logs")
  @ValueSource(ints = {2, 3})
  void anEditedJobTakesNoLaterJobsRecord(int logs) throws IOException {
    cluster.hosts.subList(logs, 3).forEach(Host::crash);
    cutLogsBefore(logs, () -> user.edit("doc", "second", 0));
    acceptLoss();
    cluster.enqueueAtOnce("new", 50);

    for (int node = 1; node <= 3; node++) {
      cluster.lead(node);
      assertThat(user.contents().stream().filter(job -> !job.contains("filler")))
          .doesNotHaveDuplicates()
          .contains("second DEAD");
    }
  }

  @Test
  void aJobThatWasNotEditedCarriesOn() throws IOException {
    cutLogsBefore(3, () -> user.run("doc", Outcome.Action.FAIL));
    acceptLoss();

    assertThat(shown()).containsExactly("first WAITING");
  }

  @Test
  void aLogThatTheLeaderHasRefilledIsAWholeCopyAgain() throws IOException {
    cutLogsBefore(1, () -> user.edit("doc", "second", 0));
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.subList(1, 3).forEach(host -> host.drive().wipe());
    cluster.hosts.forEach(Host::start);
    acceptLoss();

    assertThat(shown()).containsExactly("second WAITING");
  }

  private void cutLogsBefore(int logs, Runnable change) throws IOException {
    user.enqueue("marker", MARK);
    change.run();
    cluster.world.runFor(4_000);
    cluster.hosts.subList(0, logs).forEach(Host::crash);
    for (Host<LogNode> host : cluster.hosts.subList(0, logs)) {
      Disasters.garbleIn("wal", host, MARK);
    }
    cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
  }

  private void acceptLoss() {
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(10_000);
    cluster.world.await(
        "the salvage", () -> cluster.hosts.stream().noneMatch(Disasters::hasSetAside), 60_000);
  }

  private List<String> shown() {
    return cluster.lookUp("doc").stream()
        .map(view -> ShardUser.payloadOf(view) + " " + view.state())
        .toList();
  }
}
