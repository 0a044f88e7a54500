package io.tidewater.log.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;

/** Builds a shard's log entry: where its records end, the records, then its {@link Changes}. */
public final class EntryBuilder {
  static final int RECORDS_AT = Integer.BYTES;
  private static final Codec<Changes> CHANGES = Codec.of(Changes.class);
  private static final int RETAINED_BYTES_MAX = 2 << 20;

  private ByteBuf bytes = Unpooled.buffer().writeInt(0);
  private int lastRecordLength;

  public void add(long sequence, Job job) {
    int start = size();
    JobRecords.append(bytes, sequence, job);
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

  static int recordsEnd(byte[] entry) {
    return ByteBuffer.wrap(entry).getInt(0);
  }

  static Changes changesOf(byte[] entry) {
    return CHANGES.read(Unpooled.wrappedBuffer(entry).readerIndex(recordsEnd(entry)));
  }
}
