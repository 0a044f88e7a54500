package io.tidewater.log.store.entry;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * At cluster format 4, the leases of one type's jobs that were removed while they ran. They are
 * logged whole, and so kept in columns, which take about 14 bytes a lease.
 */
@SuppressWarnings("ArrayRecordComponent") // They are never changed or compared.
public record KeptLeases(String type, long[] leaseIds, long[] hashes, long[] endsMillis) {

  public KeptLeases without(long leaseId) {
    return where(row -> leaseIds[row] != leaseId);
  }

  /** Those that have not ended, of jobs with such hashes. */
  public KeptLeases openAt(long nowMillis, LongPredicate isOwnHash) {
    return where(row -> endsMillis[row] > nowMillis && isOwnHash.test(hashes[row]));
  }

  private KeptLeases where(IntPredicate test) {
    if (IntStream.range(0, size()).allMatch(test)) {
      return this;
    }
    int[] rows = IntStream.range(0, size()).filter(test).toArray();
    return new KeptLeases(type, pick(leaseIds, rows), pick(hashes, rows), pick(endsMillis, rows));
  }

  private static long[] pick(long[] column, int[] rows) {
    long[] picked = new long[rows.length];
    Arrays.setAll(picked, i -> column[rows[i]]);
    return picked;
  }

  public boolean has(long leaseId) {
    return Arrays.stream(leaseIds).anyMatch(id -> id == leaseId);
  }

  public int size() {
    return leaseIds.length;
  }

  public long lastEndMillis() {
    return Arrays.stream(endsMillis).max().orElse(0);
  }

  /** When encoded. */
  int bytesMax() {
    return 20 + 3 * type.length() + 30 * size();
  }
}
