package io.tidewater.log.salvage;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.raft.Epochs;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.PastTicks;
import io.tidewater.log.store.SetAsideFiles;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Platform;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks after a node's set-aside replicas. Their state never votes or leads. Their jobs go back in
 * through each shard's leader, and only if the shard went on without them.
 */
public final class Salvage implements SetAsideFiles {
  /** Many elections. A shard that has not answered by then probably needs this node's replica. */
  private static final long ANSWER_MILLIS = 5_000;

  private final Platform platform;
  private final Consensus consensus;
  private final Supplier<Topology> topology;
  private final SetAsideSize size;
  private final long startMillis;
  private final List<ShardSalvage> pending = new ArrayList<>();
  private final List<Folder> folders = new ArrayList<>();
  private final Set<Integer> aboutToBeCut = new TreeSet<>();
  private final Map<Integer, Long> neededCheckpoints = new TreeMap<>();
  private final Map<Integer, Long> lastTerms = new TreeMap<>();
  private boolean outOfRoom;

  /** What is remembered of a set-aside folder, also once it is gone. */
  private record Folder(
      Map<Integer, PastTicks> ticks,
      Map<Integer, Long> finishedCounts,
      Map<Integer, ShardSalvage> unfinished) {}

  /** Reads what is set aside, and empties the replicas that had diverged. Blocks. */
  public Salvage(
      Platform platform, Consensus consensus, Supplier<Topology> topology, int batchBytes)
      throws IOException {
    this.platform = platform;
    this.consensus = consensus;
    this.topology = topology;
    for (int group : consensus.groupsOnDisk()) {
      neededCheckpoints.put(group, consensus.neededCheckpoint(group));
    }
    neededCheckpoints.remove(SetAside.CONTROL_GROUP);
    for (SetAside aside : SetAside.on(platform.disk())) {
      aside.diverged().forEach(consensus::remove);
      aboutToBeCut.addAll(aside.aboutToBeCut());
      OldFiles files = new OldFiles(aside);
      Folder folder = new Folder(files.pastTicks(), files.finishedCounts(), new TreeMap<>());
      folders.add(folder);
      for (int shard : files.shards()) {
        pending.add(new ShardSalvage(platform, files, shard, batchBytes));
        folder.unfinished.put(shard, pending.getLast());

        lastTerms.merge(shard, files.lastTerm(shard), Math::max);
      }
      neededCheckpoints
          .keySet()
          .removeIf(shard -> files.tookIndexOf(shard, consensus.lastTerm(shard)));
    }
    size = new SetAsideSize(platform);
    startMillis = platform.clock().monotonicMillis();
  }

  /** Recovers the write-ahead log, with room for a new one. Blocks. */
  public static Consensus recoverLog(Ballast ballast, long walBytesMax) throws IOException {
    makeRoomToStart(ballast);
    return new Consensus(ballast.platform(), walBytesMax);
  }

  /** By shard, how far its index must reach for its log to go on from it, as the node starts. */
  public Map<Integer, Long> neededCheckpoints() {
    return neededCheckpoints;
  }

  /**
   * An only copy that went on from a hole in its log would undo all that happened to its jobs after
   * the hole. So it is salvaged whole. This comes before the node writes anything.
   */
  public void beforeOpening() {
    Set<Integer> cut = new TreeSet<>(aboutToBeCut);
    aboutToBeCut.clear();
    cut.removeIf(shard -> !isOnlyCopy(shard));
    if (!cut.isEmpty()) {
      throw new UncheckedIOException(
          new DamagedIndexException("the only log of shards " + cut + " is damaged", cut));
    }
  }

  @Override
  public @Nullable PastTicks pastTicksOf(int shard) {
    PastTicks known = null;
    for (Folder folder : folders) {
      PastTicks read = folder.ticks.get(shard);

      if (read != null) {
        known = known == null ? read : known.with(read);
      } else if (folder.unfinished.containsKey(shard)) {
        return null;
      }
    }
    return known != null ? known : PastTicks.UNKNOWN;
  }

  @Override
  public long finishedCountOf(int shard) {
    return folders.stream()
        .mapToLong(folder -> folder.finishedCounts.getOrDefault(shard, 0L))
        .max()
        .orElse(0);
  }

  /**
   * Frees what it safely can for a new write-ahead log. Only a node that has started can learn that
   * the rest may go.
   */
  private static void makeRoomToStart(Ballast ballast) throws IOException {
    Disk disk = ballast.platform().disk();
    if (SetAside.on(disk).isEmpty()) {
      return;
    }
    // The ballast is as large as a new log and the index's room.
    ballast.makeRoom(ballast.heldBytes());
    if (SetAside.tookLog(disk)) {
      for (SetAside aside : SetAside.on(disk)) {
        if (OldJobs.holdsNoJob(aside)) {
          aside.delete();
        }
      }
    }
  }

  /** What the set-aside files take, or more. */
  public long diskBytes() {
    return size.bytes();
  }

  /** Whether files are set aside that their shards will probably release in a moment. */
  public boolean expectsRoomSoon() {
    return size.bytes() > 0 && platform.clock().monotonicMillis() - startMillis < ANSWER_MILLIS;
  }

  /**
   * Whether every shard has released its files, and they go in a moment. A full disk can hold that
   * up for good, so the hope ends with {@link #expectsRoomSoon}.
   */
  public boolean isDeletingAll() {
    return expectsRoomSoon() && pending.stream().allMatch(ShardSalvage::isReleased);
  }

  /** Whether jobs are on their way from set-aside files, which go as the jobs are saved. */
  public boolean isRunning() {
    return pending.stream().anyMatch(ShardSalvage::isSalvaging);
  }

  /** {@code groups} are this node's open replicas. */
  public void tick(Map<Integer, Group> groups, boolean isOutOfRoom) {
    outOfRoom = isOutOfRoom;
    aboutToBeCut.clear();
    setAsideIfDiverged(groups);
    folders.forEach(folder -> folder.unfinished.values().removeIf(ShardSalvage::willBeReadNoMore));
    size.tick(pending.removeIf(ShardSalvage::isDone) || isRunning());
    for (ShardSalvage each : pending) {
      Group group = groups.get(each.shard());
      if (group != null) {
        each.protect(group);
        // A shard that starts again empty would otherwise count its accepted losses from none.
        consensus.recallTerm(each.shard(), lastTerms.getOrDefault(each.shard(), 0L));
      }
    }
  }

  /**
   * For a full node. Its new replica may need the room of the old files before the shard can commit
   * and release them, so each goes as soon as that replica has its jobs.
   */
  public void makeRoom(int shard, Group group, long storedBelow) {
    for (ShardSalvage each : pending) {
      if (each.shard() == shard) {
        each.deleteReplaced(group, storedBelow, topology.get(), () -> size.tick(true));
      }
    }
  }

  public void flush() {
    for (ShardSalvage each : pending) {
      each.step(topology.get());
    }
  }

  public LogMessage.FinishAnswer answer(LogMessage.FinishQuery query) {
    long lastTerm = 0;
    long lastHash = Long.MAX_VALUE;
    LongPredicate hasFinished = _ -> false;
    boolean isReading = false;
    for (ShardSalvage each : pending) {
      long term = each.shard() == query.shard() ? each.intactTerm() : 0;
      if (Epochs.of(term) == Epochs.of(query.term())) {
        lastTerm = Math.max(lastTerm, term);
      }
      if (term == query.term() && query.sequences().length > 0) {
        OldFinishes read = each.finishes(topology.get());
        isReading |= read == null;
        if (read != null) {
          hasFinished = hasFinished.or(read.hasFinished());
          lastHash = Math.min(lastHash, read.lastHash());
        }
      }
    }
    long[] finished =
        isReading ? null : Arrays.stream(query.sequences()).filter(hasFinished).toArray();
    return new LogMessage.FinishAnswer(query.shard(), query.id(), lastTerm, lastHash, finished);
  }

  public void receive(LogMessage.ToSalvage answer) {
    pending.forEach(each -> each.receive(answer));
  }

  public Set<Integer> shards() {
    return pending.stream().map(ShardSalvage::shard).collect(Collectors.toSet());
  }

  /** Empty unless files of the shard are set aside here. */
  public String describe(int shard) {
    return pending.stream()
        .filter(each -> each.shard() == shard)
        .map(each -> each.describe(outOfRoom))
        .collect(Collectors.joining("; "));
  }

  private boolean isOnlyCopy(int shard) {
    ClusterMap.Shard listed = topology.get().shard(shard);
    return listed != null
        && listed.replicas().contains(platform.self())
        && topology.get().map().copies() == 1;
  }

  /**
   * The replicas share an index, so all go at once. That waits until no other is needed. One that
   * awaits a longer log is not, and that log's node may be waiting for this one in the same way.
   */
  private void setAsideIfDiverged(Map<Integer, Group> groups) {
    Set<Integer> diverged = new TreeSet<>();
    groups.forEach((shard, group) -> {
      if (group.hasDiverged()) {
        diverged.add(shard);
      }
    });
    if (!diverged.isEmpty()
        && groups.values().stream()
            .allMatch(group ->
                group.hasDiverged() || group.awaitsLongerLog() || group.trouble().isEmpty())) {
      throw new DivergedException(diverged, consensus.standings());
    }
  }
}
