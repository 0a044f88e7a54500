package io.tidewater.log.store.files;

/** The node's disk, as checkpoints need to know it. */
public interface Space {
  /** Whether writing this much more stays within the quota and the file system. */
  boolean canWrite(long bytes);

  /** Like {@link #canWrite}, and leaves room for work that matters more. */
  boolean canSpill(long bytes, boolean freesLog);

  /** The most that {@link #canWrite} allows. */
  long writableBytes();

  /** Whether there is ample room for the log to replace so many bytes of its files. */
  boolean canKeep(long bytes);

  /** What one write to the index may take, so that the file system has room for its upkeep too. */
  long indexWriteBytesMax();

  /** It is full, or nearly. */
  boolean isShort();

  /** Enqueues are waiting or being refused. */
  boolean isFull();

  /** It is full, and compaction would change that. */
  boolean needsCompaction();

  /** The file system has only the room that it takes to keep the write-ahead log moving. */
  boolean isPinched();

  /** A write found the file system full. */
  void ranOut();
}
