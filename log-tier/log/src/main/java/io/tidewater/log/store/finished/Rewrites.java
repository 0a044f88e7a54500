package io.tidewater.log.store.finished;

import java.util.List;

/** Chooses the neighbouring tables that are to become one. Lists have the oldest first. */
record Rewrites(long fullBytes) {
  /** A table that will go whole so soon is not worth rewriting for its expired half. */
  private static final long SOON_MILLIS = 60_000;

  /**
   * Those before a place that are to be merged with so many bytes there. None is over twice the
   * size of what it joins, so a record is written only a few times.
   */
  int startOfMerge(List<FinishedTable> tables, int place, long bytesThere) {
    int start = place;
    for (long bytes = bytesThere; start > 0 && bytes < fullBytes; start--) {
      long before = tables.get(start - 1).bytes();
      if (before >= fullBytes || before > 2 * bytes || tables.get(start - 1).isDamaged()) {
        break;
      }
      bytes += before;
    }
    return start;
  }

  /**
   * Tables that are mended or half expired, have another shard's records or have shrunk, if there
   * are any.
   */
  List<FinishedTable> due(List<FinishedTable> tables, long lastHash, long nowMillis) {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).isMended()) {
        return tables.subList(i, i + 1);
      }
      if (tables.get(i).isDamaged()) {
        continue;
      }
      FinishedTable.Row row = tables.get(i).row();
      int start = startOfMerge(tables, i, tables.get(i).bytes());
      if (start < i
          || row.lastHash() > lastHash
          || (row.expiry().halfMillis() <= nowMillis
              && row.expiry().allMillis() > nowMillis + SOON_MILLIS)) {
        return tables.subList(start, i + 1);
      }
    }
    return List.of();
  }
}
