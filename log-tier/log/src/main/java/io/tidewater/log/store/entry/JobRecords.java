package io.tidewater.log.store.entry;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;

/**
 * A job's bytes, which are the same in a log entry, a spill file and a transfer: a CRC32C of the
 * rest, the whole length, the sequence number, and the {@link Job}.
 */
public final class JobRecords {
  private static final int LENGTH_AT = 4;
  private static final int SEQUENCE_AT = 8;
  private static final int JOB_AT = 16;
  private static final Codec<Job> JOB = Codec.of(Job.class);
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  /** The leading components of {@link Job}, which are all that a replica needs in memory. */
  public record Head(
      byte[] id, byte[] queue, byte[] type, long enqueuedAtMillis, long dueAtMillis) {}

  private JobRecords() {}

  public static void append(ByteBuf out, long sequence, Job job) {
    int start = out.writerIndex();
    out.writeLong(0).writeLong(sequence);
    JOB.write(out, job);
    int length = out.writerIndex() - start;
    out.setInt(start + LENGTH_AT, length);
    out.setInt(start, Checksums.ofRest(out.nioBuffer(start, length), 0, length));
  }

  public static int lengthOf(Job job) {
    return JOB_AT + JOB.encode(job).length;
  }

  public static int lengthAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset + LENGTH_AT);
  }

  public static long sequenceAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT);
  }

  public static long hashAt(byte[] bytes, int offset) {
    return JobKey.hashOf(headAt(bytes, offset).id());
  }

  public static boolean isIntact(byte[] bytes, int offset, int length, long sequence) {
    return length > JOB_AT
        && lengthAt(bytes, offset) == length
        && sequenceAt(bytes, offset) == sequence
        && ByteBuffer.wrap(bytes).getInt(offset)
            == Checksums.ofRest(ByteBuffer.wrap(bytes), offset, length);
  }

  public static Head headAt(byte[] bytes, int offset) {
    return HEAD.readPrefix(body(bytes, offset));
  }

  public static Job jobAt(byte[] bytes, int offset) {
    return JOB.read(body(bytes, offset));
  }

  private static ByteBuf body(byte[] bytes, int offset) {
    return Unpooled.wrappedBuffer(bytes)
        .setIndex(offset + JOB_AT, offset + lengthAt(bytes, offset));
  }

  public static boolean anyIn(byte[] entry) {
    return EntryBuilder.recordsEnd(entry) > EntryBuilder.RECORDS_AT;
  }
}
