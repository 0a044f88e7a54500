package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest.Subscribe;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A graceful stop with no dispatcher left to hand jobs to. */
class LoneStopTest {
  /** More than three nodes are offered slots for, so some are left whichever nodes dispatch. */
  private static final int JOBS = 700;

  private final List<LeaseToken> leases = new ArrayList<>();

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {1, 3})
  void noRunningJobStartsAgainAfterEveryNodeHasRestarted(int nodes) {
    var cluster = new SmallCluster(1, nodes, HostedNode::on);
    cluster.world.runFor(1_000);
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("job" + i);
    }
    // A job starts every 20 ms or so, before the stop and during it.
    for (int step = 0; cluster.hosts.stream().anyMatch(Host::isUp); step++) {
      assertThat(step).as("it stops within three seconds").isLessThan(60 + 150);
      for (Host<HostedNode> host : cluster.hosts.stream().filter(Host::isUp).toList()) {
        if (step == 60) {
          host.execute(life -> life.node().beginStop());
        }
        if (host.program().node().mayStop()) {
          host.powerLoss();
        } else {
          subscribe(host, step + 1, 1);
        }
      }
      cluster.world.runFor(20);
    }
    List<LeaseToken> running = List.copyOf(leases);
    assertThat(running).hasSizeBetween(50, JOBS - 1);

    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    cluster.hosts.forEach(host -> subscribe(host, 1_000, JOBS));
    cluster.world.runFor(5_000);

    assertThat(leases).extracting(LeaseToken::key).doesNotHaveDuplicates().hasSize(JOBS);
    assertThat(cluster.tellShard(Outcome.of(running.getLast(), Outcome.Action.COMPLETE)))
        .isEqualTo(Outcome.Status.OK);
  }

  private void subscribe(Host<HostedNode> host, long number, int slots) {
    host.connect(
            message -> {
              if (message instanceof WorkerReply.Deliveries got) {
                got.jobs().forEach(job -> leases.add(job.lease()));
              }
            })
        .send(new Subscribe(number, SmallCluster.QUEUE, List.of(), slots, 60_000, List.of()));
  }
}
