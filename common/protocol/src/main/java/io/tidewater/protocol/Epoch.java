package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Names one count of a queue's open leases, and the permits that were issued on the strength of it.
 * The issuer is the leader of {@code shard}. A split's child has a higher ID than its parent, so a
 * later issuer has later epochs.
 *
 * @param round rises where that would not hold, and when another shard stands in. Null for 0
 */
public record Epoch(int shard, long term, long number, @Extension(105) @Nullable Long round)
    implements Comparable<Epoch> {
  private static final Comparator<Epoch> ORDER =
      Comparator.comparingLong(Epoch::roundOrZero)
          .thenComparingInt(Epoch::shard)
          .thenComparingLong(Epoch::term)
          .thenComparingLong(Epoch::number);

  /**
   * Precedes every count. A lease that has it must be recorded first, but takes no slot of a limit.
   */
  public static final Epoch NONE = new Epoch(0, 0, 0, null);

  /** This epoch, in the first round in which it comes after the other. */
  public Epoch after(@Nullable Epoch other) {
    if (other == null) {
      return this;
    }
    Epoch level = new Epoch(shard, term, number, other.round);
    return level.compareTo(other) > 0
        ? level
        : new Epoch(shard, term, number, other.roundOrZero() + 1);
  }

  /** Null comes before any. */
  public static boolean isLater(@Nullable Epoch one, @Nullable Epoch other) {
    return one != null && (other == null || one.compareTo(other) > 0);
  }

  public boolean precedesAnyStandIn() {
    return round == null;
  }

  public Epoch asStandIn() {
    return round != null ? this : new Epoch(shard, term, number, 1L);
  }

  private long roundOrZero() {
    return round == null ? 0 : round;
  }

  @Override
  public int compareTo(Epoch other) {
    return ORDER.compare(this, other);
  }
}
