package io.tidewater.log.store;

/** The memory for a node's ID filters. Past it, every ID gets fewer bits. */
public final class FilterBudget {
  /** In the tables of the shards that the node leads. */
  long entries;

  private final long bytes;

  public FilterBudget(long bytes) {
    this.bytes = bytes;
  }

  /** A filter is built anew once it has twice its share, so a share is of half the memory. */
  long shareOf(IdTable table) {
    return bytes / 2 * table.entries() / Math.max(1, entries);
  }
}
