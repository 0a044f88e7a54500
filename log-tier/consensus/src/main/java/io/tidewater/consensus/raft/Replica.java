package io.tidewater.consensus.raft;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.SpaceAdmission;
import io.tidewater.consensus.Standing;
import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Position;
import io.tidewater.consensus.wal.GroupStore;
import io.tidewater.consensus.wal.Strain;
import io.tidewater.platform.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one group. It keeps the term and the role, and passes each message to the part
 * that deals with it: {@link ReplicaRecovery} until the replica has settled, then {@link Follower},
 * {@link Election} or {@link Leader}. Only the {@link Applier} calls the machine.
 */
public final class Replica implements Group {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** A follower takes entries into memory, so under a light load nothing else shows a hung disk. */
  private static final long STUCK_WRITE_MILLIS = 2_000;

  private final RaftNode host;
  private final GroupStore store;
  private final EntryLog log;
  private final Applier applier;
  private final Follower follower;
  private final Election election;
  private final ReplicaRecovery recovery;
  private final Farewell farewell;
  private final KeptFarewells keptFarewells;
  private final LastFollowed lastFollowed;

  private @Nullable Leader leadership;
  private List<Integer> aim = List.of();
  private long aimTrustedThrough = Long.MAX_VALUE;
  private int preferredLeader;
  private int deputy;
  private long unreadableThrough;
  private @Nullable Long lacksBeforeEpoch;
  private long lastBeat;
  private boolean hasRejoined;
  private boolean closed;

  public Replica(RaftNode host, GroupStore store) {
    this.host = host;
    this.store = store;
    log = store.log();
    lastFollowed = new LastFollowed(host.platform().clock());
    applier = new Applier(this);
    follower = new Follower(this);
    election = new Election(this);
    recovery = new ReplicaRecovery(this);
    farewell = new Farewell(this);
    keptFarewells = new KeptFarewells(this);
  }

  public RaftNode host() {
    return host;
  }

  GroupStore store() {
    return store;
  }

  EntryLog log() {
    return log;
  }

  Applier applier() {
    return applier;
  }

  Follower follower() {
    return follower;
  }

  Election election() {
    return election;
  }

  ReplicaRecovery recovery() {
    return recovery;
  }

  KeptFarewells keptFarewells() {
    return keptFarewells;
  }

  LastFollowed lastFollowed() {
    return lastFollowed;
  }

  public void start(StateMachine machine) {
    Checkpoint recovered = applier.start(machine);
    if (log.base() > recovered.index()) {
      LOG.error(
          "Group {} has lost entries {} to {}, and must get them from its peers",
          store.group(),
          recovered.index() + 1,
          log.base());
      save(store.hardState().afterLoss());
    }
    startFrom(recovered);
  }

  public void foundIfNew() {
    if (log.membership().named().isEmpty() && term() == log.end().term()) {
      found(term() + 1);
    }
  }

  /** Makes this node the only voter. */
  void found(long term) {
    observeTerm(term);
    append(Entry.Kind.MEMBERSHIP, Membership.stable(List.of(host.self())).encode());
    recovery.settle(term(), Position.START);
  }

  public void close() {
    stepDown();
    applier.announceRole();
    closed = true;
  }

  public int group() {
    return store.group();
  }

  @Override
  public long lastIndex() {
    return log.last();
  }

  /** Whether it leads, and has another voter to hand over to. */
  public boolean couldHandOver() {
    return isLeader() && log.membership().named().size() > 1;
  }

  public boolean hasPendingFarewell() {
    return farewell.isPending();
  }

  public void acceptRisk(long epochUsed) {
    recovery.acceptRisk(epochUsed);
  }

  public Optional<Standing> standing() {
    return recovery.standing();
  }

  public void resume(Standing standing) {
    recovery.resume(standing);
  }

  /** The node's earlier run may know less than the node has promised since. */
  public void peerReplaced(int node) {
    election.voidVoteOf(node);
    recovery.peerReplaced(node);
  }

  /** It takes no part until its peers have vouched for it again. */
  public void recoverAnew() {
    stepDown();
    keptFarewells.forget();
    follower.logReplaced();
    recovery.unsettle();
    markDirty();
  }

  /** The write-ahead log wants back what lies before this position. */
  public void vacate(long position) {
    applier.vacate(position);
  }

  /**
   * Reads entries that have left memory, from an index on, to about a size. The consumer gets the
   * first of them that are intact and still in the log, which may be none.
   */
  void readBack(long first, long bytesMax, Consumer<List<Entry>> done) {
    host.wal()
        .readBack(
            store,
            first,
            bytesMax,
            read -> {
              if (!closed) {
                done.accept(read.entries());
                read.damagedIndex().ifPresent(this::foundDamaged);
                markDirty();
              }
            });
  }

  boolean isClosed() {
    return closed;
  }

  public void receive(int from, RaftMessage message) {
    if (farewell.isSaid()) {
      farewell.receive(from, message);
      return;
    }
    markDirty();
    if (bindsTerm(message)) {
      observeTerm(message.term());
    }
    recovery.heardOf(from);
    switch (message) {
      case RaftMessage.Append append -> follower.receive(from, append);
      case RaftMessage.Heartbeat heartbeat -> follower.receive(from, heartbeat);
      case RaftMessage.VoteRequest request -> election.receive(from, request);
      case RaftMessage.Vote vote -> election.receive(from, vote);
      case RaftMessage.RecoveryResponse answer -> recovery.receive(from, answer);
      case RaftMessage.Readmit readmit -> recovery.receive(readmit);
      case RaftMessage.RecoveryRequest request -> answer(from, request);
      case RaftMessage.Farewell said -> hear(from, said);
      case RaftMessage.FarewellHeard _ -> {}
      case RaftMessage.TimeoutNow _ when message.term() == term() -> election.timeoutNow();
      case RaftMessage.Resign _ when message.term() == term() -> election.leaderResigned();
      case RaftMessage.Ack ack when leadership != null && ack.term() == term() ->
          leadership.receive(from, ack);
      case RaftMessage.Reject reject when leadership != null && reject.term() == term() ->
          leadership.receive(from, reject);
      case RaftMessage.TimeoutNow _,
          RaftMessage.Resign _,
          RaftMessage.Ack _,
          RaftMessage.Reject _ -> {}
    }
  }

  /**
   * WalRecovery requests and pre-votes may come from nodes long removed, which must depose nobody.
   */
  private static boolean bindsTerm(RaftMessage message) {
    return switch (message) {
      case RaftMessage.RecoveryRequest _, RaftMessage.RecoveryResponse _ -> false;
      case RaftMessage.VoteRequest request -> !request.preVote();
      default -> true;
    };
  }

  private void hear(int from, RaftMessage.Farewell said) {
    if (leadership != null && said.term() == term()) {
      leadership.receive(from, said);
    }
    send(from, new RaftMessage.FarewellHeard(store.group(), term()));
  }

  private void answer(int asker, RaftMessage.RecoveryRequest request) {
    election.voidVoteOf(asker);
    if (keptFarewells.redeem(asker, request.nonce())) {
      send(asker, new RaftMessage.Readmit(store.group(), term(), request.nonce(), log.end()));
    }
    send(asker, recovery.answerTo(request.nonce()));
    if (leadership != null) {
      leadership.recoveryRequestedBy(asker, request.nonce());
    }
  }

  public void tick(long beat) {
    if (host.isSayingFarewell()) {
      farewell.say();
    }
    if (farewell.isSaid()) {
      return;
    }
    if (hasUnmendedDamage() && beat != lastBeat) {
      applier.wantCheckpoint(unreadableThrough);
    }
    lastBeat = beat;
    if (!applier.lacksPayloads() || mayOwePayloads()) {
      store.forgetOldTerms();
    }
    recovery.noteIfCaughtUp();
    noteIfRejoined();
    recovery.endAcceptanceIfOver();
    if (leadership != null) {
      leadership.tick(beat);
    } else {
      recovery.tick();
      election.tick();
      follower.tick();
    }
  }

  /** Sends what the events since the last call gave rise to. */
  public void send() {
    boolean isDue = leadership != null && leadership.lazyReplication().isReviewDue();
    if ((store.takeDirty() || isDue) && !farewell.isSaid()) {
      election.flush();
      if (leadership != null) {
        leadership.flush();
      } else {
        follower.flush();
      }
    }
    if (leadership != null) {
      leadership.lazyReplication().askForReview();
    }
  }

  /** Returns whether the machine was called. */
  public boolean callMachine() {
    if (closed || !applier.run()) {
      return false;
    }
    if (leadership == null) {
      store.forget(store.applied(), 0);
    }
    markDirty();
    return true;
  }

  void markDirty() {
    store.markDirty();
  }

  public void send(int node, RaftMessage message) {
    checkMaySend(message);
    if (!(message instanceof RaftMessage.Ack || message instanceof RaftMessage.Heartbeat)) {
      tellOfRuns();
    }
    host.outbox().send(node, message);
  }

  /** Whoever comes to vote, lead or recover must know which runs of the group are over. */
  void tellOfRuns() {
    host.outbox().mention(log.membership().named());
    host.outbox().mention(aim);
  }

  /** What a replica promises must be on its disk, and must come from one that has settled. */
  private void checkMaySend(RaftMessage message) {
    boolean promises =
        switch (message) {
          case RaftMessage.Ack ack -> {
            Invariant.check(
                ack.durable() <= store.durable(), "only what is on disk is acknowledged", store);
            yield true;
          }
          case RaftMessage.Vote vote -> vote.granted();
          case RaftMessage.VoteRequest _, RaftMessage.Heartbeat _, RaftMessage.Readmit _ -> true;
          default -> false;
        };
    Invariant.check(
        !promises || (recovery.isSettled() && !farewell.isSaid()),
        "a replica takes part only between settling and its farewell",
        store);
  }

  void save(HardState hardState) {
    store.save(hardState);
    host.wal().changed();
    host.sharedSync().endWait();
    markDirty();
  }

  long append(Entry.Kind kind, byte[] data) {
    append(new Entry(term(), kind, data));
    return log.last();
  }

  void append(Entry entry) {
    store.append(entry);
    if (entry.kind() == Entry.Kind.MEMBERSHIP) {
      lastFollowed.renew();
    }
    host.wal().appended(entry.data().length);
    markDirty();
  }

  public void observeTerm(long term) {
    if (term > term()) {
      save(store.hardState().voting(term, HardState.UNCAST));
      stepDown();
      follower.termChanged();
    }
  }

  void lead(long predecessorsFollowedAtMillis, int caretakerFor) {
    LOG.info("Node {} leads group {} in term {}", host.self(), store.group(), term());
    leadership = new Leader(this, predecessorsFollowedAtMillis, caretakerFor);
  }

  void stepDown() {
    if (leadership != null) {
      if (!leadership.isCaretaker()) {
        lastFollowed.renew();
      }
      leadership = null;
      store.forget(store.applied(), 0);
    }
    election.standDown();
  }

  boolean isLeader() {
    return leadership != null;
  }

  /** The term in which the machine may act as leader, or 0. */
  long servingTerm() {
    return leadership != null
            && !leadership.isCaretaker()
            && store.applied() >= leadership.firstIndex()
        ? term()
        : 0;
  }

  List<Integer> aim() {
    return aim;
  }

  boolean trustsAim() {
    return term() <= aimTrustedThrough;
  }

  int deputy() {
    return deputy;
  }

  int preferredLeader() {
    return preferredLeader;
  }

  /** A follower whose log ends before this index must fetch the machine's state instead. */
  long oldestSendable() {
    return Math.max(log.base(), unreadableThrough);
  }

  /** Until a checkpoint covers a damaged entry, this replica has no way to pass it on. */
  boolean hasUnmendedDamage() {
    return unreadableThrough > store.checkpointed();
  }

  /** An entry failed its checksum as it was read back. */
  private void foundDamaged(long index) {
    LOG.error("Entry {} of group {} is damaged in the write-ahead log", index, store.group());
    if (index <= store.applied()) {
      unreadableThrough = Math.max(unreadableThrough, index);
    } else if (log.membership().named().equals(Set.of(host.self()))) {
      // No peer has the entries after it, and only recovery copies a log before cutting it short.
      throw new UncheckedIOException(
          new IOException(
              "entry %d of group %d is damaged, and has no other copy; start the node again"
                  .formatted(index, store.group())));
    } else {
      recoverAnew();
      store.loseEntriesAfter(index - 1);
      host.wal().changed();
    }
  }

  boolean hasMuchToApply() {
    return log.bytesBetween(store.applied(), store.commit()) > host.windowBytes();
  }

  Health health() {
    Room room = applier.room();
    long unappliedBytes = log.bytesBetween(store.applied(), store.commit());
    boolean accepting =
        room != Room.OVERRUN
            && !follower.waitsForSpace()
            && host.wal().backlogFactor() < 2
            && (unappliedBytes <= 2 * host.windowBytes() || store.applied() >= store.durable());
    return new Health(
        room == Room.AVAILABLE && host.wal().ring().isShortOfSpace() ? Room.RECLAIMING : room,
        host.wal().lagMillis(),
        accepting,
        accepting
            && !hasMuchToApply()
            && !host.isLeaving()
            && !host.shunsTheLead()
            && !hasUnmendedDamage(),
        host.wal().repeatedStallMillis(),
        host.wal().ring().bytesMin(),
        applier.lacksPayloads() ? null : store.applied(),
        strain().isStrained() ? true : null,
        room == Room.EXHAUSTED ? follower.admissionGate().reserveUsed() : null);
  }

  private void startFrom(Checkpoint checkpoint) {
    store.startFrom(checkpoint);
    lastFollowed.renew();
    follower.logReplaced();
    observeTerm(log.end().term());
    host.wal().release();
    markDirty();
  }

  @Override
  public boolean canPropose() {
    return leadership != null && applier.announcedTerm() == term() && !leadership.isHandingOver();
  }

  @Override
  public long propose(byte[] data) {
    if (!canPropose()) {
      throw new IllegalStateException(
          "group " + store.group() + " takes no proposals here and now");
    }
    if (data.length > host.wal().entryBytesMax()) {
      throw new IllegalArgumentException(
          "an entry may have " + host.wal().entryBytesMax() + " bytes, got " + data.length);
    }
    if (host.wal().isIdle() && couldHandOver()) {
      host.sharedSync().proposedToIdleLog();
    }
    return append(Entry.Kind.PROPOSAL, data);
  }

  @Override
  public boolean isCongested() {
    return log.bytesBetween(store.applied(), log.last()) >= host.windowBytes()
        || hasFullTail()
        || host.wal().backlogFactor() >= 1
        || host.wal().ring().isShortOfSpace();
  }

  @Override
  public boolean hasFullTail() {
    int logBytes =
        leadership == null ? host.wal().ring().bytesMin() : leadership.smallestLogBytes();
    return log.bytesBetween(store.commit(), log.last()) >= host.tailBytes(logBytes);
  }

  @Override
  public Room majorityRoom() {
    Room room = leadership == null ? Room.RECLAIMING : leadership.majorityRoom();
    // A leader that cannot keep a copy itself is about to hand over.
    return room == Room.AVAILABLE && !follower.admissionGate().hasRoom() ? Room.RECLAIMING : room;
  }

  @Override
  public double majorityReserveUsed() {
    return leadership == null ? Double.POSITIVE_INFINITY : leadership.majorityReserveUsed();
  }

  @Override
  public boolean waitsForSpace() {
    return follower.waitsForSpace();
  }

  @Override
  public void admitBySpace(SpaceAdmission admission) {
    follower.admissionGate().limitBy(admission);
  }

  @Override
  public boolean mayOwePayloads() {
    return leadership != null
        ? leadership.payloadCopies().areOnMajorityWithout(host.self())
        : election.leader() != 0 && follower.mayOwe();
  }

  @Override
  public boolean majorityHoldsPayloads() {
    return leadership != null && leadership.payloadCopies().areOnMajority();
  }

  @Override
  public Strain strain() {
    return host.wal().strain();
  }

  @Override
  public int leader() {
    return leadership != null ? host.self() : election.leader();
  }

  @Override
  public long term() {
    return store.term();
  }

  @Override
  public long followedAtMillis() {
    return leadership == null ? NEVER : leadership.followedAtMillis();
  }

  @Override
  public long predecessorsFollowedAtMillis() {
    return Objects.requireNonNull(leadership).predecessorsFollowedAtMillis();
  }

  @Override
  public List<Integer> voters() {
    return log.membershipAt(store.commit()).from();
  }

  @Override
  public boolean isRegrouping() {
    return log.membership().stage() != Membership.Stage.STABLE;
  }

  @Override
  public Checkpoint applied() {
    return checkpointAt(store.applied());
  }

  @Override
  public long storedIndex() {
    return store.stored();
  }

  @Override
  public Checkpoint checkpointAt(long index) {
    return applier.checkpointAt(index);
  }

  @Override
  public void checkpointed(long index) {
    Invariant.check(index <= store.stored(), "a checkpoint covers only stored entries", store);
    if (index > store.checkpointed() && !closed) {
      store.markCheckpointed(index);
      host.wal().release();
    }
  }

  @Override
  public void install(Checkpoint checkpoint) {
    if (checkpoint.index() > store.applied() && !closed) {
      if (!log.contains(new Position(checkpoint.term(), checkpoint.index()))) {
        stepDown();
      }
      startFrom(checkpoint);
      follower.installed();
    }
  }

  @Override
  public void aimFor(List<Integer> voters, int preferredLeader) {
    aim = List.copyOf(new TreeSet<>(voters));
    this.preferredLeader = preferredLeader;
    markDirty();
  }

  @Override
  public void deputize(int node) {
    deputy = node;
  }

  @Override
  public void placedOn(List<Integer> nodes) {
    recovery.placedOn(nodes);
  }

  @Override
  public void trustAimThrough(long term) {
    aimTrustedThrough = term;
  }

  @Override
  public void doubtIfAlone(@Nullable String reason) {
    recovery.doubtIfAlone(reason);
  }

  @Override
  public long epoch() {
    return Epochs.of(term());
  }

  @Override
  public long heldTerm() {
    return follower.heldTerm();
  }

  @Override
  public void scanUnapplied(Predicate<byte[]> visitor, Runnable done) {
    new TailScan(this, visitor, done).from(0);
  }

  @Override
  public boolean logHasProposal() {
    return LongStream.rangeClosed(log.base() + 1, log.last())
        .anyMatch(index -> log.kindAt(index) == Entry.Kind.PROPOSAL);
  }

  @Override
  public boolean acceptedLossSince(long term) {
    return epoch() > Epochs.of(term);
  }

  @Override
  public void diverge() {
    follower.diverge();
    if (isLeader()) {
      stepDown();
    }
  }

  @Override
  public boolean awaitsLongerLog() {
    return recovery.awaitsLongerLog();
  }

  @Override
  public boolean hasDiverged() {
    return follower.hasDiverged();
  }

  @Override
  public void holdsStateOf(long term) {
    follower.holdsStateOf(term);
  }

  @Override
  public void lacksStateFromBefore(long epoch) {
    lacksBeforeEpoch = epoch;
  }

  @Nullable Long lacksBeforeEpoch() {
    return lacksBeforeEpoch;
  }

  @Override
  public String toString() {
    return "%s, leader %d, %s".formatted(store, leader(), health());
  }

  @Override
  public String trouble() {
    String trouble = troubleWithLog();
    return trouble.isEmpty() && !hasRejoined && hasUncoveredDebt()
        ? "catching up: it has the log, and is fetching payloads"
        : trouble;
  }

  /**
   * An operator takes the next disk once a node that came back reports no trouble. A leader in debt
   * passes its cut entries on, so having the log does not show that it has what its old disk had.
   */
  private void noteIfRejoined() {
    hasRejoined =
        hasRejoined
            || (store.applied() >= store.hardState().floor().index()
                && troubleWithLog().isEmpty()
                && !hasUncoveredDebt());
  }

  private boolean hasUncoveredDebt() {
    return applier.owesPayloads() && !mayOwePayloads();
  }

  private String troubleWithLog() {
    if (host.wal().isBusy() && host.wal().lagMillis() >= STUCK_WRITE_MILLIS) {
      return "a write to its log has waited for %d s".formatted(host.wal().lagMillis() / 1000);
    }
    if (leadership != null && leadership.isBlocked()) {
      return "its entries reach no majority, though its heartbeats do; check its links and their MTU";
    }
    if (leadership != null) {
      return servingTerm() != 0 ? "" : "elected, and waiting for a majority to take its log";
    }
    return Objects.requireNonNullElseGet(recovery.trouble(), follower::trouble);
  }
}
