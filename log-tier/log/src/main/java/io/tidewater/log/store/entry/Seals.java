package io.tidewater.log.store.entry;

import java.util.random.RandomGenerator;

/**
 * A seal is a random number in each of a shard's records, which no client is ever told. Salvage has
 * to search for records, and tells them by it from bytes in a payload that look like one.
 */
public final class Seals {

  private static final long FROM_THE_START = 1;

  /** In its first and last byte, so that one which damage has partly zeroed is not believed. */
  private static final long ALWAYS_SET = Long.MIN_VALUE | 2;

  private Seals() {}

  /** {@code fromTheStart}: the shard has had no record without it. */
  public static long draw(RandomGenerator random, boolean fromTheStart) {
    return (random.nextLong() & ~FROM_THE_START) | ALWAYS_SET | (fromTheStart ? FROM_THE_START : 0);
  }

  public static boolean isOnEveryRecord(long seal) {
    return (seal & FROM_THE_START) != 0;
  }

  public static boolean isWellFormed(long seal) {
    return (seal & ALWAYS_SET) == ALWAYS_SET;
  }
}
