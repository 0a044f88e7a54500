package io.tidewater.consensus.raft;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.GroupStore;
import io.tidewater.platform.Background;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes every call to a replica's machine, so that none comes from inside a call by it. */
final class Applier {

  private static final long BYTES_PER_FLUSH = 4 << 20;
  private static final int ENTRIES_PER_FLUSH = 4096;

  /** What a busy follower applies in one turn, for which enqueues may have to wait. */
  private static final long BYTES_PER_TURN = 512 << 10;

  private final Replica replica;
  private final GroupStore store;
  private final EntryLog log;
  private final LateApplying late;
  private @Nullable StateMachine machine;
  private long announcedTerm;
  private long checkpointWanted;
  private int catchUpSource;
  private boolean loading;
  private boolean isPutOff;
  private boolean hasTurn;
  private Membership encodedMembership = Membership.UNKNOWN;
  private byte[] encodedBytes = Entry.NO_DATA;

  Applier(Replica replica) {
    this.replica = replica;
    store = replica.store();
    log = store.log();
    late = new LateApplying(replica.host(), store);
  }

  Checkpoint start(StateMachine started) {
    machine = started;
    return started.recovered();
  }

  /** The term in which the machine believes that it leads, or 0. */
  long announcedTerm() {
    return announcedTerm;
  }

  Room room() {
    return machine().room();
  }

  Entry abridge(Entry applied) {
    return new Entry(applied.term(), applied.kind(), machine().abridge(applied.data()));
  }

  byte @Nullable [] cut(byte[] abridged) {
    return machine().cut(abridged);
  }

  boolean isCut(Entry entry) {
    return entry.kind() == Entry.Kind.PROPOSAL && machine().isCut(entry.data());
  }

  boolean owesPayloads() {
    return machine().owesPayloads();
  }

  boolean lacksPayloads() {
    return machine().lacksPayloads();
  }

  void wantCheckpoint(long index) {
    checkpointWanted = Math.max(checkpointWanted, index);
  }

  void wantCatchUp(int leader) {
    catchUpSource = leader;
  }

  /** Asks for a checkpoint of applied entries before a position, and loads uncommitted ones. */
  void vacate(long position) {
    if (store.oldestPosition() < position) {
      wantCheckpoint(store.lastLyingBefore(position, store.checkpointed(), store.stored()));
      long unloaded = store.firstUnloadedBefore(position);
      if (unloaded != 0) {
        load(unloaded);
      }
    }
  }

  /** Returns whether anything was done. */
  boolean run() {
    boolean acted = announceRole();
    acted |= tellPositions();
    acted |= appliesLate() ? applyInTurn() : applyBatch(store.commit(), BYTES_PER_FLUSH);
    acted |= announceRole();
    long wanted = checkpointWanted;
    int source = catchUpSource;
    checkpointWanted = 0;
    catchUpSource = 0;
    if (wanted > store.checkpointed() && !replica.isClosed()) {
      machine().checkpointWanted(wanted);
      acted = true;
    }
    if (source != 0 && source == replica.leader() && !replica.isClosed() && !isReplaying()) {
      machine().catchUpFrom(source);
      acted = true;
    }
    return acted;
  }

  /** A fetched state replaces the log, whose payloads the source may only owe. */
  private boolean isReplaying() {
    return store.applied() < Math.min(store.commit(), store.durable())
        && !machine().waitsForMemory();
  }

  /**
   * One that has lost its leader may be the next, and applies all that it has. So does one that
   * must fetch the state, as each entry would start that anew.
   */
  private boolean appliesLate() {
    return machine().appliesLate()
        && !replica.isLeader()
        && replica.leader() != 0
        && catchUpSource == 0
        && background().beatNanos() > 0;
  }

  /** No client waits for what a follower applies, so a busy node first sends what it owes. */
  private boolean applyInTurn() {
    boolean acted =
        hasTurn
            && applyBatch(
                late.advance(machine()), late.isBehind() ? BYTES_PER_FLUSH : BYTES_PER_TURN);
    if (!isPutOff && !loading && late.hasWork() && !machine().waitsForMemory()) {
      isPutOff = true;
      background()
          .later(() -> {
            isPutOff = false;
            hasTurn = true;
            replica.callMachine();
            hasTurn = false;
          });
    }
    return acted;
  }

  private Background background() {
    return replica.host().platform().background();
  }

  boolean announceRole() {
    long serving = replica.servingTerm();
    if (serving == announcedTerm) {
      return false;
    }
    if (announcedTerm != 0) {
      announcedTerm = 0;
      machine().stoppedLeading();
    } else {
      announcedTerm = serving;
      machine().startedLeading(serving);
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // The cache only saves encoding the same object again.
  Checkpoint checkpointAt(long index) {
    if (index == 0) {
      return Checkpoint.NONE;
    }
    Membership membership = log.membershipAt(index);
    if (membership != encodedMembership) {
      encodedMembership = membership;
      encodedBytes = membership.encode();
    }
    return new Checkpoint(index, log.termAt(index), encodedBytes);
  }

  private boolean tellPositions() {
    long first = store.stored();
    while (store.stored() < Math.min(store.applied(), store.durable()) && !replica.isClosed()) {
      long index = store.stored() + 1;
      store.markStored(index);
      if (log.kindAt(index) == Entry.Kind.PROPOSAL) {
        machine().written(Objects.requireNonNull(log.dataAt(index)), positionOf(index));
      }
    }
    return store.stored() > first;
  }

  private long positionOf(long index) {
    return index > store.durable()
        ? StateMachine.UNWRITTEN
        : log.walPositionAt(index) + Entry.HEADER_BYTES;
  }

  private void markApplied(long index) {
    store.markApplied(index);
    if (index <= store.durable()) {
      store.markStored(index);
    }
  }

  private boolean applyBatch(long through, long bytesMax) {
    long first = store.applied();
    boolean waitsForDisk = announcedTerm == 0 || !machine().appliesUnwritten();
    while (store.applied() < Math.min(through, store.commit())
        && (!waitsForDisk || store.applied() < store.durable())
        && store.applied() - first < ENTRIES_PER_FLUSH
        && log.bytesBetween(first, store.applied()) < bytesMax
        && !replica.isClosed()) {
      long index = store.applied() + 1;
      if (log.kindAt(index) != Entry.Kind.PROPOSAL) {
        markApplied(index);
        continue;
      }
      if (machine().waitsForMemory()) {
        break;
      }
      byte[] data = log.dataAt(index);
      if (data == null) {
        load(index);
        break;
      }
      markApplied(index);
      machine().apply(index, data, positionOf(index));
    }
    return store.applied() > first;
  }

  private void load(long first) {
    if (!loading) {
      loading = true;
      replica.readBack(first, BYTES_PER_FLUSH, entries -> loaded(first, entries));
    }
  }

  private void loaded(long first, List<Entry> entries) {
    loading = false;
    for (int i = 0; i < entries.size(); i++) {
      log.remember(first + i, entries.get(i).data());
    }
  }

  private StateMachine machine() {
    return Objects.requireNonNull(machine, "the group is used before its machine is made");
  }
}
