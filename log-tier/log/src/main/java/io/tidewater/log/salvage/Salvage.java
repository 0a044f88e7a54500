package io.tidewater.log.salvage;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Platform;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Looks after a node's set-aside replicas. Their state never votes or leads. Their jobs go back in
 * through each shard's leader, and only if the shard went on without them.
 */
public final class Salvage {
  /** Many elections. A shard that has not answered by then probably needs this node's replica. */
  private static final long ANSWER_MILLIS = 5_000;

  private final Platform platform;
  private final Consensus consensus;
  private final Supplier<Topology> topology;
  private final SetAsideSize size;
  private final long startMillis;
  private final List<ShardSalvage> pending = new ArrayList<>();

  /** Reads what is set aside, and empties the replicas that had diverged. Blocks. */
  public Salvage(
      Platform platform, Consensus consensus, Supplier<Topology> topology, int batchBytes)
      throws IOException {
    this.platform = platform;
    this.consensus = consensus;
    this.topology = topology;
    for (SetAside aside : SetAside.on(platform.disk())) {
      aside.diverged().forEach(consensus::remove);
      OldFiles files = new OldFiles(aside);
      files
          .shards()
          .forEach(shard -> pending.add(new ShardSalvage(platform, files, shard, batchBytes)));
    }
    size = new SetAsideSize(platform);
    startMillis = platform.clock().monotonicMillis();
  }

  /**
   * Frees what it safely can for a new write-ahead log. Only a node that has started can learn that
   * the rest may go. Blocks.
   */
  public static void makeRoomToStart(Ballast ballast) throws IOException {
    Disk disk = ballast.platform().disk();
    if (SetAside.on(disk).isEmpty()) {
      return;
    }
    // The ballast is as large as a new log and the index's room.
    ballast.makeRoom(ballast.heldBytes());
    if (SetAside.tookLog(disk)) {
      for (SetAside aside : SetAside.on(disk)) {
        if (Remains.holdsNoJob(aside)) {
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
  public void tick(Map<Integer, Group> groups) {
    setAsideIfDiverged(groups);
    size.tick(pending.removeIf(ShardSalvage::isDone) || isRunning());
    for (ShardSalvage each : pending) {
      Group group = groups.get(each.shard());
      if (group != null) {
        each.protect(group);
      }
      if (group != null
          && each.awaitsEmptyShard()
          && isOnlyCopy(each.shard())
          && group.voters().isEmpty()) {
        // There is no peer to wait for, and no job is at risk.
        consensus.acceptRisk(each.shard());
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

  public void receive(LogMessage.ToSalvage answer) {
    pending.forEach(each -> each.receive(answer));
  }

  /**
   * Whether the shard's only copy may still lack jobs that are on their way back. Until they are,
   * no answer about an ID could be trusted.
   */
  public boolean holdsUp(int shard) {
    return !pending.isEmpty()
        && pending.stream().anyMatch(each -> each.shard() == shard && isOnlyCopy(shard));
  }

  public boolean holdsUpAny() {
    return pending.stream().anyMatch(each -> isOnlyCopy(each.shard()));
  }

  /** Empty unless files of the shard are set aside here. */
  public String describe(int shard, boolean outOfRoom) {
    return pending.stream()
        .filter(each -> each.shard() == shard)
        .map(each -> each.describe(outOfRoom))
        .collect(Collectors.joining("; "));
  }

  private boolean isOnlyCopy(int shard) {
    ClusterMap.Shard listed = topology.get().shard(shard);
    return listed != null
        && listed.replicas().equals(List.of(platform.self()))
        && topology.get().map().copies() == 1;
  }

  /** The replicas share an index, so all go at once. That waits until no other is needed. */
  private void setAsideIfDiverged(Map<Integer, Group> groups) {
    Set<Integer> diverged = new TreeSet<>();
    groups.forEach((shard, group) -> {
      if (group.hasDiverged()) {
        diverged.add(shard);
      }
    });
    if (!diverged.isEmpty()
        && groups.values().stream()
            .allMatch(group -> group.hasDiverged() || group.trouble().isEmpty())) {
      throw new UncheckedIOException(
          new DamagedIndexException(
              "shards " + diverged + " have gone on without this node's jobs", diverged));
    }
  }
}
