package io.tidewater.consensus;

import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one group. It keeps the term and the role, and passes each signal to the part that
 * deals with it: {@link Returning} until the replica has settled, then {@link Following}, {@link
 * Election} or {@link Leadership}. Only the {@link Applier} calls the machine.
 */
final class Replica implements Group {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  final Host host;
  final Store store;
  final EntryLog log;
  final Applier applier;
  final Following following;
  final Election election;
  final Returning returning;
  final Farewell farewell;
  final KeptFarewells keptFarewells;

  private @Nullable Leadership leadership;
  private List<Integer> aim = List.of();
  private long aimTrustedThrough = Long.MAX_VALUE;
  private int preferredLeader;
  private long unreadableThrough;
  private long lastBeat;
  private boolean closed;

  Replica(Host host, Store store) {
    this.host = host;
    this.store = store;
    log = store.log;
    applier = new Applier(this);
    following = new Following(this);
    election = new Election(this);
    returning = new Returning(this);
    farewell = new Farewell(this);
    keptFarewells = new KeptFarewells(this);
  }

  void start(Machine machine) {
    Checkpoint recovered = applier.start(machine);
    if (log.base() > recovered.index()) {
      LOG.error(
          "Group {} has lost entries {} to {}, and must get them from its peers",
          store.group,
          recovered.index() + 1,
          log.base());
      save(store.standing().afterLoss());
    }
    startFrom(recovered);
  }

  void foundIfNew() {
    if (log.membership().named().isEmpty() && term() == log.end().term()) {
      found(term() + 1);
    }
  }

  /** Makes this node the only voter. */
  void found(long term) {
    observeTerm(term);
    append(Entry.Kind.MEMBERSHIP, Membership.stable(List.of(host.self)).encode());
    returning.settle(term(), Position.START);
  }

  void close() {
    stepDown();
    applier.announceRole();
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  void receive(int from, Signal signal) {
    if (farewell.isSaid()) {
      farewell.receive(from, signal);
      return;
    }
    stir();
    if (bindsTerm(signal)) {
      observeTerm(signal.term());
    }
    returning.heardOf(from);
    switch (signal) {
      case Signal.Append append -> following.receive(from, append);
      case Signal.Heartbeat heartbeat -> following.receive(from, heartbeat);
      case Signal.VoteRequest request -> election.receive(from, request);
      case Signal.Vote vote -> election.receive(from, vote);
      case Signal.Answer answer -> returning.receive(from, answer);
      case Signal.Readmit readmit -> returning.receive(readmit);
      case Signal.Poll poll -> answer(from, poll);
      case Signal.Farewell said -> hear(from, said);
      case Signal.FarewellHeard _ -> {}
      case Signal.TakeOver _ when signal.term() == term() -> election.takeOver();
      case Signal.Resign _ when signal.term() == term() -> election.leaderResigned();
      case Signal.Ack ack when leadership != null && ack.term() == term() ->
          leadership.receive(from, ack);
      case Signal.Reject reject when leadership != null && reject.term() == term() ->
          leadership.receive(from, reject);
      case Signal.TakeOver _, Signal.Resign _, Signal.Ack _, Signal.Reject _ -> {}
    }
  }

  /** Polls and trial votes may come from nodes long removed, which must depose nobody. */
  private static boolean bindsTerm(Signal signal) {
    return switch (signal) {
      case Signal.Poll _, Signal.Answer _ -> false;
      case Signal.VoteRequest request -> !request.trial();
      default -> true;
    };
  }

  private void hear(int from, Signal.Farewell said) {
    if (leadership != null && said.term() == term()) {
      leadership.receive(from, said);
    }
    send(from, new Signal.FarewellHeard(store.group, term()));
  }

  private void answer(int asker, Signal.Poll poll) {
    election.voidVoteOf(asker);
    if (keptFarewells.redeem(asker, poll.nonce())) {
      send(asker, new Signal.Readmit(store.group, term(), poll.nonce(), log.end()));
    }
    send(asker, returning.answerTo(poll.nonce()));
    if (leadership != null) {
      leadership.polledBy(asker, poll.nonce());
    }
  }

  void tick(long beat) {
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
    returning.noteIfCaughtUp();
    if (leadership != null) {
      leadership.tick(beat);
    } else {
      returning.tick();
      election.tick();
      following.tick();
    }
  }

  /** Sends what the events since the last call gave rise to. */
  void send() {
    if (store.stirred && !farewell.isSaid()) {
      store.stirred = false;
      election.flush();
      if (leadership != null) {
        leadership.flush();
      } else {
        following.flush();
      }
    }
  }

  /** Returns whether the machine was called. */
  boolean callMachine() {
    if (closed || !applier.run()) {
      return false;
    }
    if (leadership == null) {
      log.forget(store.applied, 0);
    }
    stir();
    return true;
  }

  void stir() {
    store.stirred = true;
  }

  void send(int node, Signal signal) {
    host.outbox.send(node, signal);
  }

  void save(Standing standing) {
    store.save(standing);
    host.wal.changed();
    stir();
  }

  long append(Entry.Kind kind, byte[] data) {
    append(new Entry(term(), kind, data));
    return log.last();
  }

  void append(Entry entry) {
    log.append(entry.term(), entry.kind(), entry.data().length, entry.data());
    host.wal.appended(entry.data().length);
    stir();
  }

  void observeTerm(long term) {
    if (term > term()) {
      save(store.standing().voting(term, Standing.UNCAST));
      stepDown();
      following.termChanged();
    }
  }

  void lead() {
    LOG.info("Node {} leads group {} in term {}", host.self, store.group, term());
    leadership = new Leadership(this);
  }

  void stepDown() {
    if (leadership != null) {
      leadership = null;
      log.forget(store.applied, 0);
    }
    election.standDown();
  }

  boolean isLeader() {
    return leadership != null;
  }

  /** The term in which the machine may act as leader, or 0. */
  long servingTerm() {
    return leadership != null && store.applied >= leadership.firstIndex ? term() : 0;
  }

  List<Integer> aim() {
    return aim;
  }

  boolean trustsAim() {
    return term() <= aimTrustedThrough;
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
    return unreadableThrough > store.checkpointed;
  }

  /** An entry failed its checksum as it was read back. */
  void foundDamaged(long index) {
    LOG.error("Entry {} of group {} is damaged in the write-ahead log", index, store.group);
    if (index <= store.applied) {
      unreadableThrough = Math.max(unreadableThrough, index);

    } else {
      stepDown();
      keptFarewells.forget();
      store.truncateAfter(index - 1);
      following.logReplaced();
      save(store.standing().afterLoss());
      returning.restart();
    }
  }

  boolean hasMuchToApply() {
    return log.bytesBetween(store.applied, store.commit) > host.windowBytes();
  }

  Health health() {
    Room room = applier.room();
    long unappliedBytes = log.bytesBetween(store.applied, store.commit);
    boolean accepting =
        room != Room.OVERRUN
            && !following.declinesCargo()
            && host.wal.backlogFactor() < 2
            && (unappliedBytes <= 2 * host.windowBytes() || store.applied >= store.durable);
    return new Health(
        room == Room.AVAILABLE && host.wal.ring.isShortOfSpace() ? Room.RECLAIMING : room,
        host.wal.lagMillis(),
        accepting,
        accepting && !hasMuchToApply() && !host.isLeaving() && !hasUnmendedDamage());
  }

  private void startFrom(Checkpoint checkpoint) {
    store.startFrom(checkpoint);
    following.logReplaced();
    observeTerm(log.end().term());
    host.wal.release();
    stir();
  }

  @Override
  public boolean canPropose() {
    return leadership != null && applier.announcedTerm() == term() && !leadership.isHandingOver();
  }

  @Override
  public long propose(byte[] data) {
    if (!canPropose()) {
      throw new IllegalStateException("group " + store.group + " takes no proposals here and now");
    }
    if (data.length > host.wal.entryBytesMax()) {
      throw new IllegalArgumentException(
          "an entry may have " + host.wal.entryBytesMax() + " bytes, got " + data.length);
    }
    return append(Entry.Kind.PROPOSAL, data);
  }

  @Override
  public boolean isCongested() {
    return log.bytesBetween(store.applied, log.last()) >= host.windowBytes()
        || host.wal.backlogFactor() >= 1
        || host.wal.ring.isShortOfSpace();
  }

  @Override
  public Room majorityRoom() {
    Room room = leadership == null ? Room.RECLAIMING : leadership.majorityRoom();
    // A leader that cannot keep a copy itself is about to hand over.
    return room == Room.AVAILABLE && !following.cargoGate.cargo.hasRoom() ? Room.RECLAIMING : room;
  }

  @Override
  public boolean declinesCargo() {
    return following.declinesCargo();
  }

  @Override
  public void limitCargo(Cargo cargo) {
    following.cargoGate.cargo = cargo;
  }

  @Override
  public int leader() {
    return leadership != null ? host.self : election.leader();
  }

  @Override
  public long term() {
    return store.term();
  }

  @Override
  public List<Integer> voters() {
    return log.membershipAt(store.commit).from();
  }

  @Override
  public Checkpoint applied() {
    return checkpointAt(store.applied);
  }

  @Override
  public Checkpoint checkpointAt(long index) {
    return applier.checkpointAt(index);
  }

  @Override
  public void checkpointed(long index) {
    if (index > store.applied) {
      throw new IllegalArgumentException("index " + index + " is not applied yet");
    }
    if (index > store.checkpointed && !closed) {
      store.checkpointed(index);
      host.wal.release();
    }
  }

  @Override
  public void install(Checkpoint checkpoint) {
    if (checkpoint.index() > store.applied && !closed) {
      if (!log.contains(new Position(checkpoint.term(), checkpoint.index()))) {
        stepDown();
      }
      startFrom(checkpoint);
      following.installed();
    }
  }

  @Override
  public void aimFor(List<Integer> voters, int preferredLeader) {
    aim = List.copyOf(new TreeSet<>(voters));
    this.preferredLeader = preferredLeader;
    stir();
  }

  @Override
  public void placedOn(List<Integer> nodes) {
    returning.placedOn(nodes);
  }

  @Override
  public void trustAimThrough(long term) {
    aimTrustedThrough = term;
  }

  @Override
  public void doubtIfAlone(@Nullable String reason) {
    returning.doubtIfAlone(reason);
  }

  @Override
  public boolean acceptedLossSince(long term) {
    return Epochs.of(term()) > Epochs.of(term);
  }

  @Override
  public boolean hasDiverged() {
    return following.hasDiverged();
  }

  @Override
  public String trouble() {
    if (leadership != null) {
      return servingTerm() != 0 ? "" : "elected, and waiting for a majority to take its log";
    }
    return Objects.requireNonNullElseGet(returning.trouble(), following::trouble);
  }
}
