package io.tidewater.consensus;

import io.tidewater.protocol.wire.Codec;

/**
 * What a replica must remember beside its log.
 *
 * @param vote whom it voted for in {@code term}, {@link #UNCAST} or {@link #FORFEITED}
 * @param floor it votes for no candidate whose log ends before this
 * @param settled 0 unless it has settled, in any life, since it last lost entries
 * @param lostEntries its log is known to be shorter than it once was, or was empty, and has not
 *     reached the floor since
 */
record Standing(long term, int vote, Position floor, long settled, boolean lostEntries) {
  static final int UNCAST = 0;
  static final int FORFEITED = -1;
  static final Standing NEW = new Standing(0, UNCAST, Position.START, 0, false);

  /** The body of a state record. The machine's own checkpoint may be later than this one. */
  record Saved(Standing standing, long checkpointed) {
    static final Codec<Saved> CODEC = Codec.of(Saved.class);
  }

  boolean hasSettledSinceLoss() {
    return settled != 0;
  }

  /** The replica may have acknowledged entries up to here that it is known to have lost. */
  Position lostThrough() {
    if (!hasSettledSinceLoss()) {
      return Position.UNBOUNDED;
    }
    return lostEntries ? floor : Position.START;
  }

  Standing settling(int newVote, Position newFloor, boolean lacksEntries) {
    return new Standing(term, newVote, newFloor, 1, lacksEntries);
  }

  Standing voting(long newTerm, int newVote) {
    return new Standing(newTerm, newVote, floor, settled, lostEntries);
  }

  Standing caughtUp() {
    return new Standing(term, vote, floor, settled, false);
  }

  Standing afterLoss() {
    return new Standing(term, vote, floor, 0, true);
  }
}
