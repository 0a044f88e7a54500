package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.world.Drive;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTest {
  @ParameterizedTest(name = "with the map damaged too: {0}")
  @ValueSource(booleans = {false, true})
  void anIdentityFileThatCannotBeMendedOnAFullDiskKeepsNoNodeDown(boolean mapToo)
      throws IOException {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.world.runFor(100);
    cluster.machine(2).crash();
    Drive drive = cluster.machine(2).drive();
    drive.garble("control/identity", 9);
    if (mapToo) {
      drive.garble("control/map", 9);
    }
    drive.setCapacityBytes(drive.usedBytes());

    assertThat(Identity.establish(drive, 2, new SplittableRandom(1)).node()).isEqualTo(2);
    assertThat(Identity.FILE.read(drive)).as("it found no room").isNull();
  }
}
