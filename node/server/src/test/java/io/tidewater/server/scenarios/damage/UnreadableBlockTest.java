package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DiskFile;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block with a job's only copy cannot be read, while most jobs around it are removed. */
class UnreadableBlockTest {
  private static final String VICTIM = "job100";

  private final OnlyCopy node = new OnlyCopy(1);
  private final List<String> left = new ArrayList<>();
  private final ByteBuffer content = ByteBuffer.allocate(DiskFile.BLOCK_BYTES);
  private String file = "";
  private int block;

  @ParameterizedTest(name = "in a kept segment: {0}")
  @ValueSource(booleans = {false, true})
  void theJobOutlastsCompactionAndRunsOnceTheBlockComesBack(boolean links) throws IOException {
    breakBlockAndThinOut(links);
    node.host.crash();
    node.host.start();
    node.world.runFor(30_000);
    assertThat(node.drive.fileSizes()).containsKey(file);

    node.drive.open(file).write(block, content.flip());
    node.world.runFor(60_000);

    assertThat(node.drive.fileSizes()).as("it is compacted then").doesNotContainKey(file);
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(left);
  }

  @ParameterizedTest(name = "in a kept segment: {0}")
  @ValueSource(booleans = {false, true})
  void theFileGoesOnceThatJobIsCancelled(boolean links) throws IOException {
    breakBlockAndThinOut(links);

    node.cluster.cancel(SmallCluster.QUEUE, VICTIM);
    node.world.runFor(60_000);

    assertThat(node.drive.fileSizes()).doesNotContainKey(file);
    left.remove(VICTIM);
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(left);
  }

  private void breakBlockAndThinOut(boolean links) throws IOException {
    if (!links) {
      node.drive.refuseLinks();
    }
    node.drive.refusePunches();
    List<String> ids = OnlyCopy.ids("job", 600);
    node.save(ids);
    node.turnTheLogOver();
    OnlyCopy.Place place = node.find("spill", OnlyCopy.payloadOf(VICTIM));
    file = place.file();
    block = (place.offset() + 2_000) / DiskFile.BLOCK_BYTES * DiskFile.BLOCK_BYTES;
    node.drive.open(file).read(block, content);
    node.drive.breakSector(file, block);
    for (String id : ids) {
      if (id.endsWith("0")) {
        left.add(id);
      } else {
        node.cluster.cancel(SmallCluster.QUEUE, id);
      }
    }
    node.world.runFor(60_000);
    assertThat(node.drive.fileSizes()).containsKey(file);
    assertThat(node.drive.usedBytes("spill")).as("other files shrink").isLessThan(1_500_000);
  }
}
