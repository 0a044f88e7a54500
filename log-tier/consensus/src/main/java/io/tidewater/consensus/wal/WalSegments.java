package io.tidewater.consensus.wal;

import org.jspecify.annotations.Nullable;

/**
 * Lets machines keep the log's files instead of copying from them. A file that is given away gets a
 * second name from its taker, and the log replaces it where it would have written it again. For the
 * state-machine thread.
 */
public interface WalSegments {
  /** Holds the log's own names for its files. */
  String FOLDER = SegmentFile.FOLDER;

  /** Files that were given away, have left the log, and hold nothing that is needed any longer. */
  interface Emptied {
    /** The name of one, which is the log's from now on. */
    @Nullable String take();
  }

  static long segmentOf(long walPosition) {
    return Segment.sequenceOf(walPosition);
  }

  static int offsetOf(long walPosition) {
    return Segment.offsetOf(walPosition);
  }

  int segmentBytes();

  /** Whether it is written to its end, and the log could do without its file on a full disk. */
  boolean canGiveAway(long segment);

  boolean isGivenAway(long segment);

  boolean has(long segment);

  /** Writing over such a file costs the disk less than freeing it and filling a new one. */
  void recycle(Emptied files);

  /** Returns the file's name, which holds until the segment's entries are checkpointed. */
  String giveAway(long segment);

  /**
   * The second name is gone, so the log may write the file again if it still has it. Deleting a
   * last name would hold up its next write while the file system frees the blocks.
   */
  void takeBack(long segment);
}
