package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Builds one {@link LogEntry} after another. Jobs must come in order of sequence number. */
public final class EntryBuilder {
  public static final int RECORDS_AT = Integer.BYTES;
  private static final int RETAINED_BYTES_MAX = 2 << 20;

  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList lengths = new LongArrayList();
  private ByteBuf bytes = Unpooled.buffer().writeInt(0);

  public void add(long sequence, @Nullable Long seal, Job job) {
    int start = size();
    JobRecords.append(bytes, sequence, seal, job);
    list(sequence, size() - start);
  }

  public void addStandIn(long sequence, @Nullable Long seal, Job standIn) {
    int start = size();
    JobRecords.appendStandIn(bytes, sequence, seal, standIn);
    list(sequence, size() - start);
  }

  public void addRecord(byte[] record) {
    bytes.writeBytes(record);
    list(JobRecords.sequenceAt(record, 0), record.length);
  }

  private void list(long sequence, int length) {
    sequences.addLong(sequence);
    lengths.addLong(length);
  }

  public int lastRecordLength() {
    return (int) lengths.getLong(lengths.size() - 1);
  }

  public int size() {
    return bytes.writerIndex();
  }

  /** Returns the entry, and starts the next. */
  public byte[] finish(Changes changes) {
    LogEntry.writeColumns(bytes, LogEntry.Columns.of(take(sequences), take(lengths), changes));
    EntryChanges.write(bytes, changes);
    byte[] entry = Arrays.copyOf(bytes.array(), size());
    bytes = (bytes.capacity() > RETAINED_BYTES_MAX ? Unpooled.buffer() : bytes.clear()).writeInt(0);
    return entry;
  }

  private static long[] take(LongArrayList column) {
    long[] all = column.toLongArray();
    column.clear();
    return all;
  }

  /** It reads only the first {@link #RECORDS_AT} bytes. */
  public static int recordsEnd(byte[] entry) {
    return ByteBuffer.wrap(entry).getInt(0) & ~LogEntry.HAS_COLUMNS;
  }
}
