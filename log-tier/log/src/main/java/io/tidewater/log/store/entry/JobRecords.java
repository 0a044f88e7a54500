package io.tidewater.log.store.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A job's bytes, which are the same in a log entry, a spill file and a transfer: a CRC32C of the
 * rest, the whole length, the sequence number, its shard's {@link Seals seal} if it has one, its
 * priority and {@linkplain Tenants tenant} if it has either, and the {@link Job}.
 */
public final class JobRecords {
  private static final int LENGTH_AT = 4;
  private static final int SEQUENCE_AT = 8;
  private static final int JOB_AT = 16;

  /** Set beside the sequence number if a seal follows. */
  private static final long SEALED = 1L << 62;

  /** Likewise, if its standing follows: the priority's position above the tenant's number. */
  private static final long STANDS = 1L << 61;

  private static final long NO_STANDING = standingOf(Priority.NORMAL, Tenants.NONE);

  private static final Codec<Job> JOB = Codec.of(Job.class);
  private static final Codec<Head> HEAD = Codec.of(Head.class);

  /** The leading components of {@link Job}, which are all that a replica needs in memory. */
  public record Head(
      byte[] id, byte[] queue, byte[] type, long enqueuedAtMillis, long dueAtMillis) {}

  /** All that a replica keeps in memory of a job, besides its number and length. */
  public record Description(Head head, long hash, Priority priority, long tenant) {}

  private JobRecords() {}

  public static void append(ByteBuf out, long sequence, @Nullable Long seal, Job job) {
    write(out, sequence, seal, job, needsStanding(job));
  }

  static void appendStandIn(ByteBuf out, long sequence, @Nullable Long seal, Job standIn) {
    write(out, sequence, seal, standIn, false);
  }

  /**
   * Only a standing tells a job with no content from the stand-in of a tick or of an earlier
   * release.
   */
  private static boolean needsStanding(Job job) {
    return StandIns.kindOf(job) != StandIns.Kind.JOB;
  }

  private static void write(
      ByteBuf out, long sequence, @Nullable Long seal, Job job, boolean needsStanding) {
    int start = out.writerIndex();
    writeHeader(
        out,
        sequence,
        seal,
        standingOf(job.priority(), Tenants.numberOf(job.tenant())),
        needsStanding);
    JOB.write(out, job);
    int length = out.writerIndex() - start;
    out.setInt(start + LENGTH_AT, length);
    out.setInt(start, Checksums.ofRest(out.nioBuffer(start, length), 0, length));
  }

  private static void writeHeader(
      ByteBuf out, long sequence, @Nullable Long seal, long standing, boolean needsStanding) {
    boolean stands = needsStanding || standing != NO_STANDING;
    long flags = (seal == null ? 0 : SEALED) | (stands ? STANDS : 0);
    out.writeLong(0).writeLong(sequence | flags);
    if (seal != null) {
      out.writeLong(seal);
    }
    if (stands) {
      out.writeLong(standing);
    }
  }

  private static long standingOf(Priority priority, long tenant) {
    return (long) priority.position() << Tenants.BITS | tenant;
  }

  public static Priority priorityAt(byte[] bytes, int offset) {
    return Priority.ALL.get((int) (standingAt(bytes, offset) >>> Tenants.BITS));
  }

  public static long tenantAt(byte[] bytes, int offset) {
    return standingAt(bytes, offset) & ((1L << Tenants.BITS) - 1);
  }

  public static boolean hasStandingAt(byte[] bytes, int offset) {
    return has(STANDS, bytes, offset);
  }

  private static long standingAt(byte[] bytes, int offset) {
    return hasStandingAt(bytes, offset)
        ? ByteBuffer.wrap(bytes).getLong(bodyAt(bytes, offset) - Long.BYTES)
        : NO_STANDING;
  }

  private static int bodyAt(byte[] bytes, int offset) {
    long flags = ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT) & (SEALED | STANDS);
    return offset + JOB_AT + Long.BYTES * Long.bitCount(flags);
  }

  /** Of the job's record, with a seal. */
  public static int lengthOf(Job job) {
    // A sequence follows the clock in microseconds, and an ordered job gets one as it is added.
    Job stored =
        job.sequence() == null && OrderedId.isOne(job.id())
            ? job.withSequence(1_000 * job.enqueuedAtMillis())
            : job;
    return JOB_AT
        + (job.standing() != null || needsStanding(stored) ? 2 : 1) * Long.BYTES
        + JOB.encode(stored).length;
  }

  public static int lengthAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset + LENGTH_AT);
  }

  public static long sequenceAt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT) & ~(SEALED | STANDS);
  }

  public static @Nullable Long sealAt(byte[] bytes, int offset) {
    return has(SEALED, bytes, offset) ? ByteBuffer.wrap(bytes).getLong(offset + JOB_AT) : null;
  }

  private static boolean has(long flag, byte[] bytes, int offset) {
    return (ByteBuffer.wrap(bytes).getLong(offset + SEQUENCE_AT) & flag) != 0;
  }

  /**
   * Stands in for the record of a job whose only copy is damaged, so that the job can move. It has
   * the same length and no ID, and is never intact. The ID's hash is its last eight bytes.
   */
  public static byte[] placeholderOf(JobRef job) {
    ByteBuf out = Unpooled.buffer(job.length());
    writeHeader(out, job.sequence(), null, standingOf(job.name().priority(), job.tenant()), false);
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

  private static long hashAt(byte[] bytes, int offset, Head head) {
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

  static Description descriptionAt(byte[] bytes, int offset) {
    Head head = headAt(bytes, offset);
    return new Description(
        head, hashAt(bytes, offset, head), priorityAt(bytes, offset), tenantAt(bytes, offset));
  }

  public static Job jobAt(byte[] bytes, int offset) {
    return JOB.decode(bytes, bodyAt(bytes, offset), offset + lengthAt(bytes, offset));
  }

  /** Whether the log entry has a record. A cut one has none. */
  public static boolean anyIn(byte[] entry) {
    return EntryBuilder.recordsEnd(entry) > EntryBuilder.RECORDS_AT;
  }
}
