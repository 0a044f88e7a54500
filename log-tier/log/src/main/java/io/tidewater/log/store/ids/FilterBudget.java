package io.tidewater.log.store.ids;

/** The memory for a node's filters of IDs and of lines. Past it, every entry gets fewer bits. */
public final class FilterBudget {
  /** In the tables of the shards that the node leads. */
  private long entries;

  private final long bytes;

  public FilterBudget(long bytes) {
    this.bytes = bytes;
  }

  public void count(long moreEntries) {
    entries += moreEntries;
  }

  /** How often to halve the filter of a table with so many entries. */
  public int foldsFor(long tableEntries, int storedWords) {
    long words = bytes * tableEntries / Math.max(1, entries) / Long.BYTES;
    return Math.min(
        IdTable.bitsOf((storedWords - 1) / Math.max(1, words)),
        Integer.numberOfTrailingZeros(storedWords));
  }
}
