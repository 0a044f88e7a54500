package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.ballast.Ballast;
import io.tidewater.platform.DiskFile;
import io.tidewater.world.Drive;
import io.tidewater.world.World;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class IndexRoomTest {
  private static final int MEBIBYTE = 1 << 20;

  private final Drive drive =
      new World(1)
          .addHost(
              1,
              _ -> {
                throw new AssertionError("the host is never started");
              })
          .drive();
  private final IndexRoom room = new IndexRoom(drive);

  @Test
  void aFullDiskHasRoomForANewIndexBeforeAndAfterItsBallastIsSpent() throws IOException {
    room.keep();
    try (DiskFile piece = drive.open("ballast-1")) {
      piece.write(0, Ballast.noise(MEBIBYTE, 1));
    }
    for (int damage = 0; damage < 2; damage++) {
      drive.setCapacityBytes(drive.usedBytes());
      room.use();
      room.use();
      room.keep();
      assertThat(drive.usableBytes()).isEqualTo(MEBIBYTE);
    }
  }

  @Test
  void soDoesOneThatReportsRoomWhichItWillNotGive() throws IOException {
    room.keep();
    drive.setCapacityBytes(drive.usedBytes());
    drive.overstateRoomBy(MEBIBYTE);
    room.use();
    assertThat(drive.usedBytes()).isZero();
  }
}
