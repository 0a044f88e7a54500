package io.tidewater.log.store.index;

/** The memory in which a node describes queues and types. Its shards have equal shares. */
public final class NameBudget {
  private final long bytes;
  private int shards = 1;

  public NameBudget(long bytes) {
    this.bytes = bytes;
  }

  public void shareAmong(int shardCount) {
    shards = Math.max(1, shardCount);
  }

  public long shareBytes() {
    return bytes / shards;
  }
}
