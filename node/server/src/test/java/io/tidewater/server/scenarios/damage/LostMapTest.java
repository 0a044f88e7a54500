package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NodeStats;
import io.tidewater.server.scenarios.OnlyCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only node loses both files that hold the cluster's map. */
class LostMapTest {
  private final OnlyCopy node = new OnlyCopy(1);
  private final List<String> ids = OnlyCopy.ids("job", 50);
  private final Map<String, byte[]> olderCopies = new HashMap<>();

  @BeforeEach
  void loseTheMap() throws IOException {
    node.turnTheLogOver();
    for (String file : List.of("control/map", "control/state")) {
      byte[] bytes = new byte[node.drive.fileSizes().getOrDefault(file, 0)];
      node.drive.open(file).read(0, ByteBuffer.wrap(bytes));
      olderCopies.put(file, bytes);
    }
    node.save(ids);
    node.turnTheLogOver();
    node.host.crash();
    for (String file : olderCopies.keySet()) {
      node.drive.garble(file, 5);
    }
    node.host.start();
    node.world.runFor(15_000);
  }

  @Test
  void theNodeSaysSo() {
    assertThat(node.cluster.node(1).stats(false).replicas())
        .map(NodeStats.Replica::trouble)
        .anyMatch(trouble -> trouble.contains("has lost the cluster's map"));
  }

  @Test
  void itsJobsRunOnceACopyOfThoseFilesIsPutBack() throws IOException {
    node.host.crash();
    for (var copy : olderCopies.entrySet()) {
      node.drive.delete(copy.getKey());
      node.drive.open(copy.getKey()).write(0, ByteBuffer.wrap(copy.getValue()));
    }
    node.host.start();
    node.acceptRisk();
    node.awaitRecovery();

    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void anOperatorCanLetItGoOnWithNoSuchCopy() {
    node.acceptRisk();
    node.world.runFor(30_000);

    assertThat(node.cluster.node(1).ready()).isTrue();
    assertThat(node.drain()).as("no job starts unasked").isEmpty();
    node.redriveSalvaged();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }
}
