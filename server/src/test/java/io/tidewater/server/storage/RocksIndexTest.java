package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.*;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.Index.Change;
import io.tidewater.platform.Index.Delete;
import io.tidewater.platform.Index.DeleteRange;
import io.tidewater.platform.Index.Put;
import io.tidewater.platform.Index.Row;
import io.tidewater.platform.Index.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksIndexTest {
  @TempDir Path folder;

  private RocksIndex open() throws IOException {
    return new RocksIndex(folder, 32 << 20, 300 << 20);
  }

  private static byte[] prefix(long number) {
    return ByteBuffer.allocate(Index.ID_PREFIX_BYTES).putInt(1).putLong(number).array();
  }

  private static byte[] key(long number, int suffix) {
    return ByteBuffer.allocate(16).put(prefix(number)).putInt(suffix).array();
  }

  private static List<Change> puts(Table table, int from, int to) {
    return IntStream.range(from, to)
        .<Change>mapToObj(i -> new Put(table, key(2L * i, 0), prefix(i)))
        .toList();
  }

  /** The second call sees no write since the first, and starts a flush. */
  private static void flush(RocksIndex index) throws IOException {
    index.tidy();
    index.tidy();
  }

  @Test
  void findsExactlyTheIdsWithAPrefixAcrossARestart() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(Table.IDS, 0, 120_000));
    }
    try (RocksIndex index = open()) {
      index.write(
          List.of(new Put(Table.IDS, key(10, 7), prefix(0)), new Delete(Table.IDS, key(12, 0))));
      assertThat(
              index.findIds(List.of(prefix(9), prefix(10), prefix(12), prefix(4), prefix(1 << 30))))
          .extracting(Row::key)
          .containsExactly(key(10, 0), key(10, 7), key(4, 0));
      assertThat(index.get(key(10, 0))).as("the tables are apart").isNull();
    }
  }

  @Test
  void noIdIsMissedWhileItsFilterIsBuiltAndReplaced() throws Exception {
    try (RocksIndex index = open();
        ExecutorService other = Executors.newSingleThreadExecutor()) {
      index.write(puts(Table.IDS, 0, 20_000));
      assertThat(index.mayHaveId(prefix(0))).isTrue();
      var writer =
          other.submit(() -> {
            for (int from = 20_000; from < 200_000; from += 2_000) {
              index.write(puts(Table.IDS, from, from + 2_000));
            }
            return true;
          });
      while (!writer.isDone()) {
        index.tidy();
      }
      writer.get();
      assertThat(IntStream.range(0, 200_000).filter(i -> !index.mayHaveId(prefix(2L * i))))
          .isEmpty();
      flush(index);
      assertThat(
              IntStream.range(0, 200_000).filter(i -> index.mayHaveId(prefix(2L * i + 1))).count())
          .isLessThan(10_000);
    }
  }

  @Test
  void aRangeOfIdsStaysDeleted() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(Table.IDS, 0, 1_000));
      flush(index);
      index.write(List.of(new DeleteRange(Table.IDS, new byte[] {0, 0, 0, 1}, prefix(100))));
      assertThat(index.findIds(List.of(prefix(98), prefix(100)))).hasSize(1);
    }
    try (RocksIndex index = open()) {
      assertThat(index.findIds(List.of(prefix(98), prefix(100)))).hasSize(1);
    }
  }

  @Test
  void scansInUnsignedOrderUntilTheBoundOrTheVisitorStops() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(Table.ROWS, 0, 200));
      index.write(List.of(new DeleteRange(Table.ROWS, prefix(126), prefix(130))));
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
      index.write(puts(Table.IDS, 0, 10_000));
    }
    try (RocksIndex index = open()) {
      while (largest(".log").toFile().length() > 0) {
        flush(index);
      }
    }
    flipBit(".sst", 0.2);
    List<byte[]> all = IntStream.range(0, 10_000).mapToObj(i -> prefix(2L * i)).toList();
    assertThatThrownBy(
            () -> {
              try (RocksIndex index = open()) {
                index.findIds(all);
              }
            })
        .isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void damageInItsLogIsNotTakenForATornTail() throws IOException {
    try (RocksIndex index = open()) {
      for (int i = 0; i < 10; i++) {
        index.write(puts(Table.ROWS, 100 * i, 100 * i + 100));
      }
    }
    flipBit(".log", 0.5);
    assertThatThrownBy(this::open).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void aTornTailIsNoDamage() throws IOException {
    try (RocksIndex index = open()) {
      index.write(puts(Table.ROWS, 0, 100));
    }
    Files.write(largest(".log"), prefix(-1), StandardOpenOption.APPEND);
    try (RocksIndex index = open()) {
      assertThat(index.get(key(198, 0))).isEqualTo(prefix(99));
    }
  }

  private Path largest(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private void flipBit(String suffix, double where) throws IOException {
    Path file = largest(suffix);
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * where)] ^= 1;
    Files.write(file, bytes);
  }
}
