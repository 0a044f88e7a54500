package io.tidewater.log.store;

/** The memory for a node's ID filters. Past it, every ID gets fewer bits. */
public final class FilterBudget {
  /** In the tables of the shards that the node leads. */
  long entries;

  private final long bytes;

  public FilterBudget(long bytes) {
    this.bytes = bytes;
  }

  long shareOf(IdTable table) {
    return bytes * table.entries() / Math.max(1, entries);
  }
}
