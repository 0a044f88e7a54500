package io.tidewater.server.scenarios.damage;

import static io.tidewater.server.scenarios.OnlyCopy.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.server.scenarios.OnlyCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one copy, a read that fails costs at most the jobs in a sector that stays unreadable. */
class FailingReadsTest {
  private final OnlyCopy node = new OnlyCopy(1);
  private final List<String> ids = ids("job", 600);

  @ParameterizedTest(name = "{0} in a row")
  @ValueSource(ints = {3, 40, 400})
  void readsOfTheLogThatFailInASpillCostNoJob(int failures) {
    node.drive.refuseLinks();
    node.save(ids.subList(0, 100));
    node.drive.failReads("wal", failures);
    for (int i = 0; node.drive.readsToFail() == failures; i++) {
      node.save("filler" + i, "x".repeat(4_000));
      node.world.runFor(50);
    }
    node.world.runUntil(() -> node.drive.readsToFail() == 0, 30_000);
    node.drive.failReads("wal", 0);
    node.awaitRecovery();
    assertThat(node.drain()).containsAll(ids.subList(0, 100));
  }

  @ParameterizedTest(name = "{0} in a row")
  @ValueSource(ints = {1, 2, 3, 40})
  void readsThatFailInASalvageCostNoJob(int failures) {
    saveToSpillFiles();
    node.loseIndex(true);
    node.drive.failReads("damaged/1/spill", failures);
    node.salvageAndRedrive();
    assertThat(node.drive.readsToFail()).isZero();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest(name = "after {0} that succeed")
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aReadOfTheOldIndexThatFailsNeitherRevivesAJobNorEndsItsWait(int passing) {
    node.drive.refuseLinks();
    node.save(ids);
    List<String> done = node.work(100, 1_000);
    LeaseToken held = node.cluster.lease(600_000).getFirst();
    node.world.runFor(3_000);
    node.turnTheLogOver();
    String waiting =
        ids.stream().filter(id -> JobKey.hashOf(id) == held.key().hash()).findAny().orElseThrow();

    node.drive.failReadsAfter("damaged/1/index", passing, 1);
    node.loseIndex(true);
    node.salvageAndRedrive();

    assertThat(node.drive.readsToFail()).isZero();
    done.add(waiting);
    done.addAll(node.drain());
    assertThat(done).doesNotHaveDuplicates().hasSameElementsAs(ids);
  }

  @Test
  void jobsThatCouldNotBeReadForAWhileRunAfterwards() {
    saveToSpillFiles();
    node.drive.failReads("spill", Integer.MAX_VALUE);
    List<String> done = node.drain();
    assertThat(done.size()).isLessThan(ids.size());
    node.drive.failReads("spill", 0);
    done.addAll(node.drain());
    assertThat(done).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aBadSectorInASpareFileOfTheLogCostsNothing() {
    node.save(ids.subList(0, 10));
    node.host.crash();
    node.drive.breakSector("wal/1", 100_000);
    node.drive.breakSector("wal.synced", 0);
    node.host.start();
    node.awaitRecovery();
    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids.subList(0, 10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal", "spill"})
  void aBadSectorCostsOnlyTheJobsInItsBlock(String folder) throws IOException {
    saveToSpillFiles();
    String victim = folder.equals("wal") ? "job590" : "job100";
    node.host.crash();
    OnlyCopy.Place place = node.find(folder, OnlyCopy.payloadOf(victim));
    node.drive.breakSector(place.file(), place.offset() + 2_000);
    node.host.start();
    node.world.runUntil(node.host::isUp, 1_000);
    assertThat(node.host.isUp()).isTrue();
    node.salvageAndRedrive();
    assertThat(node.drain()).doesNotContain(victim).hasSizeGreaterThanOrEqualTo(ids.size() - 3);
  }

  private void saveToSpillFiles() {
    node.drive.refuseLinks();
    node.save(ids);
    node.world.runFor(2_000);
  }

  @Test
  void theJobsOfABadSectorRunOnceItCanBeReadAgain() throws IOException {
    saveToSpillFiles();
    OnlyCopy.Place place = node.find("spill", OnlyCopy.payloadOf("job100"));
    int block = (place.offset() + 2_000) / DiskFile.BLOCK_BYTES * DiskFile.BLOCK_BYTES;
    ByteBuffer content = ByteBuffer.allocate(DiskFile.BLOCK_BYTES);
    node.drive.open(place.file()).read(block, content);
    node.drive.breakSector(place.file(), block);
    node.world.runFor(30_000);
    assertThat(node.cluster.lookUp("job100").getFirst().lastError()).startsWith("damaged");

    node.drive.open(place.file()).write(block, content.flip());
    node.world.runFor(30_000);

    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }
}
