package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.StandIns;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds job records with no index to say where they lie. It follows their lengths as far as it can,
 * and after a hole or damage searches by their checksums.
 *
 * @param framed a record starts here, so these bytes are not part of a payload
 */
record RecordScan(Stretch stretch, boolean framed) {
  private static final int RECORD_BYTES_MAX = Limits.PAYLOAD_BYTES_MAX + (64 << 10);

  /** With a seal. No whole record is shorter. */
  static final int HEADER_BYTES = 24;

  private static final long SEQUENCE_MAX = 1L << 48;

  /** An intact record. One that is not {@code framed} may be only part of a payload. */
  record Found(
      long sequence,
      @Nullable Long seal,
      Job job,
      boolean hasStanding,
      long position,
      boolean framed) {
    StandIns.Kind kind() {
      return hasStanding ? StandIns.Kind.JOB : StandIns.kindOf(job);
    }

    long hash() {
      return JobKey.hashOf(job.id());
    }
  }

  boolean isDone() {
    return stretch.from() >= stretch.to();
  }

  /** The seal of the first record, which a hole may have cut short. */
  @Nullable Long firstSeal(SetAside aside) throws IOException {
    return JobRecords.sealAt(aside.read(stretch.file(), stretch.from(), HEADER_BYTES).array(), 0);
  }

  /** Visits the records that start in so many first bytes, and returns the rest of the scan. */
  RecordScan next(SetAside aside, int bytes, Consumer<Found> visitor) throws IOException {
    int size = (int) Math.min(stretch.to() - stretch.from(), bytes + 2L * RECORD_BYTES_MAX);
    byte[] window = aside.read(stretch.file(), stretch.from(), size).array();
    boolean inFrame = framed;
    int at = 0;
    while (at < Math.min(bytes, size)) {
      int length = intactLengthAt(window, at);
      Job job = length == 0 ? null : jobAt(window, at);
      if (job != null) {
        long sequence = JobRecords.sequenceAt(window, at);
        Long seal = JobRecords.sealAt(window, at);
        boolean hasStanding = JobRecords.hasStandingAt(window, at);
        visitor.accept(new Found(sequence, seal, job, hasStanding, stretch.from() + at, inFrame));
      } else if (inFrame) {
        length = damagedLengthAt(window, at);
        inFrame = length > 0;
      }
      at += Math.max(1, length);
    }
    return new RecordScan(new Stretch(stretch.file(), stretch.from() + at, stretch.to()), inFrame);
  }

  /** A payload's bytes may have a checksum that fits, and yet be no job. */
  private static @Nullable Job jobAt(byte[] window, int at) {
    try {
      return JobRecords.jobAt(window, at);
    } catch (MalformedException _) {
      return null;
    }
  }

  /** For a record without a seal whose damage lies past its header; else 0. */
  private static int damagedLengthAt(byte[] window, int at) {
    int length = statedLengthAt(window, at);
    if (length == 0 || JobRecords.sealAt(window, at) != null) {
      return 0;
    }
    int next = at + length;
    boolean leadsOn =
        next == window.length
            || (intactLengthAt(window, next) > 0
                && JobRecords.sequenceAt(window, next) != JobRecords.sequenceAt(window, at));
    return leadsOn && !hasFlippedLength(window, at, length) ? length : 0;
  }

  /** A length that is too short would lead into the payload. */
  private static boolean hasFlippedLength(byte[] window, int at, int stated) {
    long sequence = JobRecords.sequenceAt(window, at);
    boolean intact = false;
    for (int bit = 1; bit < RECORD_BYTES_MAX && !intact; bit <<= 1) {
      int length = stated | bit;
      ByteBuffer.wrap(window).putInt(at + Integer.BYTES, length);
      intact = length <= window.length - at && JobRecords.isIntact(window, at, length, sequence);
    }
    ByteBuffer.wrap(window).putInt(at + Integer.BYTES, stated);
    return intact;
  }

  private static int intactLengthAt(byte[] window, int at) {
    int length = statedLengthAt(window, at);
    return length > 0 && JobRecords.isIntact(window, at, length, JobRecords.sequenceAt(window, at))
        ? length
        : 0;
  }

  private static int statedLengthAt(byte[] window, int at) {
    if (window.length - at <= HEADER_BYTES) {
      return 0;
    }
    int length = JobRecords.lengthAt(window, at);
    long sequence = JobRecords.sequenceAt(window, at);
    boolean fits =
        length > HEADER_BYTES && length <= Math.min(RECORD_BYTES_MAX, window.length - at);
    return fits && sequence > 0 && sequence < SEQUENCE_MAX ? length : 0;
  }
}
