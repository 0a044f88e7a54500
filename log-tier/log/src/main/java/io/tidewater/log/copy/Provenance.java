package io.tidewater.log.copy;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.raft.Epochs;
import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Changes.OldHistory;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.index.Rows.Lead;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica from mixing the pages of two histories. After an accepted loss a shard gives
 * out again the numbers that its survivor never had, and a store cannot go back to take those jobs.
 */
public final class Provenance {
  private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

  /** A parent that starts again empty may repeat an epoch, but not a seal. */
  private record Origin(long epoch, @Nullable Long seal) {
    static final Origin BEFORE_ANY_LOSS = new Origin(0, null);

    static Origin of(Page page, Changes.Range range) {
      long epoch = Epochs.of(page.place().term());
      return epoch == 0 ? BEFORE_ANY_LOSS : new Origin(epoch, range.seal());
    }
  }

  private final ShardStore store;
  private final Group group;
  private final int self;
  private final long recoveredEpoch;
  private final long recoveredBelow;
  private @Nullable Lead lead;
  private long changedAtIndex;
  private long seenEpoch;
  private long seenBelow;
  private long committedBelow;

  // These hold for one term in which the replica leads a split's child.
  private long importTerm;
  private @Nullable Origin origin;
  private boolean spoiled;

  public Provenance(ShardStore store, Group group) {
    this.store = store;
    this.group = group;
    self = store.storage().platform().self();
    lead = store.lead();
    if (lead == null && group.lastIndex() == 0 && store.nextSequence() > 1) {
      lead = new Lead(group.epoch(), 1);
    }
    recoveredEpoch = lead == null ? Epochs.of(store.durable().checkpoint().term()) : lead.epoch();
    recoveredBelow = lead == null ? store.durable().coldBelow() : store.nextSequence();
  }

  /**
   * Damage may have cut the log short of an edit that the index has. The store is then ahead of its
   * log, as a job names a payload by a number that a loss would free for another. Blocks.
   */
  public static void noteEditsPastLog(ShardStore store, Consensus consensus) throws IOException {
    long end = Math.max(consensus.lastIndex(store.shard()), store.checkpoint().index());
    long term = Math.max(consensus.lastTerm(store.shard()), store.checkpoint().term());
    for (SpillFile file : store.cold().filesByFirst().values()) {
      if (file.statusIndex() > end
          && store.index().namesPayloadFrom(file, store.durable().coldBelow())) {
        store.setLead(extended(store.lead(), Epochs.of(term), file.statusIndex()));
      }
    }
  }

  /** Stops the node before its store takes a new job for one that it had before the restart. */
  public void checkBeforeApplying(LogEntry entry) {
    changedAtIndex = group.applied().index();
    if (entry.jobs() > 0
        && entry.sequence(0) < recoveredBelow
        && Epochs.of(group.applied().term()) > recoveredEpoch) {
      throw new UncheckedIOException(
          new DamagedIndexException(
              "shard " + store.shard() + " has given the numbers of this node's jobs to others",
              Set.of(store.shard())));
    }
  }

  /** Null unless a loss has just been accepted, and no entry has changed the store since. */
  public @Nullable OldHistory historyJustEnded() {
    noteCommitted();
    long index = group.applied().index();
    long first = Math.max(changedAtIndex, store.checkpoint().index());
    while (index > first && !group.acceptedLossSince(group.checkpointAt(index).term())) {
      index--;
    }
    long term = group.checkpointAt(index).term();
    return store.range() != null && Epochs.of(term) == group.epoch() - 1
        ? new OldHistory(term, committedBelow)
        : null;
  }

  private void noteCommitted() {
    if (seenEpoch != group.epoch()) {
      seenEpoch = group.epoch();
      committedBelow = seenBelow;
    }
    seenBelow = store.nextSequence();
  }

  /** Whether the replica may see the page. */
  public boolean admits(Page page, Topology topology) {
    ClusterMap.Shard listed = topology.shard(store.shard());
    Changes.Range range = page.range();
    if (range != null && listed != null && range.firstHash() < listed.firstHash()) {
      return group.leader() == self && admitsFromParent(page, range);
    }
    if (group.leader() == self) {
      return false;
    }
    runAheadTo(page.newestIndex());
    recordLead();
    check();
    return !group.hasDiverged();
  }

  /** The store takes state through this index, which its own disk's log does not have yet. */
  public void runAheadTo(long index) {
    lead = extended(lead, group.epoch(), index);
  }

  private static Lead extended(@Nullable Lead before, long epoch, long index) {
    return before == null
        ? new Lead(epoch, index)
        : new Lead(before.epoch(), Math.max(before.index(), index));
  }

  /** That state is going to disk without its log. */
  public void recordLead() {
    store.setLead(lead);
  }

  private boolean admitsFromParent(Page page, Changes.Range range) {
    if (importTerm != group.term()) {
      importTerm = group.term();
      // Nothing says where an earlier leader's copies are from, so they may be the oldest.
      origin = store.nextSequence() > 1 ? Origin.BEFORE_ANY_LOSS : null;
      spoiled = false;
    }
    if (spoiled) {
      return false;
    }
    Origin offered = Origin.of(page, range);
    if (origin == null && page.to() > 1) {
      origin = offered;
    }
    spoiled = origin != null && !origin.equals(offered);
    if (spoiled) {
      LOG.warn(
          "shard {} gives way to a fresh one, as its parent may have lost what it copied",
          store.shard());
    }
    return !spoiled;
  }

  /** Null while all that the replica holds is copies. */
  public Changes.@Nullable Range range() {
    return store.range();
  }

  /** Whether this replica leads a split's child that can never take over. */
  public boolean isSpoiled() {
    return spoiled && importTerm == group.term() && group.leader() == self && store.range() == null;
  }

  /**
   * A replica that is ahead of a history which has been lost is set aside. It may not even lead, as
   * a follower that is filled from its log would lack what it has fetched.
   */
  public void check() {
    noteCommitted();
    Lead ahead = lead;
    if (ahead == null) {
      return;
    }
    if (ahead.epoch() != group.epoch()) {
      group.diverge();
    } else if (group.storedIndex() >= ahead.index()) {
      lead = null;
      store.setLead(null);
    }
  }
}
