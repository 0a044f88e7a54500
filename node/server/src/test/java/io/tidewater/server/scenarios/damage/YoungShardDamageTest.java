package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Shards that have written no checkpoint have nothing in the index that names their peers. */
class YoungShardDamageTest {
  @Test
  void aNodeWithPeersAndNoRoomToCopyItsDamagedLogMovesIt() throws IOException {
    var cluster = new SmallCluster(1, 3, machine -> HostedNode.in("", 16 << 20, machine));
    OnlyCopy.ids("job", 30).forEach(cluster::enqueue);
    Host<HostedNode> host = cluster.host(3);
    Drive drive = host.drive();
    cluster.world.runFor(200);
    host.crash();
    OnlyCopy.Place place = OnlyCopy.find(drive, "wal", "job15");
    drive.garble(place.file(), place.offset());
    drive.list("").stream().filter(name -> name.startsWith("ballast")).forEach(drive::delete);
    drive.setCapacityBytes(drive.usedBytes());
    host.mayStopOn(UncheckedIOException.class::isInstance);
    host.onStop(reason -> {
      DamagedIndexException damage = DamagedIndexException.behind(reason);
      assertThat(damage).as("%s", reason).isNotNull();
      drive.setAside(Objects.requireNonNull(damage), 16 << 20);
      cluster.world.afterMillis(10, host::start);
    });

    host.start();
    cluster.world.runFor(10_000);

    assertThat(cluster.node(3).stats(false).replicas())
        .hasSize(4)
        .allMatch(replica -> replica.leader() != 0);
    assertThat(drive.list("damaged")).isEmpty();
  }
}
