package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import org.junit.jupiter.api.Test;

class MapOnFullDiskTest {
  @Test
  void aNodeWhoseDiskAnotherProgramHasFilledStillSavesItsMap() {
    var cluster = new SmallCluster(1);
    cluster.start(4);
    cluster.awaitReady();
    cluster.world.runFor(10_000);
    cluster.host(4).drive().setCapacityBytes(cluster.host(4).drive().usedBytes());
    long before = cluster.node(4).topology().map().version();

    cluster.ask(1, new ControlRequest.SetDuty(1, 3, ClusterMap.Duty.DRAINING));
    cluster.world.await(
        "it hears", () -> cluster.node(4).topology().map().version() > before, 2_000);
    cluster.world.runFor(100);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.host(4).start();

    assertThat(cluster.node(4).topology().map().version()).isGreaterThan(before);
  }
}
