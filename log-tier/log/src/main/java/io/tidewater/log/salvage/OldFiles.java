package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog;
import io.tidewater.log.store.PastTicks;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A set-aside folder, opened. Its shards share it, and the last to let go deletes it. Blocking. */
final class OldFiles {
  private static final Logger LOG = LoggerFactory.getLogger(OldFiles.class);

  private final SetAside aside;
  private final OldLog log;
  private final boolean logOnly;
  private final boolean added;
  private final Set<Integer> shards = new TreeSet<>();
  private final Map<String, Set<Integer>> doneBySegment = new HashMap<>();
  private final Set<Integer> movingAtStart;
  private final Map<Integer, ReplacedFiles> replaced = new HashMap<>();
  private final Map<Integer, PastTicks> pastTicks = new ConcurrentHashMap<>();
  private final Map<Integer, Long> finishedCounts = new ConcurrentHashMap<>();
  private final boolean lacksFirstEntries;
  private @Nullable Index index;
  private boolean triedIndex;

  OldFiles(SetAside aside) throws IOException {
    this.aside = aside;
    log = new OldLog(aside.disk(), aside.folder());
    logOnly = aside.isLogOnly();
    added = aside.isAdded();
    movingAtStart = aside.moving();
    shards.addAll(OldJobs.shardsIn(aside, log));
    shards.removeAll(aside.done());
    lacksFirstEntries = anyLacksFirstEntries();
    if (shards.isEmpty()) {
      aside.delete();
    }
  }

  private boolean anyLacksFirstEntries() throws IOException {
    for (int shard : shards) {
      if (log.neededCheckpoint(shard) > 0 && OldJobs.lacksFirstEntries(log, index(), shard)) {
        return true;
      }
    }
    return false;
  }

  String name() {
    return aside.folder();
  }

  /**
   * Whether an operator put them here. They may then be from a copy of the cluster, whose terms and
   * job numbers are the same as this one's, and mean other jobs.
   */
  boolean areAdded() {
    return added;
  }

  synchronized Set<Integer> shards() {
    return new TreeSet<>(shards);
  }

  long lastTerm(int shard) {
    return log.lastTerm(shard);
  }

  private boolean hasEveryJob() {
    return !logOnly && log.damaged().isEmpty() && !log.groups().isEmpty() && !lacksFirstEntries;
  }

  /** Whether the index went here while the shard's log ended in this term or a later one. */
  boolean tookIndexOf(int shard, long lastTerm) {
    return !logOnly && !added && log.lastTerm(shard) >= lastTerm;
  }

  /** For each shard that has been {@linkplain #read read}. */
  Map<Integer, PastTicks> pastTicks() {
    return pastTicks;
  }

  /** Likewise. */
  Map<Integer, Long> finishedCounts() {
    return finishedCounts;
  }

  OldJobs read(int shard, Topology topology) throws IOException {
    aside.noteEmptied(shard);
    OldJobs jobs =
        new OldJobs(
            aside,
            log,
            index(),
            shard,
            topology,
            hashesOf(shard, topology),
            segment -> doneWith(segment, shard));
    pastTicks.put(shard, jobs.pastTicks());
    finishedCounts.put(shard, jobs.finishedCount());
    return jobs;
  }

  OldFinishes readFinishes(int shard, Topology topology) throws IOException {
    return OldFinishes.read(aside, log, hasEveryJob() ? index() : null, shard, topology);
  }

  boolean wasMoving(int shard) {
    return movingAtStart.contains(shard);
  }

  /** Returns {@code storedBelow}. */
  synchronized long deleteReplaced(int shard, long storedBelow, Topology topology)
      throws IOException {
    replaced
        .computeIfAbsent(shard, _ -> new ReplacedFiles(aside, shard, name -> doneWith(name, shard)))
        .deleteBelow(storedBelow, hashesOf(shard, topology));
    return storedBelow;
  }

  private static LongPredicate hashesOf(int shard, Topology topology) {
    ClusterMap.Shard range = topology.shard(shard);
    return hash -> range == null || (hash >= range.firstHash() && hash <= range.lastHash());
  }

  private synchronized void doneWith(String segment, int shard) throws IOException {
    Set<Integer> done = doneBySegment.computeIfAbsent(segment, _ -> new TreeSet<>());
    done.add(shard);
    if (done.containsAll(shards)) {
      aside.disk().deleteDurably(segment);
      doneBySegment.remove(segment);
    }
  }

  private synchronized @Nullable Index index() throws IOException {
    if (!triedIndex && !logOnly) {
      try {
        index = aside.openIndex();
      } catch (DamagedIndexException e) {
        LOG.warn(
            "Finished jobs in {} may run again, as its index does not open: {}",
            name(),
            e.getMessage());
      }
      triedIndex = true;
    }
    return index;
  }

  /** Returns the shard. */
  synchronized int letGo(int shard) throws IOException {
    if (shards.size() == 1) {
      aside.delete();
    } else {
      aside.noteEmptied(shard);
      OldSpills spills = new OldSpills(aside);
      spills.delete(spills.filesOf(shard));
      aside.noteDone(shard);
    }
    shards.remove(shard);
    return shard;
  }
}
