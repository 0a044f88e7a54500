package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.*;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.ReadableFile;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path folder;

  @Test
  @EnabledOnOs(OS.LINUX)
  void writingThroughTheCacheAndPastItInTurnLeaksNoMemory(@TempDir Path root) throws IOException {
    byte[] bytes = new byte[512 << 10];
    try (DataDirectory disk = DataDirectory.lock(root);
        DiskFile file = disk.open("wal/0")) {
      long before = residentBytes();
      for (int i = 0; i < 600; i++) {
        file.write(4096, ByteBuffer.wrap(bytes));
        file.writeUncached(0, ByteBuffer.wrap(bytes, 0, 4096));
      }
      assertThat(residentBytes() - before).isLessThan(150 << 20);
    }
  }

  private static long residentBytes() throws IOException {
    return 4096 * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
  }

  @Test
  void aLongWritePastTheCacheReadsBackWhole(@TempDir Path root) throws IOException {
    byte[] written = new byte[300 * 4096];
    new Random(1).nextBytes(written);
    try (DataDirectory disk = DataDirectory.lock(root);
        DiskFile file = disk.open("wal/0")) {
      ByteBuffer aligned = ByteBuffer.allocateDirect(written.length + 4096).alignedSlice(4096);
      file.writeUncached(4096, aligned.put(written).flip());
      ByteBuffer read = ByteBuffer.allocate(written.length);
      file.read(4096, read);
      assertThat(read.array()).isEqualTo(written);
    }
  }

  @Test
  void aHoleReadsAsZerosAndSparesItsNeighbours(@TempDir Path root) throws IOException {
    byte[] expected = new byte[6 << 20];
    new Random(1).nextBytes(expected);
    try (DataDirectory disk = DataDirectory.lock(root);
        DiskFile file = disk.open("spill/1-1")) {
      file.write(0, ByteBuffer.wrap(expected));
      file.sync();
      assertThat(file.usedBytes()).isEqualTo(expected.length);
      assumeTrue(file.punch(4096, 5 << 20));
      assertThat(file.usedBytes()).isBetween((1L << 20) + 4096, 2L << 20);
      Arrays.fill(expected, 4096, 5 << 20, (byte) 0);
      assertThat(Files.readAllBytes(root.resolve("spill/1-1"))).isEqualTo(expected);
    }
  }

  @Test
  void aSharedFileOutlastsItsPlaceInTheListButNotItsDeletion(@TempDir Path root)
      throws IOException {
    try (DataDirectory disk = DataDirectory.lock(root)) {
      byte[] bytes = new byte[1_200_000];
      new SplittableRandom(1).nextBytes(bytes);
      try (DiskFile file = disk.open("spill/first")) {
        file.write(0, ByteBuffer.wrap(bytes));
      }

      ByteBuffer read = ByteBuffer.allocate(2 * bytes.length);
      try (ReadableFile first = disk.openShared("spill/first")) {
        for (int i = 0; i <= OpenFiles.FILES_MAX; i++) {
          disk.openShared("spill/" + i).close();
        }
        first.read(7, read);
        assertThat(read.flip().equals(ByteBuffer.wrap(bytes).position(7))).isTrue();
      }

      disk.openShared("spill/first").close();
      disk.delete("spill/first");
      try (ReadableFile second = disk.openShared("spill/first")) {
        second.read(0, read.clear());
        assertThat(read.position()).isZero();
      }
      disk.closeFiles();
    }
  }

  @Test
  void whatAnEarlierProcessLeftIsSyncedWithItsNames(@TempDir Path scratch) throws IOException {
    try (DataDirectory disk = DataDirectory.lock(folder)) {
      disk.open("control/map").close();
      disk.open("index/blobs/0a").close();

      assertThat(Syncs.during(scratch, disk::syncAll))
          .containsAll(
              Stream.of(
                      "..", "", "control", "control/map", "index", "index/blobs", "index/blobs/0a")
                  .map(name -> folder.resolve(name).normalize())
                  .toList());
    }
  }

  @Test
  void oldAndNewFilesArePrivate() throws IOException {
    Files.createDirectories(folder.resolve("control"));
    Files.writeString(folder.resolve("control/identity"), "");
    for (String name : List.of("", "control", "control/identity")) {
      Files.setPosixFilePermissions(
          folder.resolve(name), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    try (DataDirectory disk = DataDirectory.lock(folder)) {
      disk.open("spill/1-1").close();
    }

    try (Stream<Path> paths = Files.walk(folder)) {
      assertThat(paths)
          .hasSize(6)
          .allSatisfy(path ->
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                  .endsWith("------"));
    }
  }

  @Test
  void aLockedDirectoryIsRefusedUntilItIsClosed() throws IOException {
    try (var _ = DataDirectory.lock(folder)) {
      assertThatThrownBy(() -> DataDirectory.lock(folder)).hasMessageContaining("is locked");
    }
    DataDirectory.lock(folder).close();
  }

  @Test
  void aDirectoryOfOtherFilesIsRefusedAndLeftAlone() throws IOException {
    Files.writeString(folder.resolve("thesis.tex"), "");
    assertThatThrownBy(() -> DataDirectory.lock(folder)).hasMessageContaining("thesis.tex");
    assertThat(folder.toFile().list()).containsExactly("thesis.tex");
  }

  @Test
  void largeBuffersAreWrittenWholeAndReadsStopAtTheEnd() throws IOException {
    byte[] bytes = new byte[3_000_001];
    new Random(1).nextBytes(bytes);
    try (DataDirectory disk = DataDirectory.lock(folder);
        DiskFile file = disk.open("spill/3/a")) {
      file.write(5, ByteBuffer.wrap(bytes));
      ByteBuffer into = ByteBuffer.allocate(4_000_000);
      file.read(5, into);
      assertThat(into.flip()).isEqualTo(ByteBuffer.wrap(bytes));
      assertThat(disk.list("spill/3")).containsExactly("a");
    }
  }

  @Test
  void aFullDiskIsToldFromOtherFailures() throws IOException {
    assumeTrue(Files.exists(Path.of("/dev/full")));
    try (DiskFile file = new ChannelFile(Path.of("/dev/full"))) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(DiskFullException.class);
    }
    assertThat(FullDisk.explain(folder.resolve("a"), new IOException("Input/output error")))
        .isNotInstanceOf(DiskFullException.class);
  }

  @Test
  void aLogIsLinkedOrCopiedWithinTheQuotaAndOtherwiseMoved() throws IOException {
    try (DataDirectory disk = DataDirectory.lock(folder)) {
      for (String name : List.of("wal/1", "wal/2")) {
        try (DiskFile file = disk.open(name)) {
          file.write(0, ByteBuffer.allocate(8_192));
        }
      }
      disk.link("wal/1", "spill/log-1");
      long usedBytes = disk.usedBytes("");

      for (int times = 0; times < 2; times++) {
        SetAside.begin(disk, Set.of(), usedBytes + 8_192);
        SetAside.finish(disk);
        assertThat(disk.list("wal")).hasSize(times == 0 ? 2 : 0);
        assertThat(disk.usedBytes("")).isEqualTo(usedBytes + 8_192);
      }
      assertThat(disk.usedBytes("damaged/1")).isEqualTo(2 * 8_192);
      assertThat(disk.usedBytes("absent")).isZero();
    }
  }

  @Test
  void aDiscardThatACrashCutShortIsFinishedAndKeepsTheIdentityAndTheLog() throws IOException {
    try (DataDirectory disk = DataDirectory.lock(folder)) {
      for (String name : List.of("control/identity", "wal/1", "spill/1-1", "index/CURRENT")) {
        disk.open(name).close();
      }
      SetAside.begin(disk, Set.of(), 300 << 20);
      Files.move(folder.resolve("discarding/spill"), folder.resolve("spill"));
    }

    try (DataDirectory disk = DataDirectory.lock(folder)) {
      disk.openIndex(32 << 20, 300 << 20).close();

      assertThat(disk.list("")).doesNotContain("spill", "discarding").contains("control", "index");
      assertThat(disk.list("wal")).containsExactly("1");
      assertThat(disk.list("damaged/1")).contains("index", "spill", "wal");
      SetAside.on(disk).getFirst().delete();
      assertThat(disk.list("")).doesNotContain("damaged", "deleting");
    }
  }

  @Test
  void anIndexThatIsMissingBesideALogCountsAsDamaged() throws IOException {
    try (DataDirectory disk = DataDirectory.lock(folder)) {
      disk.open("wal/1").close();
      assertThatThrownBy(() -> disk.openIndex(32 << 20, 300 << 20))
          .isInstanceOf(DamagedIndexException.class);
    }
  }

  @Test
  void ballastThatIsOnlyReservedCountsAsUsed() throws IOException {
    try (DataDirectory disk = DataDirectory.lock(folder)) {
      long usedBytes = disk.usedBytes("");
      try (DiskFile file = disk.open("ballast-1")) {
        assumeTrue(file.allocate(0, 1 << 20), "this file system reserves nothing");
        assertThat(file.size()).isEqualTo(1 << 20);
      }
      assertThat(disk.usedBytes("")).isEqualTo(usedBytes + (1 << 20));
    }
  }
}
