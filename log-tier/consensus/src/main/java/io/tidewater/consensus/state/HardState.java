package io.tidewater.consensus.state;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember beside its log.
 *
 * @param vote whom it voted for in {@code term}, {@link #UNCAST} or {@link #FORFEITED}
 * @param floor it votes for no candidate whose log ends before this
 * @param settled 0 unless it has settled, in any incarnation, since it last lost entries
 * @param lostEntries its log is known to be shorter than it once was, or was empty, and has not
 *     reached the floor since
 */
public record HardState(long term, int vote, Position floor, long settled, boolean lostEntries) {
  public static final int UNCAST = 0;
  public static final int FORFEITED = -1;
  public static final HardState NEW = new HardState(0, UNCAST, Position.START, 0, false);

  /** The body of a state record. The machine's own checkpoint may be later than this one. */
  public record Saved(
      HardState hardState, long checkpointed, @Extension(6000) @Nullable List<Position> termEnds) {
    public static final Codec<Saved> CODEC = Codec.of(Saved.class);
  }

  public boolean hasSettledSinceLoss() {
    return settled != 0;
  }

  /** The replica may have acknowledged entries up to here that it is known to have lost. */
  public Position lostThrough() {
    if (!hasSettledSinceLoss()) {
      return Position.UNBOUNDED;
    }
    return lostEntries ? floor : Position.START;
  }

  public HardState settling(int newVote, Position newFloor, boolean lacksEntries) {
    return new HardState(term, newVote, newFloor, 1, lacksEntries);
  }

  public HardState voting(long newTerm, int newVote) {
    return new HardState(newTerm, newVote, floor, settled, lostEntries);
  }

  public HardState caughtUp() {
    return new HardState(term, vote, floor, settled, false);
  }

  public HardState afterLoss() {
    return new HardState(term, vote, floor, 0, true);
  }
}
