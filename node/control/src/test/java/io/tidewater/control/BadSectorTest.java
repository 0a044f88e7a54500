package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadSectorTest {
  @ParameterizedTest
  @ValueSource(strings = {"control/identity", "control/map"})
  void anUnreadableControlFileKeepsNoNodeDown(String file) {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.world.runFor(100);
    cluster.machine(2).crash();
    cluster.machine(2).drive().breakSector(file, 0);
    cluster.configuredIds.put(2, 0);
    cluster.machine(2).start();
    assertThat(cluster.machine(2).isUp()).isTrue();
    cluster.awaitSteady();
    assertThat(cluster.node(2).id()).isEqualTo(2);
    assertThat(cluster.node(2).shards).hasSize(3);
  }
}
