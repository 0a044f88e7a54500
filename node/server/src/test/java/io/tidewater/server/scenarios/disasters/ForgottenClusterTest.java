package io.tidewater.server.scenarios.disasters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ForgottenClusterTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private boolean starved = true;

  @Test
  void aNodeWithADamagedMapOpensTheReplicaThatItsControlGroupWaitsFor() throws IOException {
    cluster.enqueue("job");
    cluster.hosts.forEach(Host::crash);
    Drive drive = cluster.host(2).drive();
    drive.wipe();
    drive.open("control/map").write(0, ByteBuffer.wrap("not a map".repeat(10).getBytes(UTF_8)));

    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();

    assertThat(cluster.lookUp("job")).hasSize(1);
  }

  @Test
  void aNodeWithADamagedIdentityAndMapJoinsPeersThatHaveNoLeader() {
    cluster.enqueue("job");
    Drive drive = cluster.host(2).drive();
    cluster.host(2).crash();
    drive.wipe();
    // Its replica of the control group stays empty, so that cannot name the cluster either.
    cluster
        .world
        .network()
        .tap((_, to, message) ->
            !(starved && to == 2 && message instanceof ConsensusMessage.Replication));
    cluster.host(2).start();
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(Host::crash);
    starved = false;
    drive.garble("control/identity", 9);
    drive.garble("control/map", 9);

    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();

    assertThat(cluster.lookUp("job")).hasSize(1);
  }
}
