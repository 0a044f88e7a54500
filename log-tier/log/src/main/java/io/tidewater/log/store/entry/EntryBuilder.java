package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Builds a shard's log entry: where its records end, the records, then its {@link Changes}. */
public final class EntryBuilder {
  public static final int RECORDS_AT = Integer.BYTES;
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);
  private static final int RETAINED_BYTES_MAX = 2 << 20;

  private ByteBuf bytes = Unpooled.buffer().writeInt(0);
  private int lastRecordLength;

  public void add(long sequence, @Nullable Long seal, Job job) {
    int start = size();
    JobRecords.append(bytes, sequence, seal, job);
    lastRecordLength = size() - start;
  }

  public void addStandIn(long sequence, @Nullable Long seal, Job standIn) {
    int start = size();
    JobRecords.appendStandIn(bytes, sequence, seal, standIn);
    lastRecordLength = size() - start;
  }

  public int lastRecordLength() {
    return lastRecordLength;
  }

  public void addRecord(byte[] record) {
    bytes.writeBytes(record);
  }

  public int size() {
    return bytes.writerIndex();
  }

  /** Returns the entry, and starts the next. */
  public byte[] finish(Changes changes) {
    bytes.setInt(0, bytes.writerIndex());
    CHANGES.write(bytes, changes);
    byte[] entry = ByteBufUtil.getBytes(bytes);
    bytes = (bytes.capacity() > RETAINED_BYTES_MAX ? Unpooled.buffer() : bytes.clear()).writeInt(0);
    return entry;
  }

  /**
   * The entry without jobs that have gone since. Their numbers stay used. A record that an older
   * job now rests on is kept, as the survivor of a loss may never get the entries that follow.
   */
  public static byte[] abridge(byte[] entry, LongPredicate isKept) {
    if (keepsAll(entry, isKept)) {
      return entry;
    }
    Changes whole = changesOf(entry);
    LongHashSet needed = new LongHashSet();
    whole.statuses().stream()
        .filter(JobRef::isLaterPayload)
        .forEach(each -> needed.add(each.sequence()));
    for (Note note : whole.allNotes()) {
      if (note instanceof Note.Successor(long sequence)) {
        needed.add(sequence);
      }
    }
    IntArrayList kept = new IntArrayList();
    int keptEnd = RECORDS_AT;
    int end = recordsEnd(entry);
    long nextSequence = 0;
    for (int offset = RECORDS_AT, length; offset < end; offset += length) {
      length = JobRecords.lengthAt(entry, offset);
      nextSequence = JobRecords.sequenceAt(entry, offset) + 1;
      if (isKept.test(nextSequence - 1) || needed.contains(nextSequence - 1)) {
        kept.addInt(offset);
        keptEnd += length;
      }
    }
    if (keptEnd == end) {
      return entry;
    }
    byte[] changes = CHANGES.encode(whole.usingUp(nextSequence));
    ByteBuffer abridged = ByteBuffer.allocate(keptEnd + changes.length).putInt(keptEnd);
    kept.forEachOrderedInt(at -> abridged.put(entry, at, JobRecords.lengthAt(entry, at)));
    return abridged.put(changes).array();
  }

  private static boolean keepsAll(byte[] entry, LongPredicate isKept) {
    int end = recordsEnd(entry);
    for (int at = RECORDS_AT; at < end; at += JobRecords.lengthAt(entry, at)) {
      if (!isKept.test(JobRecords.sequenceAt(entry, at))) {
        return false;
      }
    }
    return true;
  }

  public static int recordsEnd(byte[] entry) {
    return ByteBuffer.wrap(entry).getInt(0);
  }

  public static Changes changesOf(byte[] entry) {
    return CHANGES.decode(entry, recordsEnd(entry), entry.length);
  }
}
