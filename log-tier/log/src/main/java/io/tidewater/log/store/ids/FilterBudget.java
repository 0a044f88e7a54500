package io.tidewater.log.store.ids;

/** The memory for a node's ID filters. Past it, every ID gets fewer bits. */
public final class FilterBudget {
  /** In the tables of the shards that the node leads. */
  private long entries;

  private final long bytes;

  public FilterBudget(long bytes) {
    this.bytes = bytes;
  }

  void count(long moreEntries) {
    entries += moreEntries;
  }

  long shareOf(IdTable table) {
    return bytes * table.entries() / Math.max(1, entries);
  }
}
