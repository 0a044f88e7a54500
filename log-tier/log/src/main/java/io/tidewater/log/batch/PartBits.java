package io.tidewater.log.batch;

import io.tidewater.log.store.index.Bitmaps;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.LongArrayList;
import org.roaringbitmap.RoaringBitmap;

/** A batch's {@link PartBlock}s while they are being changed. */
public final class PartBits {
  private static final int PARTS = PartBlock.PARTS;

  /** The parts of one block that have ended in each way. */
  private record Block(RoaringBitmap completed, RoaringBitmap dead, RoaringBitmap cancelled) {
    Block() {
      this(new RoaringBitmap(), new RoaringBitmap(), new RoaringBitmap());
    }
  }

  private final int round;
  private final SortedMap<Integer, Block> blocks = new TreeMap<>();
  private final SortedSet<Integer> changed = new TreeSet<>();

  /** The failures of earlier rounds are left out. */
  public PartBits(int round, List<PartBlock> stored) {
    this.round = round;
    for (PartBlock block : stored) {
      RoaringBitmap bits = Bitmaps.fromBytes(block.bits());
      RoaringBitmap low = bits.selectRange(0, PARTS);
      RoaringBitmap high = RoaringBitmap.addOffset(bits, -PARTS);
      boolean isCurrent = block.round() == round;
      blocks.put(
          block.index(),
          new Block(
              RoaringBitmap.andNot(low, high),
              isCurrent ? RoaringBitmap.andNot(high, low) : new RoaringBitmap(),
              isCurrent ? RoaringBitmap.and(high, low) : new RoaringBitmap()));
    }
  }

  /** For blocks that come from outside the cluster. */
  public static boolean areWellFormed(List<PartBlock> blocks) {
    int last = -1;
    for (PartBlock block : blocks) {
      if (block.index() <= last
          || block.index() > Awaits.PARTS_MAX / PARTS
          || !isWellFormed(block.bits())) {
        return false;
      }
      last = block.index();
    }
    return true;
  }

  private static boolean isWellFormed(byte[] bytes) {
    try {
      RoaringBitmap bits = Bitmaps.fromBytes(bytes);
      return bits.validate()
          && (bits.isEmpty() || Integer.compareUnsigned(bits.last(), 2 * PARTS) < 0);
    } catch (RuntimeException e) {
      return false;
    }
  }

  public void set(int part, PartEnd end) {
    Block block = blocks.computeIfAbsent(part / PARTS, _ -> new Block());
    int bit = part % PARTS;
    if (block.completed.contains(bit)) {
      return;
    }
    boolean isNews = set(block.completed, bit, end == PartEnd.COMPLETED);
    isNews |= set(block.dead, bit, end == PartEnd.DEAD);
    isNews |= set(block.cancelled, bit, end == PartEnd.CANCELLED);
    if (isNews) {
      changed.add(part / PARTS);
    }
  }

  private static boolean set(RoaringBitmap bits, int bit, boolean isSet) {
    return isSet ? bits.checkedAdd(bit) : bits.checkedRemove(bit);
  }

  public PartEnd endOf(int part) {
    Block block = blocks.get(part / PARTS);
    int bit = part % PARTS;
    if (block == null) {
      return PartEnd.PENDING;
    }
    if (block.completed.contains(bit)) {
      return PartEnd.COMPLETED;
    }
    if (block.dead.contains(bit)) {
      return PartEnd.DEAD;
    }
    return block.cancelled.contains(bit) ? PartEnd.CANCELLED : PartEnd.PENDING;
  }

  /** The first so many parts of a range that have not completed. */
  public long[] uncompleted(int from, int below, int count) {
    LongArrayList parts = new LongArrayList();
    for (int part = from; part < below && parts.size() < count; ) {
      Block block = blocks.get(part / PARTS);
      int bit = part % PARTS;
      int next = block == null ? bit : (int) block.completed.nextAbsentValue(bit);
      if (next == bit) {
        parts.addLong(part++);
      } else {
        part += next - bit;
      }
    }
    return parts.toLongArray();
  }

  /** A part whose number is past the count, as one of an open batch can be, counts for nothing. */
  public Progress progress(int parts) {
    Progress sum = Progress.none(parts);
    for (Map.Entry<Integer, Block> each : blocks.entrySet()) {
      long end =
          parts == Awaits.OPEN ? PARTS : Math.clamp(parts - (long) each.getKey() * PARTS, 0, PARTS);
      Block block = each.getValue();
      sum =
          sum.plus(
              new Progress(
                  parts,
                  (int) block.completed.rangeCardinality(0, end),
                  (int) block.dead.rangeCardinality(0, end),
                  (int) block.cancelled.rangeCardinality(0, end)));
    }
    return sum;
  }

  /** In order. */
  public List<PartBlock> changedBlocks() {
    List<PartBlock> stored = new ArrayList<>();
    for (int index : changed) {
      Block block = Objects.requireNonNull(blocks.get(index));
      RoaringBitmap bits =
          RoaringBitmap.addOffset(RoaringBitmap.or(block.dead, block.cancelled), PARTS);
      bits.or(block.completed);
      bits.or(block.cancelled);
      stored.add(new PartBlock(index, round, Bitmaps.toBytes(bits)));
    }
    return stored;
  }
}
