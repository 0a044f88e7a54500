package io.tidewater.protocol;

import java.util.Comparator;

/**
 * Names one count of a queue's open leases, and the permits that were issued on the strength of it.
 * The issuer is the leader of {@code shard}. A split's child has a higher ID than its parent, so a
 * later issuer always has later epochs.
 */
public record Epoch(int shard, long term, long number) implements Comparable<Epoch> {
  private static final Comparator<Epoch> ORDER =
      Comparator.comparingInt(Epoch::shard)
          .thenComparingLong(Epoch::term)
          .thenComparingLong(Epoch::number);

  @Override
  public int compareTo(Epoch other) {
    return ORDER.compare(this, other);
  }
}
