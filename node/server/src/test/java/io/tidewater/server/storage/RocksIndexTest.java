package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.platform.Index.Change;
import io.tidewater.platform.Index.Delete;
import io.tidewater.platform.Index.DeleteRange;
import io.tidewater.platform.Index.Put;
import io.tidewater.platform.Index.PutBlob;
import io.tidewater.world.Drive;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksIndexTest {
  @TempDir Path folder;

  private long usableBytes = Long.MAX_VALUE;

  private RocksIndex open() throws IOException {
    return new RocksIndex(folder, 32 << 20, 300 << 20, () -> usableBytes);
  }

  private static byte[] prefix(long number) {
    return ByteBuffer.allocate(12).putInt(1).putLong(number).array();
  }

  private static byte[] key(long number, int suffix) {
    return ByteBuffer.allocate(16).put(prefix(number)).putInt(suffix).array();
  }

  private static List<Change> puts(int from, int to) {
    return IntStream.range(from, to)
        .<Change>mapToObj(i -> new Put(key(2L * i, 0), prefix(i)))
        .toList();
  }

  /** The second call sees no write since the first, and starts a flush. */
  private static void flush(RocksIndex index) throws IOException {
    index.tidy();
    index.tidy();
  }

  @Test
  void onAFullDiskItOpensAndReadsAndThenWritesInLittleRoom() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 10));
    }
    usableBytes = 0;
    try (RocksIndex index = open()) {
      assertThat(index.get(key(2, 0))).isEqualTo(prefix(1));
      assertThatThrownBy(() -> index.write(puts(10, 20))).isInstanceOf(DiskFullException.class);
      assertThat(index.get(key(20, 0))).isNull();
      usableBytes = 2 << 20;
      for (int from = 10; from <= 100_000; from += 1_000) {
        index.write(puts(from, from + 1_000));
      }
    }
    usableBytes = 0;
    try (RocksIndex index = open()) {
      assertThat(index.get(key(20, 0))).isEqualTo(prefix(10));
      assertThat(index.get(key(200_000, 0))).isEqualTo(prefix(100_000));
    }
  }

  @Test
  void roomThatWasMadeForOneLargeWriteStartsNoCompaction() throws IOException {
    try (RocksIndex index = open()) {
      for (int round = 0; round < 8; round++) {
        usableBytes = 0;
        assertThatThrownBy(() -> index.write(puts(0, 100_000)))
            .isInstanceOf(DiskFullException.class);
        usableBytes = 32 << 20;
        index.write(puts(0, 100_000));
        index.tidy();
      }
      try (Stream<Path> files = Files.list(folder)) {
        assertThat(files.filter(file -> file.toString().endsWith(".sst"))).hasSize(7);
      }
    }
  }

  @Test
  void itDoesNotTryToReplayALargeLogInLittleRoom() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 100_000));
    }
    usableBytes = 1 << 20;
    try (RocksIndex index = open()) {
      assertThat(index.get(key(2, 0))).isEqualTo(prefix(1));
      assertThatThrownBy(() -> index.write(puts(0, 1))).isInstanceOf(DiskFullException.class);
      usableBytes = 8 << 20;
      index.write(puts(0, 1));
    }
  }

  @Test
  void rowsThatChangeAgainAndAgainOnAFullDiskTakeBoundedRoom() throws IOException {
    usableBytes = 4 << 20;
    try (RocksIndex index = open()) {
      for (int round = 0; round < 40; round++) {
        if (index.bytesToShed() > 0) {
          assertThat(index.bytesToShed()).isLessThan(usableBytes);
          index.shed();
        }
        index.write(puts(0, 10_000));
        index.tidy();
      }
      assertThat(index.diskBytes()).isLessThan(usableBytes);
    }
  }

  /** The tables that it writes are small, which keeps each step of the next shedding small. */
  @Test
  void aLargeIndexWhoseRowsChangeAllOverShedsInLittleRoom() throws IOException {
    usableBytes = 4 << 20;
    int rows = 10_000;
    try (RocksIndex index = open()) {
      for (int from = 0; from < 3 * rows / 2; from += 250) {
        index.write(
            IntStream.range(from, from + 250)
                .<Change>mapToObj(i -> new Put(key(i * 7_919L % rows, 0), new byte[1_000]))
                .toList());
        if (index.bytesToShed() > 0) {
          assertThat(index.bytesToShed()).isLessThan(5 << 20);
          index.shed();
        }
      }
    }
    try (RocksIndex index = open()) {
      assertThat(index.diskBytes()).isBetween(1_000L * rows, 1_300L * rows);
    }
  }

  @Test
  void writesAndDeletionsSurviveARestart() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 120_000));
      flush(index);
      index.write(List.of(new Delete(key(200, 0)), new DeleteRange(prefix(0), prefix(100))));
    }
    try (RocksIndex index = open()) {
      assertThat(index.get(key(98, 0))).isNull();
      assertThat(index.get(key(100, 0))).isEqualTo(prefix(50));
      assertThat(index.get(key(200, 0))).isNull();
    }
  }

  @Test
  void hopsToTheKeysThatItsVisitorNames() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 200));
      List<byte[]> seen = new ArrayList<>();
      List<byte[]> hops = List.of(prefix(51), Index.NEXT, prefix(300));
      index.hop(
          prefix(0),
          prefix(300),
          row -> {
            seen.add(row.key());
            return hops.get(seen.size() - 1);
          });
      assertThat(seen).containsExactly(key(0, 0), key(52, 0), key(54, 0));
    }
  }

  @Test
  void scansInUnsignedOrderUntilTheBoundOrTheVisitorStops() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 200));
      index.write(List.of(new DeleteRange(prefix(126), prefix(130))));
      List<byte[]> seen = new ArrayList<>();
      index.scan(prefix(124), key(134, 0), row -> seen.add(row.key()));
      assertThat(seen).containsExactly(key(124, 0), key(130, 0), key(132, 0));
      seen.clear();
      index.scan(prefix(0), prefix(400), row -> !seen.add(row.key()));
      assertThat(seen).hasSize(1);
    }
  }

  @Test
  void damageInATableIsNeverTakenForAMiss() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 10_000));
    }
    try (RocksIndex index = open()) {
      while (largest(".log").toFile().length() > 0) {
        flush(index);
      }
    }
    flip(".sst", 0.2, 3);
    List<byte[]> all = IntStream.range(0, 10_000).mapToObj(i -> key(2L * i, 0)).toList();
    assertThatThrownBy(
            () -> {
              try (RocksIndex index = open()) {
                for (byte[] key : all) {
                  assertThat(index.get(key)).isNotNull();
                }
              }
            })
        .isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void damageInItsLogIsNotTakenForATornTail() throws IOException {
    try (RocksIndex index = open()) {
      for (int i = 0; i < 10; i++) {
        index.write(puts(100 * i, 100 * i + 100));
      }
    }
    flip(".log", 0.5, 3);
    assertThatThrownBy(this::open).isInstanceOf(DamagedIndexException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "MANIFEST", "CURRENT"})
  void aFlippedBitInAnyByteOfWhatItReplaysIsPutRight(String kind) throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 3));
      index.write(puts(3, 4));
    }
    Path file = largest(kind);
    byte[] sound = Files.readAllBytes(file);
    assertThat(sound).isNotEmpty();

    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      Files.write(file, flipped);
      RocksMender.mendLogs(folder, Long.MAX_VALUE);
      assertThat(file).as("byte %d", at).hasBinaryContent(sound);
    }
  }

  /** The state that a power cut leaves, if the second log was synced and the first one not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostWriteBeforeALaterOneIsNoticed(int keptWrites) throws IOException {
    long keptBytes;
    try (RocksIndex index = open()) {
      for (int i = 0; i < keptWrites; i++) {
        index.write(puts(i, i + 1));
      }
      keptBytes = Files.size(largest(".log"));
      index.write(puts(100, 200));
    }
    Path firstLog = largest(".log");
    try (RocksIndex index = open()) {
      index.write(puts(200, 201));
    }
    try (DiskFile log = new ChannelFile(firstLog)) {
      log.truncate(keptBytes);
    }

    assertThatThrownBy(this::open).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void itsOldLogIsWrittenAndSyncedAgainBeforeItOpens(@TempDir Path scratch) throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 100));
    }
    Path log = largest(".log");
    Files.setLastModifiedTime(log, FileTime.fromMillis(0));

    assertThat(Syncs.during(scratch, () -> open().close())).contains(log);
    assertThat(Files.getLastModifiedTime(log).toMillis()).isPositive();
  }

  @Test
  void aTornTailIsNoDamage() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 100));
    }
    Files.write(largest(".log"), prefix(-1), StandardOpenOption.APPEND);
    try (RocksIndex index = open()) {
      assertThat(index.get(key(198, 0))).isEqualTo(prefix(99));
    }
  }

  private static byte[] blob(int bytes) {
    byte[] blob = new byte[bytes];
    new SplittableRandom(bytes).nextBytes(blob);
    return blob;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000, 508 * 100, 3_000_001})
  void anyPartOfABlobIsReadAfterARestart(int bytes) throws IOException {
    byte[] blob = blob(bytes);
    try (RocksIndex index = open()) {
      index.write(List.of(new PutBlob(key(1, 0), blob)));
    }

    try (RocksIndex index = open()) {
      assertThat(index.read(key(1, 0), 0, bytes)).isEqualTo(blob);
      SplittableRandom random = new SplittableRandom(1);
      for (int i = 0; i < 2_000; i++) {
        int from = random.nextInt(bytes);
        int to = Math.min(bytes, from + 1 + random.nextInt(1_500));
        assertThat(index.read(key(1, 0), from, to)).isEqualTo(Arrays.copyOfRange(blob, from, to));
      }
    }
  }

  @Test
  void aDeletedBlobGivesItsRoomBackAtOnce() throws IOException {
    try (RocksIndex index = open()) {
      for (int i = 1; i <= 3; i++) {
        index.write(List.of(new PutBlob(key(i, 0), blob(1_000_000))));
      }
      long before = index.diskBytes();

      index.write(List.of(new Delete(key(1, 0)), new DeleteRange(key(2, 0), key(3, 0))));
      assertThat(before - index.diskBytes()).isBetween(2_000_000L, 2_100_000L);
      assertThat(folder.resolve("blobs").toFile().list()).hasSize(1);
      assertThat(index.read(key(1, 0), 0, 1)).isNull();
      assertThat(index.read(key(2, 0), 0, 1)).isNull();
      assertThat(index.read(key(3, 0), 0, 1)).isNotNull();
    }
  }

  @Test
  void aBlobWhoseWriteDidNotFinishIsDeletedAtTheNextStart() throws IOException {
    try (RocksIndex index = open();
        Blobs blobs = new Blobs(folder.resolve("blobs"), index)) {
      blobs.prepare(List.of(new PutBlob(key(1, 0), blob(100_000))));
      assertThat(folder.resolve("blobs")).isNotEmptyDirectory();
    }

    try (RocksIndex index = open()) {
      assertThat(index.read(key(1, 0), 0, 1)).isNull();
      assertThat(folder.resolve("blobs")).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "shifted", "cut", "lost"})
  void aDamagedBlobIsNeverRead(String damage) throws IOException {
    try (RocksIndex index = open()) {
      index.write(List.of(new PutBlob(key(1, 0), blob(100_000))));
    }
    Path file = folder.resolve("blobs").resolve(HexFormat.of().formatHex(key(1, 0)));
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "flipped" -> bytes[50_500] ^= 3;
      case "shifted" -> System.arraycopy(bytes, 512, bytes, 0, bytes.length - 512);
      default -> bytes = Arrays.copyOf(bytes, 50_500);
    }
    Files.write(file, bytes);
    if (damage.equals("lost")) {
      Files.delete(file);
    }

    try (RocksIndex index = open()) {
      assertThatThrownBy(() -> index.read(key(1, 0), 50_000, 50_200))
          .isInstanceOf(DamagedIndexException.class);
    }
  }

  /**
   * These bytes change a CRC32C by nothing, so with one more bit they change it as that bit does.
   */
  private static void damageLikeOneBit(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    byte[] change = HexFormat.of().parseHex("80783bf682000001");
    for (int i = 0; i < change.length; i++) {
      bytes[at + i] ^= change[i];
    }
    Files.write(file, bytes);
  }

  @Test
  void wideDamageInItsLogIsNotMendedAsOneBit() throws IOException {
    try (RocksIndex index = open()) {
      index.write(List.of(new Put(key(1, 0), new byte[1_000])));
    }
    damageLikeOneBit(largest(".log"), 500);
    assertThatThrownBy(() -> open().close()).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void wideDamageInABlobIsNotMendedAsOneBit() throws IOException {
    try (RocksIndex index = open()) {
      index.write(List.of(new PutBlob(key(1, 0), blob(100_000))));
    }
    damageLikeOneBit(folder.resolve("blobs").resolve(HexFormat.of().formatHex(key(1, 0))), 100);
    try (RocksIndex index = open()) {
      assertThatThrownBy(() -> index.read(key(1, 0), 0, 200))
          .isInstanceOf(DamagedIndexException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableIsMendedOnlyIfOneBitIsWrong(boolean wide) throws IOException {
    try (RocksIndex index = open()) {
      index.write(List.of(new Put(key(1, 0), new byte[100_000])));
      while (largest(".log").toFile().length() > 0) {
        flush(index);
      }
      index.tidy();
    }
    if (wide) {
      damageLikeOneBit(largest(".sst"), 500);
    } else {
      flip(".sst", 0.2, 1);
    }
    Throwable damage =
        catchThrowable(() -> {
          try (RocksIndex index = open()) {
            index.get(key(1, 0));
          }
        });
    assertThat(damage).isInstanceOf(DamagedIndexException.class);
    assertThat(RocksMender.mendTable(folder, String.valueOf(damage.getMessage()))).isEqualTo(!wide);
  }

  @Test
  void aBitAnywhereInATableIsMended() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 3));
      while (largest(".log").toFile().length() > 0) {
        flush(index);
      }
    }
    Path table = largest(".sst");
    byte[] sound = Files.readAllBytes(table);
    int mended = 0;
    for (int at = 0; at < sound.length; at += 3) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) (1 << at % 8);
      Files.write(table, damaged);
      Throwable damage =
          catchThrowable(() -> {
            try (RocksIndex index = open()) {
              assertThat(index.get(key(0, 0))).isNotNull();
            }
          });
      if (damage != null) {
        assertThat(RocksMender.mendTable(folder, String.valueOf(damage.getMessage())))
            .as("byte %d of %d", at, sound.length)
            .isTrue();
        assertThat(table).hasBinaryContent(sound);
        mended++;
      }
    }
    assertThat(mended).isGreaterThan(sound.length / 6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".log", ".sst", "MANIFEST", "CURRENT", "OPTIONS", "IDENTITY", "WRITTEN", "blob"})
  void aZeroedSectorInAnyFileIsHarmlessOrNoticed(String kind) throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 100));
      while (largest(".log").toFile().length() > 0) {
        flush(index);
      }
      index.write(List.of(new PutBlob(key(1, 0), blob(100_000))));
    }
    Path file =
        kind.equals("blob")
            ? folder.resolve("blobs").resolve(HexFormat.of().formatHex(key(1, 0)))
            : largest(kind);
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, 0, Math.min(512, bytes.length), (byte) 0);
    Files.write(file, bytes);

    try (RocksIndex index = open()) {
      assertThat(index.get(key(2, 0))).isEqualTo(prefix(1));
      assertThat(index.read(key(1, 0), 0, 100_000)).isEqualTo(blob(100_000));
    } catch (DamagedIndexException _) {
      assertThat(kind).isNotIn("OPTIONS", "IDENTITY", "WRITTEN");
    }
  }

  @Test
  void anIndexThatWasSetAsideStillGivesItsBlobs() throws IOException {
    try (RocksIndex index = open()) {
      index.write(
          List.of(new PutBlob(key(1, 0), blob(100_000)), new PutBlob(key(2, 0), blob(100))));
    }
    try (OldRocksIndex old = openOld(_ -> {})) {
      assertThat(old.read(key(1, 0), 0, 100_000)).isEqualTo(blob(100_000));
      assertThat(old.read(key(2, 0), 0, 100)).isEqualTo(blob(100));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST", ".log"})
  void anOldIndexWaitsForAFileThatCannotBeReadForAWhile(String name) throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(0, 10));
    }
    // Reads of a folder fail.
    Path file = largest(name);
    Path aside = Files.move(file, folder.resolve("aside"));
    Files.createDirectory(file);
    int[] pauses = {0};
    PatientReads.Pause endsTheFault =
        _ -> {
          if (++pauses[0] == 30) {
            assertThat(file.toFile().delete() && aside.toFile().renameTo(file.toFile())).isTrue();
          }
        };

    try (OldRocksIndex old = openOld(endsTheFault)) {
      assertThat(old.get(key(2, 0))).isEqualTo(prefix(1));
    }
  }

  @Test
  void anOldIndexThatIsMissingCountsAsDamagedAtOnce() throws IOException {
    NativeLibraries.load(folder);
    assertThatThrownBy(() -> openOld(_ -> fail("it waits")))
        .isInstanceOf(DamagedIndexException.class);
  }

  /** A full disk would have no room for it. */
  @Test
  void norIsAFolderMadeForIt() throws IOException {
    NativeLibraries.load(folder);
    Path missing = folder.resolve("missing");
    assertThatThrownBy(() -> openOld(missing, _ -> fail("it waits")))
        .isInstanceOf(DamagedIndexException.class);
    assertThat(missing).doesNotExist();
  }

  private OldRocksIndex openOld(PatientReads.Pause pause) throws IOException {
    return openOld(folder, pause);
  }

  private static OldRocksIndex openOld(Path folder, PatientReads.Pause pause) throws IOException {
    Drive unused = new World(1).addHost(1, _ -> new Program() {}).drive();
    return new OldRocksIndex(folder, new PatientReads(unused, "index", pause));
  }

  private Path largest(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.getFileName().toString().contains(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private void flip(String suffix, double where, int bits) throws IOException {
    Path file = largest(suffix);
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * where)] ^= (byte) bits;
    Files.write(file, bytes);
  }
}
