package io.tidewater.consensus;

import io.tidewater.consensus.wal.Strain;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One replica of one Raft group, as its {@link StateMachine} and the control plane use it. */
public interface Group {
  long HOLDS_NOTHING = Long.MAX_VALUE;
  long NEVER = Long.MIN_VALUE / 2;

  /**
   * Between {@link StateMachine#startedLeading} and {@link StateMachine#stoppedLeading}, unless
   * handing over.
   */
  boolean canPropose();

  /**
   * Appends an entry and returns its index. It needs {@link #canPropose}. If the machine applies
   * that index before it stops leading, it is this entry, and a majority followed this leader after
   * the call.
   */
  long propose(byte[] data);

  /** Bulk proposals should wait: too much is uncommitted, or the log is short of space. */
  boolean isCongested();

  /**
   * Any proposal should wait, or a follower's log might be too small for the next leader's tail.
   */
  boolean hasFullTail();

  /**
   * The best that a majority of voters has. A silent voter counts as {@code RECLAIMING} for some
   * seconds, and then not at all. It is {@code EXHAUSTED} only if every majority has a full disk.
   */
  Room majorityRoom();

  /** The least {@link SpaceAdmission#reserveUsed} that a majority of voters stays within. */
  double majorityReserveUsed();

  /**
   * While the machine has no room, this replica follows the log only up to the next entry that
   * needs some.
   */
  void admitBySpace(SpaceAdmission admission);

  /** Whether the log waits at such an entry. */
  boolean waitsForSpace();

  /**
   * Whether a majority of other voters is present and holds every payload, by its leader's word.
   */
  boolean mayOwePayloads();

  /** Whether this replica leads, and a majority is present and holds every payload. */
  boolean majorityHoldsPayloads();

  /** Of the node's disk. */
  Strain strain();

  /** The leader as far as is known, or 0. */
  int leader();

  long term();

  /**
   * The latest time, by the monotonic clock, after which a majority is known to have followed this
   * leader. Any successor is therefore elected later. Heartbeats move it on, so it needs no commit
   * and no disk. {@link #NEVER} if this replica does not lead.
   */
  long followedAtMillis();

  /**
   * No leader of an earlier term has had a later {@link #followedAtMillis}, or will. It is on this
   * node's monotonic clock. Only a leader may ask.
   */
  long predecessorsFollowedAtMillis();

  /** The latest voters that this replica knows to be committed. */
  List<Integer> voters();

  /** Whether this replica's log holds a change of the voters that has yet to end. */
  boolean isRegrouping();

  /** The last applied place. During {@link StateMachine#apply} that is the entry being applied. */
  Checkpoint applied();

  /** The last applied entry that is on the local disk. No checkpoint may stand later. */
  long storedIndex();

  /** The place of an applied index that is not below the last checkpoint. */
  Checkpoint checkpointAt(long index);

  /** The machine no longer needs entries up to this index. It may say so unasked. */
  void checkpointed(long index);

  /** The machine now durably holds the state of this place. Ignored if it is applied already. */
  void install(Checkpoint checkpoint);

  /**
   * While it leads, this replica works toward these voters through learners, and hands over to the
   * preferred leader once that one is steadily caught up. 0 prefers none.
   */
  void aimFor(List<Integer> voters, int preferredLeader);

  /** Names the node that is to lead while the preferred one is away. 0 names none. */
  void deputize(int node);

  /** Every node that has a replica or is getting one, as far as this node has been told. */
  void placedOn(List<Integer> nodes);

  /**
   * It begins no change of voters in a later term than this, for its aim may be older than what
   * another leader has done since. At first there is no such limit.
   */
  void trustAimThrough(long term);

  /**
   * A replica that returns as the only voter has no peer to ask whether its disk is old. While it
   * is given a reason here, it waits instead of trusting that disk.
   */
  void doubtIfAlone(@Nullable String reason);

  /** It rises whenever an operator lets the group go on at a risk, and is 0 until then. */
  long epoch();

  /**
   * A term of the history that this replica's entries and state belong to, or {@link
   * #HOLDS_NOTHING}. Unlike {@link #term}, it does not rise with the mere news of a later one.
   */
  long heldTerm();

  /** That of the log's last entry, committed or not. */
  long lastIndex();

  /**
   * Shows the visitor, in order and until it returns false, the proposals that the machine has yet
   * to see. Some may never commit. One that is left out has been applied or dropped by the end.
   */
  void scanUnapplied(Predicate<byte[]> visitor, Runnable done);

  /** Whether the log, from where it now starts, has an entry for the machine. */
  boolean logHasProposal();

  /** Whether an operator has let the group go on at a risk since that term, as far as is known. */
  boolean acceptedLossSince(long term);

  /**
   * The group has gone on at an operator's risk without this replica, which may hold committed
   * entries that the others lack. It keeps them, and neither follows nor leads until it is emptied.
   */
  boolean hasDiverged();

  /** For a replica that learns otherwise than from a leader that it {@link #hasDiverged}. */
  void diverge();

  /**
   * The machine holds state from that term's history which its log does not show. So the replica
   * diverges if a loss is accepted, even with an empty log. A restart forgets this.
   */
  void holdsStateOf(long term);

  /**
   * The machine lacks something that a replica from before this epoch may hold. While this node
   * leads, such a replica {@linkplain #hasDiverged diverges}, even if its log fits.
   */
  void lacksStateFromBefore(long epoch);

  /** Whether it has settled, has no leader, and knows of a longer log than its own. */
  boolean awaitsLongerLog();

  /** Empty when the replica is caught up and has a leader; else for whom it waits and why. */
  String trouble();
}
