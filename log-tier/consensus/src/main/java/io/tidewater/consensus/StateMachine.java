package io.tidewater.consensus;

import org.jspecify.annotations.Nullable;

/**
 * What a group replicates. Calls come on the state-machine thread, never from inside a call to
 * {@link Group}.
 */
public interface StateMachine {
  /** Stands for the position of an entry that the local disk has yet to sync. */
  long UNWRITTEN = Long.MIN_VALUE / 2;

  /** Where the durable state stands at start-up. Entries are applied from the next index. */
  Checkpoint recovered();

  /**
   * Applies a proposal that is committed. Indexes skip the entries that consensus keeps for itself.
   *
   * @param walPosition where {@code data} starts, for {@link WalReader}; it stays readable until
   *     this index is {@link Group#checkpointed}
   */
  void apply(long index, byte[] data, long walPosition);

  /**
   * Whether, as a busy node's follower, it wants to {@link #foresee} entries and apply them late.
   */
  default boolean appliesLate() {
    return false;
  }

  /**
   * Shows a follower a committed proposal on its own disk, some time before it is applied. The
   * machine may leave out of earlier entries what this one undoes, as in {@link #abridge}.
   */
  default void foresee(long index, byte[] data) {}

  /**
   * Whether, as leader, it applies an entry that a majority has synced without waiting for its own
   * disk. The position is then {@link #UNWRITTEN}, and {@link #written} follows.
   */
  default boolean appliesUnwritten() {
    return false;
  }

  /** An entry that was applied as {@link #UNWRITTEN} has reached the local disk. */
  default void written(byte[] data, long walPosition) {}

  /**
   * Whether the next proposal must wait. It is asked again at every flush, and the wait must end
   * without any further entry being applied.
   */
  default boolean waitsForMemory() {
    return false;
  }

  /**
   * A shorter form of an applied proposal, for a follower that lacks it. It may leave out whatever
   * the entries applied since have undone: those are committed, so that follower applies them too
   * before it could lead. After an accepted loss it may not, so its state must be whole without
   * them.
   */
  default byte[] abridge(byte[] data) {
    return data;
  }

  /**
   * An abridged proposal without its payloads, or null if they are too small to matter. A machine
   * that applies it owes those payloads, and fetches them from its peers: at once unless {@link
   * Group#mayOwePayloads}.
   */
  default byte @Nullable [] cut(byte[] abridged) {
    return null;
  }

  /** Whether that entry is one that {@link #cut} made. */
  default boolean isCut(byte[] data) {
    return false;
  }

  /** Whether it owes a payload that it still needs, and that a peer may have. */
  default boolean owesPayloads() {
    return false;
  }

  /** Likewise, and counting the payloads that are damaged here. */
  default boolean lacksPayloads() {
    return owesPayloads();
  }

  /** This replica leads, and has applied every entry of earlier terms. */
  void startedLeading(long term);

  /** Proposals not yet applied may or may not commit. */
  void stoppedLeading();

  /**
   * The log wants its space back: make the state durable through this applied index or a later one,
   * then call {@link Group#checkpointed}. It may be asked again meanwhile.
   */
  void checkpointWanted(long index);

  /**
   * The leader's log no longer reaches back to this replica: fetch the state from that node, make
   * it durable and call {@link Group#install}. It is repeated every 100 ms or so while that holds.
   */
  void catchUpFrom(int leader);

  /** Travels with acknowledgements. An {@code OVERRUN} replica takes no entries. */
  Room room();
}
