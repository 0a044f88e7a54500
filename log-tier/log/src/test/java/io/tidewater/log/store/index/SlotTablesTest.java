package io.tidewater.log.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.Indexes;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files with many rows each, which the simulator's small ones never have. */
class SlotTablesTest {
  private static final int LANES = 300;

  private final List<Rows.Stored> written = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everySlotIsFoundByNumberAndByLane(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Index index = Indexes.empty();
    List<SpillFile> files = new ArrayList<>();
    for (int id = 1; id <= 4; id++) {
      files.add(write(index, id, random));
    }
    SlotTables tables = new SlotTables(index, new Keys(1));
    tables.recover(files);

    long end = files.getLast().last() + 10;
    assertThat(tables.locate(LongStream.range(0, end).toArray()))
        .hasSameSizeAs(written)
        .allMatch(Set.copyOf(written)::contains);

    for (int turn = 0; turn < 2_000; turn++) {
      int lane = laneOf(random);
      long from = random.nextLong(end);
      int count = 1 + random.nextInt(300);
      List<Rows.Stored> expected =
          written.stream()
              .filter(row -> row.slot().lane() == lane && row.slot().plain())
              .filter(row -> row.slot().sequence() >= from)
              .toList();

      List<Rows.Stored> found = tables.readPlain(lane, from, count, count + 40);
      assertThat(found).hasSizeBetween(Math.min(count, expected.size()), count + 40);
      assertThat(found).isEqualTo(expected.subList(0, found.size()));
    }
  }

  private SpillFile write(Index index, int id, SplittableRandom random) throws IOException {
    long first = id * 10_000L;
    SpillFile file = SpillFile.empty(id, first, first + 6_000, 0, null, null, 0);
    double density = random.nextDouble(0.3, 1.3);
    List<Rows.Slot> slots = new ArrayList<>();
    for (long sequence = first; sequence <= file.last(); sequence++) {
      if (random.nextDouble() < density) {
        slots.add(
            new Rows.Slot(
                sequence,
                random.nextLong(Long.MAX_VALUE),
                laneOf(random),
                random.nextInt(1 << 26),
                random.nextInt(1 << 20),
                random.nextLong(1L << 42),
                random.nextInt(5) > 0,
                random.nextInt(50) > 0 ? null : random.nextLong(1, 1L << 62)));
        written.add(new Rows.Stored(slots.getLast(), id, null));
      }
    }

    List<Index.Change> changes = new ArrayList<>();
    new SlotTables(index, new Keys(1)).nextStep().add(file, slots, _ -> file.id(), changes);
    index.write(changes);
    return file;
  }

  private static int laneOf(SplittableRandom random) {
    return (int) Math.pow(LANES, random.nextDouble());
  }
}
