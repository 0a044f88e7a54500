package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.GroupStore;
import io.tidewater.platform.Component;
import io.tidewater.protocol.Penalty;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/**
 * Lets the followers that a commit does not need lag behind a busy log. Most jobs have finished by
 * the time that they are sent an entry, and the machine leaves those out, so their payloads are
 * never sent or written there. At any sign that a needed follower falters, nobody lags.
 */
final class LazyReplication {
  private static final long DELAY_MILLIS = 80;
  private static final int WINDOWS_MAX = 2;

  /** Below this share of a window in the delay, there is little to save. */
  private static final int WINDOW_PARTS_MIN = 32;

  /** A thinner log is trailed for the syncs that it saves, from so many entries in the delay. */
  private static final int THIN_ENTRIES_MIN = 4;

  /** Those entries go out together this often, on a beat. */
  private static final long LUMP_MILLIS = DELAY_MILLIS / 2;

  /** So that a log which is only just thick does not keep changing its spare. */
  private static final long DEPUTY_LINGER_MILLIS = 10_000;

  private static final long LATE_SLACK_NANOS = 3_000_000;

  /** A strained spare is worth calling on only for more than its own slow writes would cost. */
  private static final long STRAINED_SLACK_NANOS = 20_000_000;

  private static final long LATE_NANOS_MAX = 100_000_000;

  /** Full queues make every write slow, and they shrink only if payloads are still put off. */
  private static final long STRAINED_LATE_NANOS_MAX = 2_000_000_000;

  private static final int STRAINED_WRITES = 4;
  private static final long PAUSE_MILLIS = 40;
  private static final long TICKS_PER_WEIGHING = 3 * DELAY_MILLIS / Component.TICK_MILLIS;
  private static final Penalty REST_MILLIS = new Penalty(200, 2_000);

  private record Applied(long index, long millis) {}

  private final Replica replica;
  private final Leader leadership;
  private final RaftNode host;
  private final GroupStore store;
  private final ArrayDeque<Applied> recent = new ArrayDeque<>();
  private final RoundTrip ownWrites;
  private final Comparator<Progress> neededFirst;
  private long timedThrough;
  private long agedIndex;
  private long releasedIndex;
  private long lastLump;
  private long reviewAtNanos;
  private long pausedUntilMillis;
  private long thickUntilMillis = Long.MIN_VALUE / 2;
  private boolean holding;
  private boolean hadStrainedSpare;
  private int heldTicks;
  private long wholeBytes;
  private long keptBytes;
  private long restMillis = REST_MILLIS.first();

  LazyReplication(Replica replica, Leader leadership) {
    this.replica = replica;
    this.leadership = leadership;
    host = replica.host();
    store = replica.store();
    ownWrites = new RoundTrip(host.platform().clock());
    agedIndex = store.applied();
    // A debt stays with one follower, so that the others are a majority with every payload. The
    // next leader should have the longest log. The rest are spared equally often.
    neededFirst =
        Comparator.comparing(Progress::owesPayloads)
            .thenComparing(peer -> peer.node() != replica.preferredLeader())
            .thenComparing(peer -> favoursDeputy() && peer.node() != replica.deputy())
            .thenComparingLong(peer -> Integer.toUnsignedLong(peer.node() - host.self()));
  }

  void tick() {
    endRestIfStrained();
    if (store.applied() > (recent.isEmpty() ? agedIndex : recent.getLast().index)) {
      recent.add(new Applied(store.applied(), host.now()));
    }
    while (!recent.isEmpty() && isAged(recent.getFirst())) {
      agedIndex = recent.removeFirst().index;
    }
    if (holding) {
      replica.markDirty();
      if (++heldTicks >= TICKS_PER_WEIGHING && wholeBytes > 0) {
        weighSaving();
      }
    }
  }

  /** The saving was weighed while no payload could be put off. */
  private void endRestIfStrained() {
    boolean hasStrainedSpare =
        leadership.peers().stream().anyMatch(peer -> peer.health().isStrained() && isSpare(peer));
    if (hasStrainedSpare && !hadStrainedSpare) {
      pausedUntilMillis = 0;
    }
    hadStrainedSpare = hasStrainedSpare;
  }

  private boolean isAged(Applied applied) {
    return host.now() - applied.millis >= DELAY_MILLIS
        || store.log().bytesBetween(agedIndex, store.applied()) > WINDOWS_MAX * host.windowBytes();
  }

  /** No entry through this one is held back for long. */
  long agedIndex() {
    return agedIndex;
  }

  /** Tells each follower how far it may be sent the log. */
  void review() {
    ownWrites.durable(store.durable());
    if (store.log().last() > Math.max(timedThrough, store.durable())) {
      timedThrough = store.log().last();
      ownWrites.sent(timedThrough);
    }
    if (isThick()) {
      thickUntilMillis = host.now() + 2 * DELAY_MILLIS;
    }
    holding = isWorthwhile() && host.now() >= pausedUntilMillis;
    if (holding) {
      long patienceNanos = patienceNanos();
      reviewAtNanos = host.platform().clock().monotonicNanos() + patienceNanos;
      if (patienceNanos <= 0) {
        holding = false;
        pausedUntilMillis = host.now() + PAUSE_MILLIS;
      }
    }
    long lump = host.now() / LUMP_MILLIS;
    boolean mayAwaitBeat = lump == lastLump + 1 && host.platform().background().isGathering();
    if (isThick() || (lump != lastLump && !mayAwaitBeat)) {
      lastLump = lump;
      releasedIndex = agedIndex;
    }
    for (Progress peer : leadership.peers()) {
      peer.holdAfter(holding && isSpare(peer) ? releasedIndex : Long.MAX_VALUE);
    }
  }

  /** Whether a commit has taken so long that the spare followers may be needed for it. */
  boolean isReviewDue() {
    return awaitsCommit() && nanosToReview() <= 0;
  }

  /** Ends every flush, so that a late commit is not noticed only on the next beat. */
  void askForReview() {
    if (awaitsCommit()) {
      host.platform().background().flushWithin(nanosToReview());
    }
  }

  private boolean awaitsCommit() {
    return holding && store.commit() < store.log().last();
  }

  private long nanosToReview() {
    return reviewAtNanos - host.platform().clock().monotonicNanos();
  }

  /** An applied proposal, less what later entries have undone and what the follower puts off. */
  Entry abridge(Progress peer, long index, Entry entry) {
    Entry abridged =
        leadership.payloadCopies().cutIfDue(peer, index, replica.applier().abridge(entry));
    if (holding) {
      wholeBytes += entry.data().length;
      keptBytes += abridged.data().length;
    }
    return abridged;
  }

  /** Under a backlog jobs do not finish in time, and the spare copy would be late for nothing. */
  private void weighSaving() {
    if (isThick() && keptBytes > wholeBytes * 7 / 8) {
      pausedUntilMillis = host.now() + restMillis;
      restMillis = REST_MILLIS.after(restMillis);
    } else {
      restMillis = REST_MILLIS.first();
    }
    wholeBytes = 0;
    keptBytes = 0;
    heldTicks = 0;
  }

  private boolean isWorthwhile() {
    return (isThick() || hasEntriesEachBeat())
        && store.commit() >= leadership.firstIndex()
        && store.log().membership().stage() == Membership.Stage.STABLE
        && !leadership.isHandingOver()
        && isSound(replica.health());
  }

  /** Whether it was busy enough for bytes to matter when the entries now due were appended. */
  boolean wasThick() {
    return host.now() < thickUntilMillis;
  }

  /**
   * A node's shards have different deputies, so it then needs both of its neighbours every beat. A
   * thin log would pay for that with half as many messages again (journal/seats.md), so there the
   * deputy may trail, and is handed the lead by the winner of the election.
   */
  private boolean favoursDeputy() {
    return host.now() < thickUntilMillis + DEPUTY_LINGER_MILLIS;
  }

  private boolean isThick() {
    return store.log().bytesBetween(agedIndex, store.log().last())
        >= host.windowBytes() / WINDOW_PARTS_MIN;
  }

  /** A node without a beat has callers who wait for each answer, so it takes the quickest copy. */
  private boolean hasEntriesEachBeat() {
    return host.platform().background().beatNanos() > 0
        && store.log().last() - agedIndex >= THIN_ENTRIES_MIN;
  }

  /**
   * How much longer the needed followers and the leader's own disk may take. They get twice as long
   * as a spare follower would need, and four times where every disk is the limit.
   */
  private long patienceNanos() {
    long limitNanos = LATE_NANOS_MAX;
    long spareNanos = STRAINED_LATE_NANOS_MAX;
    long usualNanos = ownWrites.usualNanos();
    long waitedNanos = ownWrites.waitedNanos();
    for (Progress peer : leadership.peers()) {
      if (isSpare(peer)) {
        long slackNanos = peer.health().isStrained() ? STRAINED_SLACK_NANOS : LATE_SLACK_NANOS;
        limitNanos = Math.min(limitNanos, 2 * peer.roundTrip().usualNanos() + slackNanos);
        spareNanos = Math.min(spareNanos, TimeUnit.MILLISECONDS.toNanos(peer.writeMillis()));
      } else if (isVoter(peer)) {
        if (!peer.isStreaming() || !isSound(peer.health())) {
          return 0;
        }
        usualNanos = Math.max(usualNanos, peer.roundTrip().usualNanos());
        waitedNanos = Math.max(waitedNanos, peer.roundTrip().waitedNanos());
      }
    }
    boolean areAllStrained = areAllStrained();
    long strainedNanos = Math.min(STRAINED_WRITES * spareNanos, STRAINED_LATE_NANOS_MAX);
    if (areAllStrained && strainedNanos > LATE_NANOS_MAX) {
      return strainedNanos - waitedNanos;
    }
    return usualNanos >= limitNanos
        ? 0
        : (areAllStrained ? LATE_NANOS_MAX : limitNanos) - waitedNanos;
  }

  /** The spare is then as late as the others, and whole entries for it would only add to that. */
  private boolean areAllStrained() {
    return replica.strain().isStrained()
        && leadership.peers().stream()
            .allMatch(peer -> !isVoter(peer) || peer.health().isStrained());
  }

  boolean isSpare(int node) {
    Progress peer = leadership.peer(node);
    return peer != null && isSpare(peer);
  }

  boolean isSpare(Progress peer) {
    int ahead = 0;
    for (Progress other : leadership.peers()) {
      if (isVoter(other) && neededFirst.compare(other, peer) < 0) {
        ahead++;
      }
    }
    return isVoter(peer) && ahead >= store.log().membership().from().size() / 2;
  }

  private boolean isVoter(Progress peer) {
    return store.log().membership().isVoter(peer.node());
  }

  private static boolean isSound(Health health) {
    return health.ready() && health.room() == Room.AVAILABLE;
  }
}
