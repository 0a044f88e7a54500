package io.tidewater.consensus.raft;

import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.wal.GroupStore;

/**
 * Says how far a busy follower applies its log. No client waits for that, so it takes its entries
 * in batches, and applies each batch only once its machine has {@linkplain StateMachine#foresee
 * seen} the next. The machine can then pass over the jobs that have finished meanwhile.
 */
final class LateApplying {
  /** An entry waits for one to two of these, which is longer than most jobs live. */
  private static final long BATCH_MILLIS = 50;

  /** Two batches must stay well within a window, or the follower would count as behind. */
  private static final int BATCHES_PER_WINDOW = 4;

  private final RaftNode host;
  private final GroupStore store;
  private final EntryLog log;
  private long dueIndex;
  private long seenIndex;
  private long batchBeganAtMillis;

  LateApplying(RaftNode host, GroupStore store) {
    this.host = host;
    this.store = store;
    log = store.log();
  }

  /** Whether {@link #advance} would give an index that is not yet applied, or show entries. */
  boolean hasWork() {
    return hasDueEntries() || isBatchOver();
  }

  private boolean hasDueEntries() {
    return Math.min(dueIndex, lastIndex()) > store.applied();
  }

  /** Returns the last index to apply for now. */
  long advance(StateMachine machine) {
    if (!hasDueEntries() && isBatchOver()) {
      // Damage can take entries from the end of the log.
      seenIndex = Math.min(seenIndex, lastIndex());
      dueIndex = seenIndex;
      batchBeganAtMillis = host.now();
      for (long index = Math.max(seenIndex, store.applied()) + 1; index <= lastIndex(); index++) {
        byte[] data = log.dataAt(index);
        if (data != null && log.kindAt(index) == Entry.Kind.PROPOSAL) {
          machine.foresee(index, data);
        }
        seenIndex = index;
      }
    }
    return dueIndex;
  }

  /** Whether more waits than being late explains. */
  boolean isBehind() {
    return log.bytesBetween(store.applied(), lastIndex()) > 3 * batchBytes();
  }

  private boolean isBatchOver() {
    return lastIndex() > store.applied()
        && (host.now() - batchBeganAtMillis >= BATCH_MILLIS
            || log.bytesBetween(store.applied(), lastIndex()) >= 2 * batchBytes()
            || log.bytesBetween(Math.max(seenIndex, store.applied()), lastIndex()) >= batchBytes());
  }

  private long batchBytes() {
    return host.windowBytes() / BATCHES_PER_WINDOW;
  }

  /** Only an entry on the local disk is sure to be applied after a restart too. */
  private long lastIndex() {
    return Math.min(store.commit(), store.durable());
  }
}
