package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.platform.ReadableFile;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds job records with no index to say where they lie, by their own lengths and checksums. */
final class RecordScan {
  private static final int RECORD_BYTES_MAX = Limits.PAYLOAD_BYTES_MAX + (64 << 10);
  private static final Logger LOG = LoggerFactory.getLogger(RecordScan.class);
  private static final int HEADER_BYTES = 16;
  private static final long SEQUENCE_MAX = 1L << 48;

  interface Visitor {
    void visit(long sequence, Job job);
  }

  private RecordScan() {}

  /** Visits the intact records that start in so many first bytes, and returns the rest. */
  static Stretch next(ReadableFile file, Stretch stretch, int bytes, Visitor visitor) {
    long left = stretch.to() - stretch.from();
    byte[] window = new byte[(int) Math.min(left, bytes + RECORD_BYTES_MAX)];
    try {
      file.read(stretch.from(), ByteBuffer.wrap(window));
    } catch (IOException e) {
      LOG.error(
          "The jobs at offset {} of {} are lost: {}", stretch.from(), stretch.file(), e.toString());
    }

    int at = 0;
    while (at < Math.min(bytes, window.length)) {
      int length = intactLengthAt(window, at);
      if (length > 0) {
        visitor.visit(JobRecords.sequenceAt(window, at), JobRecords.jobAt(window, at));
      }
      at += Math.max(1, length);
    }
    return new Stretch(stretch.file(), stretch.from() + at, stretch.to());
  }

  private static int intactLengthAt(byte[] window, int at) {
    if (window.length - at <= HEADER_BYTES) {
      return 0;
    }
    int length = JobRecords.lengthAt(window, at);
    long sequence = JobRecords.sequenceAt(window, at);
    boolean plausible = length <= window.length - at && sequence > 0 && sequence < SEQUENCE_MAX;
    return plausible && JobRecords.isIntact(window, at, length, sequence) ? length : 0;
  }
}
