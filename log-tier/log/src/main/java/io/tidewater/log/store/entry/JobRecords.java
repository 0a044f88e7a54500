package io.tidewater.log.store.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A job's bytes, which are the same in a log entry, a spill file and a transfer: a CRC32C of the
 * rest, the whole length, the sequence number, its shard's {@link Seals seal} if it has one, and
 * the {@link Job}.
 */
public final class JobRecords {
  private static final int LENGTH_AT = 4;
  private static final int SEQUENCE_AT = 8;
  private static final int JOB_AT = 16;

  /** Set beside the sequence number if a seal follows. */
  private static final long SEALED = 1L << 62;

  private static final Codec<Job> JOB = Codec.of(Job.class);
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  /** The leading components of {@link Job}, which are all that a replica needs in memory. */
  public record Head(
      byte[] id, byte[] queue, byte[] type, long enqueuedAtMillis, long dueAtMillis) {}

  private JobRecords() {}

  public static void append(ByteBuf out, long sequence, @Nullable Long seal, Job job) {
    int start = out.writerIndex();
    out.writeLong(0).writeLong(seal == null ? sequence : sequence | SEALED);
    if (seal != null) {
      out.writeLong(seal);
    }
    JOB.write(out, job);
    int length = out.writerIndex() - start;
    out.setInt(start + LENGTH_AT, length);
    out.setInt(start, Checksums.ofRest(out.nioBuffer(start, length), 0, length));
  }

  /** Of the job's record, with a seal. */
  public static int lengthOf(Job job) {
    return JOB_AT + Long.BYTES + JOB.encode(job).length;
  }

  public static int lengthAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset + LENGTH_AT);
  }

  public static long sequenceAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT) & ~SEALED;
  }

  public static @Nullable Long sealAt(byte[] bytes, int offset) {
    return isSealed(bytes, offset) ? ByteBuffer.wrap(bytes).getLong(offset + JOB_AT) : null;
  }

  private static boolean isSealed(byte[] bytes, int offset) {
    return (ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT) & SEALED) != 0;
  }

  /**
   * Stands in for the record of a job whose only copy is damaged, so that the job can move. It has
   * the same length and no ID, and is never intact. The ID's hash is its last eight bytes.
   */
  public static byte[] placeholderOf(JobRef job) {
    ByteBuf out = Unpooled.buffer(job.length()).writeLong(0).writeLong(job.sequence());
    HEAD.write(
        out,
        new Head(
            new byte[0],
            job.name().queue().getBytes(UTF_8),
            job.name().type().getBytes(UTF_8),
            job.enqueuedAtMillis(),
            0));
    out.writeZero(Math.max(0, job.length() - out.writerIndex() - Long.BYTES)).writeLong(job.hash());
    out.setInt(LENGTH_AT, out.writerIndex());
    out.setInt(0, ~Checksums.ofRest(out.nioBuffer(), 0, out.writerIndex()));
    return ByteBufUtil.getBytes(out);
  }

  public static long hashAt(byte[] bytes, int offset) {
    return hashAt(bytes, offset, headAt(bytes, offset));
  }

  public static long hashAt(byte[] bytes, int offset, Head head) {
    return head.id().length > 0
        ? JobKey.hashOf(head.id())
        : ByteBuffer.wrap(bytes).getLong(offset + lengthAt(bytes, offset) - Long.BYTES);
  }

  public static boolean isIntact(byte[] bytes, int offset, int length, long sequence) {
    return length > JOB_AT
        && lengthAt(bytes, offset) == length
        && sequenceAt(bytes, offset) == sequence
        && ByteBuffer.wrap(bytes).getInt(offset)
            == Checksums.ofRest(ByteBuffer.wrap(bytes), offset, length);
  }

  public static Head headAt(byte[] bytes, int offset) {
    return HEAD.decodePrefix(bytes, bodyAt(bytes, offset), offset + lengthAt(bytes, offset));
  }

  public static Job jobAt(byte[] bytes, int offset) {
    return JOB.decode(bytes, bodyAt(bytes, offset), offset + lengthAt(bytes, offset));
  }

  private static int bodyAt(byte[] bytes, int offset) {
    return offset + JOB_AT + (isSealed(bytes, offset) ? Long.BYTES : 0);
  }

  public static boolean anyIn(byte[] entry) {
    return EntryBuilder.recordsEnd(entry) > EntryBuilder.RECORDS_AT;
  }
}
