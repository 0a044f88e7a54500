package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.ballast.Ballast;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.SetAside;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BallastTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aNewBallastSurvivesAPowerCut(long seed) {
    Host<LogNode> host = new LogCluster(seed, 4_000_000).host(1);
    long heldBytes = host.program().ballast.heldBytes();
    host.powerLoss();
    assertThat(host.drive().fileSizes()).containsEntry("ballast", (int) heldBytes);
  }

  @Test
  void itHoldsAFileForEachMebibyte() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    host.program().ballast.want(3 << 20);
    host.program().ballast.level();
    assertThat(host.drive().fileSizes().subMap("ballast", "ballasu").values())
        .containsExactly(1 << 20, 1 << 20, 1 << 20);
  }

  @Test
  void itGivesWayToTheCopyOfADamagedLogInAFullQuota() throws IOException {
    Host<LogNode> host = new LogCluster(1, 4_000_000).host(1);
    Disk disk = host.program().ballast.platform().disk();
    try (DiskFile file = disk.open("spill/x")) {
      file.write(0, ByteBuffer.allocate((int) (3_950_000 - disk.usedBytes(""))));
    }

    SetAside.copyOfLog(disk, Set.of(1), Set.of());

    assertThat(disk.list("damaged/1/wal")).isEqualTo(disk.list("wal"));
    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(4_000_000);
  }

  @ParameterizedTest(name = "{0} bytes, with a hole of {1}")
  @CsvSource({"1000, 0", "20000, 0", "20000, 8192"})
  void aDeletedFileGivesBackAllThatItTook(int fileBytes, int holeBytes) throws IOException {
    LogCluster cluster = new LogCluster(1, 4_000_000);
    Host<LogNode> host = cluster.host(1);
    Drive drive = host.drive();
    Ballast ballast = host.program().ballast;
    Disk disk = ballast.platform().disk();
    long heldBytes = ballast.heldBytes();
    drive.setCapacityBytes(drive.usedBytes());
    try (DiskFile file = disk.open("spill/x")) {
      file.write(0, ByteBuffer.allocate(fileBytes));
      file.punch(0, holeBytes);
    }
    assertThat(ballast.heldBytes()).isEqualTo(heldBytes - fileBytes + holeBytes);
    disk.delete("spill/x");
    assertThat(ballast.heldBytes()).isEqualTo(heldBytes);
    assertThat(drive.usableBytes()).isZero();
  }
}
