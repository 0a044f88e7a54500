package io.tidewater.log.store.ids;

import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Replaces neighbouring {@link IdTable}s with one that lists only the jobs that still exist. It
 * goes a slice of the hashes at a time, each as part of a checkpoint.
 */
final class IdMerge {
  private final List<IdTable> inputs;
  private final IdTable output;

  /** Counts the slices that are on disk. */
  private int slicesDone;

  /** The jobs that existed at the start, counted from the output's first. */
  private final RoaringBitmap live;

  IdMerge(long id, List<IdTable> inputs, RoaringBitmap live, int entriesPerSlice) {
    this.inputs = inputs;
    this.live = live;
    long entries = inputs.stream().mapToLong(IdTable::entries).sum();
    int sliceBits = IdTable.bitsOf((entries - 1) / entriesPerSlice);
    output =
        IdTable.of(
            id,
            inputs.getFirst().first(),
            inputs.getLast().last(),
            live.getLongCardinality(),
            sliceBits,
            inputs.getFirst().isByQueue());
  }

  List<IdTable> inputs() {
    return inputs;
  }

  IdTable output() {
    return output;
  }

  void sliceWritten() {
    slicesDone++;
  }

  boolean isAtLastSlice() {
    return slicesDone == output.slices() - 1;
  }

  /** Blocks. */
  void writeSlice(IdRows rows, List<Index.Change> changes) throws IOException {
    int sliceBits = output.sliceBits();
    long firstKey = sliceBits == 0 ? 0 : (long) slicesDone << (Long.SIZE - sliceBits);
    long restOfKey = -1L >>> sliceBits;

    List<IdEntries> kept = new ArrayList<>();
    for (IdTable input : inputs) {
      long firstBit = input.first() - output.first();
      boolean allLive = live.contains(firstBit, input.last() - output.first() + 1);
      for (IdEntries run :
          rows.read(input, null, input.bucketOf(firstKey), input.bucketOf(firstKey | restOfKey))) {
        run.retain(
            head ->
                (head & ~restOfKey) == firstKey
                    && (allLive || live.contains((int) (input.sequenceOf(head) - output.first()))),
            head -> output.headOf(head, input.sequenceOf(head)));
        kept.add(run);
      }
    }
    changes.add(rows.putSlice(output, slicesDone, kept));

    if (isAtLastSlice()) {
      inputs.forEach(input -> changes.add(rows.put(input.outOfUse())));
    }
    changes.add(rows.put(isAtLastSlice() ? output : output.outOfUse()));
  }
}
