package io.tidewater.log.store;

import io.tidewater.protocol.TypeName;

/** The memory in which a node describes queues and types. Its shards have equal shares. */
public final class NameBudget {
  private final long bytes;
  private int shards = 1;

  public NameBudget(long bytes) {
    this.bytes = bytes;
  }

  /** What the characters take, at most. The objects around them are not counted. */
  public static int bytesOf(TypeName name) {
    return bytesOf(name.queue()) + bytesOf(name.type());
  }

  private static int bytesOf(String name) {
    return name.chars().allMatch(c -> c < 0x80) ? name.length() : 2 * name.length();
  }

  public void shareAmong(int shardCount) {
    shards = Math.max(1, shardCount);
  }

  long shareBytes() {
    return bytes / shards;
  }
}
