package io.tidewater.consensus.wal;

/**
 * One use of one file of the write-ahead log. A position in the log is a segment's sequence number
 * in the upper half and an offset in the lower.
 *
 * @param chores so many of the {@link FileChores} come before its first write
 */
record Segment(SegmentFile file, long sequence, long salt, long chores) {
  static long sequenceOf(long position) {
    return position >>> Integer.SIZE;
  }

  static int offsetOf(long position) {
    return (int) position;
  }

  static long startOf(long sequence) {
    return sequence << Integer.SIZE;
  }
}
