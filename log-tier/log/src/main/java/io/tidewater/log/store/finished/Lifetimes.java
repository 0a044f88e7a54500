package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Says how long records must stay. One that has expired is still needed while an earlier one with
 * its ID has not, which would otherwise pass for the latest.
 */
final class Lifetimes {
  /** About what one search of a table reads, if its slots are not in memory. */
  private static final int BYTES_PER_SEARCH = 4_096;

  private record Name(String queue, String id) {}

  private Lifetimes() {}

  /** For records that are in order, and some of which the tables may have too. Blocks. */
  static long[] of(List<Finished> records, List<FinishedTable> tables, long nowMillis)
      throws IOException {
    return of(records, tables, nowMillis, Long.MAX_VALUE);
  }

  /** Likewise, but it searches the tables only for those that have expired. */
  static long[] ofExpired(List<Finished> records, List<FinishedTable> tables, long nowMillis)
      throws IOException {
    return of(records, tables, nowMillis, nowMillis);
  }

  private static long[] of(
      List<Finished> records, List<FinishedTable> tables, long nowMillis, long throughMillis)
      throws IOException {
    long[] until = new long[records.size()];
    Map<Name, Long> latest = new HashMap<>();
    long firstMillis = Long.MAX_VALUE;
    for (int i = 0; i < until.length; i++) {
      Finished record = records.get(i);
      until[i] =
          latest.merge(
              new Name(record.queue(), record.id()),
              Math.max(nowMillis, record.untilMillis()),
              Math::max);
      firstMillis = Math.min(firstMillis, until[i]);
    }
    boolean isEarlier = !records.isEmpty();
    for (FinishedTable table : tables) {
      if (table.row().expiry().allMillis() > firstMillis && isEarlier) {
        extend(until, records, table, throughMillis);
      }
      isEarlier = isEarlier && table.lastNumber() < records.getLast().number();
    }
    return until;
  }

  static List<Finished> needed(List<Finished> records, long[] lifetimes, long nowMillis) {
    return IntStream.range(0, lifetimes.length)
        .filter(i -> lifetimes[i] > nowMillis)
        .mapToObj(records::get)
        .toList();
  }

  private static void extend(
      long[] until, List<Finished> records, FinishedTable table, long throughMillis)
      throws IOException {
    int[] outlasted =
        IntStream.range(0, until.length)
            .filter(i ->
                until[i] <= throughMillis
                    && table.keptUntilMillis(records.get(i).queue()) > until[i])
            .toArray();
    boolean wasCached = table.hasSlots();
    boolean caches = wasCached || outlasted.length > table.slotBytes() / BYTES_PER_SEARCH;
    for (int i : outlasted) {
      Finished record = records.get(i);
      boolean isWhole =
          table.visit(
              record.id(),
              FinishedTable.hashOf(record.id()),
              caches,
              other -> {
                boolean isNamesake = other.queue().equals(record.queue());
                if (isNamesake && other.number() < record.number()) {
                  until[i] = Math.max(until[i], other.untilMillis());
                }
                return isNamesake;
              });
      if (!isWhole) {
        until[i] = Math.max(until[i], table.keptUntilMillis(record.queue()));
      }
    }
    if (!wasCached) {
      table.forgetSlots();
    }
  }
}
