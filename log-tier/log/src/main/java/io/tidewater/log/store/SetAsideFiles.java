package io.tidewater.log.store;

import org.jspecify.annotations.Nullable;

/** What a node's set-aside files tell a shard that has started again empty. */
public interface SetAsideFiles {
  /** Null until the shard's files have been read. */
  @Nullable PastTicks pastTicksOf(int shard);

  /** How many records of finished jobs they had, or 0 until they have been read. */
  long finishedCountOf(int shard);
}
