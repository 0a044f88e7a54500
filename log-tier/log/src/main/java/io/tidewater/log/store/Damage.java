package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.files.RecordReader;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.ids.IdTable;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.lines.LineTable;
import io.tidewater.platform.Background;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds a store's damaged records, and replaces them with a peer's. */
public final class Damage {
  private static final int SCRUB_SLICE_BYTES = 1 << 20;

  private final ShardStore store;

  /** Damaged records that no later read of this disk will bring back. */
  private final SequenceBits unreadable = new SequenceBits();

  private final Map<Integer, SequenceBits> lackedByPeer = new HashMap<>();
  private long scrubFrom;
  private @Nullable SpillFile scrubbing;
  private List<Extent> unscrubbed = List.of();
  private long scrubTable;
  private int scrubSlice;
  private long scrubLines;

  public Damage(ShardStore store) {
    this.store = store;
  }

  /**
   * Some jobs that need a peer's copy now; none while memory holds as many as one rewrite takes.
   */
  public long[] wanted(int count) {
    unsettled(store.damaged().nextInTurn(4 * count));
    return store.loose().bytes() > store.storage().fileBytesMax()
        ? new long[0]
        : unsettled(
            LongStream.concat(
                    store.damaged().without(store.ruined()).first(count),
                    store.ruined().first(count))
                .limit(count)
                .toArray());
  }

  /** Whether this replica is sure that it cannot supply the record. */
  public boolean lacks(long sequence) {
    return !store.contains(sequence)
        || unreadable.contains(sequence)
        || (store.debt().contains(sequence) && store.loose().get(sequence) == null);
  }

  public void noteLackedBy(int peer, long[] sequences) {
    SequenceBits lacked = lackedBy(peer);
    Arrays.stream(sequences).filter(store.damaged()::contains).forEach(lacked::add);
  }

  /** A record is ruined while this replica and all of these lack it. A silent peer may have it. */
  public void judge(List<Integer> peers) {
    lackedByPeer.keySet().retainAll(peers);
    store.ruined().setTo(unreadable);
    peers.forEach(peer -> store.ruined().retainAll(lackedBy(peer)));
  }

  private SequenceBits lackedBy(int peer) {
    return lackedByPeer.computeIfAbsent(peer, _ -> new SequenceBits());
  }

  private void noteMended(long sequence) {
    unreadable.remove(sequence);
    lackedByPeer.values().forEach(lacked -> lacked.remove(sequence));
    store.noteMended(sequence);
  }

  /** Forgets those that have gone or been fetched, and returns the rest. */
  private long[] unsettled(long[] sequences) {
    Arrays.stream(sequences)
        .filter(sequence -> !store.contains(sequence) || store.loose().get(sequence) != null)
        .forEach(this::noteMended);
    return Arrays.stream(sequences).filter(store.damaged()::contains).toArray();
  }

  /**
   * Reads some damaged records again, since a read may have failed in passing. Each is then whole
   * or {@linkplain #lacks lacked} for good, unless the disk still fails.
   */
  public void recheck(int count, Runnable done) {
    List<Extent> extents = new ArrayList<>();
    LongArrayList cold = new LongArrayList();
    Arrays.stream(unsettled(store.damaged().without(unreadable).first(count).toArray()))
        .forEach(sequence -> {
          if (store.hot().contains(sequence)) {
            extents.add(Extent.of(store.hot().get(sequence)));
          } else {
            cold.addLong(sequence);
          }
        });
    List<Long> whole = new ArrayList<>();
    store
        .gate()
        .run(
            Background.Pool.MAINTENANCE,
            () -> {
              store
                  .index()
                  .slots()
                  .locate(cold.toLongArray())
                  .forEach(row -> extents.add(Extent.of(row)));
              try {
                return store
                    .reader()
                    .readForGood(extents, (extent, _, _) -> whole.add(extent.sequence()));
              } catch (UncheckedIOException _) {
                return List.<Long>of();
              }
            },
            lost -> {
              whole.forEach(this::noteMended);
              lost.stream().filter(store.damaged()::contains).forEach(unreadable::add);
              done.run();
            });
  }

  public long count() {
    return store.damaged().size();
  }

  /** Takes a damaged or owed record, which the next checkpoints write to a new file. */
  public void mend(byte[] record) {
    long sequence = JobRecords.sequenceAt(record, 0);
    if (JobRecords.isIntact(record, 0, record.length, sequence)
        && (store.damaged().contains(sequence) || store.debt().contains(sequence))
        && store.contains(sequence)) {
      noteMended(sequence);
      store.loose().put(sequence, record);
    }
  }

  /**
   * Verifies the next slice of a spill file, or after the last of those of a table of IDs, lines or
   * finished jobs, and reports its size. At the end of all it reports 0, and starts again.
   */
  public void scrubNext(LongConsumer done) {
    Map.Entry<Long, SpillFile> file = store.cold().filesByFirst().ceilingEntry(scrubFrom);
    IdTable table =
        store.ids().tables().stream()
            .filter(each -> each.id() >= scrubTable)
            .min(Comparator.comparingLong(IdTable::id))
            .orElse(null);
    LineTable lines =
        store.lines().tables().stream()
            .filter(each -> each.row().first() >= scrubLines)
            .findFirst()
            .orElse(null);
    if (!unscrubbed.isEmpty()) {
      scrubRecords(store.reader(), done);
    } else if (file != null) {
      startScrubbing(file.getValue(), done);
    } else if (table != null) {
      scrubSlice(table, done);
    } else if (lines != null) {
      scrubLines = lines.row().last() + 1;
      store.gate().run(Background.Pool.MAINTENANCE, lines::verify, done::accept);
    } else if (!store.finished().scrubNext(done)) {
      scrubLines = 0;
      scrubFrom = 0;
      scrubTable = 0;
      scrubSlice = 0;
      done.accept(0);
    }
  }

  /** A follower reads its ID tables only to merge them. Damage is thrown by the index. */
  private void scrubSlice(IdTable table, LongConsumer done) {
    int slice = table.id() == scrubTable ? scrubSlice : 0;
    boolean last = slice == table.slices() - 1;
    scrubTable = last ? table.id() + 1 : table.id();
    scrubSlice = last ? 0 : slice + 1;
    store
        .gate()
        .run(
            Background.Pool.MAINTENANCE,
            () -> store.ids().rows().verify(table, slice),
            done::accept);
  }

  private void startScrubbing(SpillFile file, LongConsumer done) {
    scrubbing = file;
    scrubFrom = file.last() + 1;
    long[] live = file.sequencesOf(file.live());
    store
        .gate()
        .run(
            Background.Pool.MAINTENANCE,
            () ->
                store.index().slots().locate(live).stream()
                    .filter(row -> file.kept() != null ? row.file() < 0 : row.file() == file.id())
                    .map(Extent::of)
                    .filter(extent -> !extent.isOwed())
                    .sorted(Extent.BY_PLACE)
                    .toList(),
            extents -> {
              unscrubbed = extents;
              // A descriptor that is kept open would hide that the file has been lost.
              scrubRecords(
                  new RecordReader(
                      store.storage().platform().disk(),
                      store.storage().wal(),
                      store.shard(),
                      store.loose(),
                      false),
                  done);
            });
  }

  /** A whole file at once would hold up the write-ahead log. */
  private void scrubRecords(RecordReader reader, LongConsumer done) {
    List<Extent> left = scrubbing != null && store.cold().has(scrubbing) ? unscrubbed : List.of();
    List<Extent> slice = new ArrayList<>();
    long bytes = 1;
    int taken = 0;
    for (; taken < left.size() && bytes < SCRUB_SLICE_BYTES; taken++) {
      if (store.contains(left.get(taken).sequence())) {
        slice.add(left.get(taken));
        bytes += left.get(taken).length();
      }
    }
    unscrubbed = taken == left.size() ? List.of() : left.subList(taken, left.size());
    long sliceBytes = bytes;
    Set<Long> givenUp =
        slice.stream()
            .map(Extent::sequence)
            .filter(unreadable::contains)
            .collect(Collectors.toCollection(TreeSet::new));
    store
        .gate()
        .run(
            Background.Pool.MAINTENANCE,
            () -> {
              // The system would read megabytes ahead of a plain read, and hold up the log's syncs.
              reader.fetch(slice);
              return reader.read(slice, (_, _, _) -> {});
            },
            damaged -> {
              store.noteDamaged(damaged);
              // A block that could not be read may have come back.
              damaged.forEach(givenUp::remove);
              givenUp.forEach(this::noteMended);
              done.accept(sliceBytes);
            });
  }
}
