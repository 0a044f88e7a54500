package io.tidewater.consensus.state;

import io.tidewater.protocol.wire.Codec;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Who votes. It takes effect when it is appended, and the next is appended once it has committed.
 *
 * <p>A change is Raft's joint consensus with one more entry on either side, in which the nodes that
 * come or go are named but have no say. A returning replica asks every node named, and so reaches
 * whoever could be a candidate under the membership before or after the latest that it can find.
 * Learners are no part of this: they are merely nodes that a leader also sends its log to.
 */
public record Membership(Stage stage, List<Integer> from, List<Integer> to) {
  public static final Membership UNKNOWN = stable(List.of());

  private static final Codec<Membership> CODEC = Codec.of(Membership.class);

  /** The order is part of the disk format. */
  public enum Stage {
    /** {@code from} and {@code to} are the same. */
    STABLE,
    /** {@code from} decides. {@code JOINT} or {@code ABANDONED} follows. */
    ANNOUNCED,
    /** Both decide. {@code CLOSING} follows. */
    JOINT,
    /** {@code to} decides, and becomes stable. */
    CLOSING,
    /** {@code from} decides, and becomes stable. */
    ABANDONED
  }

  public static Membership stable(List<Integer> voters) {
    return new Membership(Stage.STABLE, voters, voters);
  }

  public static Membership decode(byte[] bytes) {
    return bytes.length == 0 ? UNKNOWN : CODEC.decode(bytes);
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }

  public Membership at(Stage next) {
    return new Membership(next, from, to);
  }

  public boolean isVoter(int node) {
    return (fromDecides() && from.contains(node)) || (toDecides() && to.contains(node));
  }

  public SortedSet<Integer> named() {
    SortedSet<Integer> named = new TreeSet<>(from);
    named.addAll(to);
    return named;
  }

  public boolean hasQuorum(IntPredicate agrees) {
    return (!fromDecides() || isMajority(from, agrees)) && (!toDecides() || isMajority(to, agrees));
  }

  /** Whether these nodes may have committed something that no other has seen. */
  public boolean hasMajorityAmong(IntPredicate nodes) {
    return (fromDecides() && isMajority(from, nodes)) || (toDecides() && isMajority(to, nodes));
  }

  public boolean isQuorumOfTwo(int one, int other) {
    return one != other && hasQuorum(node -> node == one || node == other);
  }

  /** The highest index that a quorum has reached. */
  public long quorumIndex(IntToLongFunction reached) {
    return Math.min(
        fromDecides() ? majorityIndex(from, reached) : Long.MAX_VALUE,
        toDecides() ? majorityIndex(to, reached) : Long.MAX_VALUE);
  }

  public static boolean isMajority(List<Integer> voters, IntPredicate agrees) {
    int count = 0;
    for (int voter : voters) {
      count += agrees.test(voter) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  private static long majorityIndex(List<Integer> voters, IntToLongFunction reached) {
    long best = 0;
    for (int voter : voters) {
      long index = reached.applyAsLong(voter);
      if (index > best && isMajority(voters, other -> reached.applyAsLong(other) >= index)) {
        best = index;
      }
    }
    return best;
  }

  private boolean fromDecides() {
    return stage != Stage.CLOSING;
  }

  private boolean toDecides() {
    return stage == Stage.JOINT || stage == Stage.CLOSING;
  }
}
