package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreeSpaceTest {
  private static final long OTHER_TYPE = 0x9123683EL;

  @Test
  void onlyRootOnExtHasTheBlocksThatAreKeptForIt() {
    assertThat(FreeSpace.usableBytes(fullButForReserve(FreeSpace.EXT_TYPE), true, null))
        .isEqualTo(1_000 * 4_096);
    assertThat(FreeSpace.usableBytes(fullButForReserve(FreeSpace.EXT_TYPE), false, null)).isZero();
    assertThat(FreeSpace.usableBytes(fullButForReserve(OTHER_TYPE), true, null)).isZero();
  }

  /** The figures are those of a real ext4 of 500 MB, which root had filled. */
  @Test
  void aSmallExtThatIsFullHasNoRoomForRoot(@TempDir Path sys) throws IOException {
    assertThat(FreeSpace.ownBlocksAt(sys, sys)).isNull();
    Path device = Files.createDirectories(sys.resolve("fs/ext4/loop7"));
    Files.writeString(device.resolve("reserved_clusters"), "2560\n");
    Path numbers = Files.createDirectories(sys.resolve("dev/block"));
    Files.createSymbolicLink(numbers.resolve(FreeSpace.deviceOf(sys)), device);
    var system =
        new Libc.FileSystem(FreeSpace.EXT_TYPE, 4_096, 115_704, 2_560, 0, 128_000, 127_986);
    assertThat(FreeSpace.usableBytes(system, true, FreeSpace.ownBlocksAt(sys, sys))).isZero();
  }

  private static Libc.FileSystem fullButForReserve(long type) {
    return new Libc.FileSystem(type, 4_096, 2_000_000, 5_096, 0, 500_000, 400_000);
  }

  @ParameterizedTest(name = "{1} of {0} inodes")
  @CsvSource({"9000, 0, 0", "9000, 14, 10", "9000, 2000, 4096", "0, 0, 4096", "-1, -1, 4096"})
  void bytesCountOnlyAsFarAsThereAreInodesForThem(long inodes, long freeInodes, long mebibytes) {
    var system =
        new Libc.FileSystem(OTHER_TYPE, 4_096, 1 << 21, 1 << 20, 1 << 20, inodes, freeInodes);
    assertThat(FreeSpace.usableBytes(system, false, null)).isEqualTo(mebibytes << 20);
  }

  @Test
  @EnabledOnOs(
      value = OS.LINUX,
      architectures = {"amd64", "aarch64"})
  void theKernelsFiguresAreReadAsJavaReadsThem(@TempDir Path folder) throws IOException {
    Libc.FileSystem system = Objects.requireNonNull(Libc.statfs(folder));
    assertThat(system.blocks() * system.blockBytes())
        .isEqualTo(Files.getFileStore(folder).getTotalSpace());
  }
}
