package io.tidewater.log.salvage;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.platform.Background;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's part of a set-aside folder. It waits until the shard has a leader again. If that took
 * an accepted loss, it sends the leader every job that it can find. Only then are its files
 * deleted.
 */
final class ShardSalvage {
  private static final long ASK_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(ShardSalvage.class);

  private enum Stage {
    ASKING,
    SALVAGING,
    DELETING,
    /** Added files of a shard that has lost nothing. They wait for the operator. */
    UNNEEDED,
    DONE
  }

  private final Platform platform;
  private final OldFiles files;
  private final int shard;
  private final int batchBytes;
  private final long queryId;
  private final SalvageSender sender;
  private Stage stage = Stage.ASKING;
  private @Nullable OldJobs jobs;
  private @Nullable OldFinishes finishes;
  private boolean busy;
  private boolean moving;
  private long replacedBelow = 1;
  private long notBeforeMillis = Long.MIN_VALUE;

  ShardSalvage(Platform platform, OldFiles files, int shard, int batchBytes) {
    this.platform = platform;
    this.files = files;
    this.shard = shard;
    this.batchBytes = batchBytes;
    queryId = platform.random().nextLong();
    sender = new SalvageSender(platform);
    moving = files.wasMoving(shard);
  }

  int shard() {
    return shard;
  }

  boolean isDone() {
    return stage == Stage.DONE;
  }

  boolean willBeReadNoMore() {
    return stage == Stage.DONE || stage == Stage.UNNEEDED;
  }

  boolean isReleased() {
    return stage == Stage.DELETING || stage == Stage.DONE;
  }

  boolean isSalvaging() {
    return stage == Stage.SALVAGING;
  }

  String describe(boolean outOfRoom) {
    if (stage == Stage.UNNEEDED) {
      return "the added files in %s are kept unread, as the shard has had no loss accepted since. Once no salvage is under way, stop the node and move that folder out"
          .formatted(files.name());
    }
    return isSalvaging()
        ? "salvaging jobs from %s: %d so far%s"
            .formatted(
                files.name(),
                sender.savedCount(),
                outOfRoom
                    ? "; the rest wait for jobs to finish or be deleted, or for a larger disk quota"
                    : "")
        : "this node's copy was damaged or out of date, and is set aside in %s. If a loss is accepted, its jobs come back as salvaged dead letters%s"
            .formatted(
                files.name(),
                outOfRoom
                    ? "; if its new replica finds no room beside them, give it more disk"
                    : "");
  }

  /** Jobs that have moved to the new replica must not be overwritten after an accepted loss. */
  void protect(Group group) {
    if (moving) {
      group.holdsStateOf(files.lastTerm(shard));
    }
  }

  /** Deletes the files that have no job from {@code storedBelow} on. */
  void deleteReplaced(Group group, long storedBelow, Topology topology, Runnable done) {
    long term = files.lastTerm(shard);
    // Numbers mean the same jobs only within one history.
    boolean sameHistory =
        !files.areAdded() && group.term() >= term && !group.acceptedLossSince(term);
    if (stage == Stage.ASKING && !busy && sameHistory && storedBelow > replacedBelow) {
      moving = true;
      protect(group);
      inBackground(
          () -> files.deleteReplaced(shard, storedBelow, topology),
          below -> {
            replacedBelow = below;
            done.run();
          });
    }
  }

  /** That of the old log, or 0 if the files were added, or any may have been deleted. */
  long intactTerm() {
    return stage == Stage.ASKING && !moving && !files.areAdded() ? files.lastTerm(shard) : 0;
  }

  /** Null until they have been read, which this begins. */
  @Nullable OldFinishes finishes(Topology topology) {
    if (finishes == null && !busy) {
      // A shard waits for this, so a read that a full disk stops is not repeated.
      finishes = OldFinishes.NONE;
      inBackground(() -> files.readFinishes(shard, topology), read -> finishes = read);
    }
    return busy ? null : finishes;
  }

  void step(Topology topology) {
    if (busy || platform.clock().monotonicMillis() < notBeforeMillis) {
      return;
    }
    switch (stage) {
      case ASKING -> ask(topology);
      case SALVAGING -> salvage(topology);
      case DELETING -> inBackground(() -> files.letGo(shard), _ -> stage = Stage.DONE);
      case UNNEEDED, DONE -> {}
    }
  }

  private void ask(Topology topology) {
    ClusterMap.Shard listed = topology.shard(shard);
    if (listed != null) {
      notBeforeMillis = platform.clock().monotonicMillis() + ASK_MILLIS;
      var query = new LogMessage.LossQuery(shard, queryId, files.lastTerm(shard), null);
      listed.replicas().forEach(node -> platform.network().send(node, query));
    } else if (topology.hasFailedToForm(shard) || topology.map().coversAllHashes()) {
      // Nobody can vouch for a shard that the map has lost.
      stage = Stage.SALVAGING;
    }
  }

  void receive(LogMessage.ToSalvage answer) {
    switch (answer) {
      case LogMessage.Restored restored -> sender.receive(restored);
      case LogMessage.LossAnswer loss when stage == Stage.ASKING && loss.id() == queryId -> {
        if (loss.lossAccepted()) {
          stage = Stage.SALVAGING;
          LOG.info(
              "Shard {} went on without the jobs in {}, which are now salvaged",
              shard,
              files.name());
        } else if (files.areAdded()) {
          stage = Stage.UNNEEDED;
          LOG.warn(
              "Shard {} has lost nothing, so the added files in {} stay unread",
              shard,
              files.name());
        } else {
          stage = Stage.DELETING;
          LOG.info(
              "Shard {} has lost nothing, so its files in {} are deleted", shard, files.name());
        }
      }
      case LogMessage.LossAnswer _ -> {}
    }
  }

  private void salvage(Topology topology) {
    OldJobs reading = jobs;
    if (reading == null) {
      finishes = null;
      inBackground(() -> files.read(shard, topology), opened -> jobs = opened);
    } else if (reading.opening().isDiscarded(shard, topology)) {
      // It never had a job, but would claim those of every shard in a damaged batch.
      LOG.info("Shard {} failed to form, so its files in {} are deleted", shard, files.name());
      jobs = null;
      stage = Stage.DELETING;
    } else if (!sender.isDone()) {
      sender.sendIfDue(topology);
    } else if (reading.hasNext()) {
      long nowMillis = platform.clock().wallMillis();
      inBackground(() -> reading.next(batchBytes, nowMillis), sender::add);
    } else {
      LOG.warn("Salvaged {} jobs of shard {} from {}", sender.savedCount(), shard, files.name());
      jobs = null;
      stage = Stage.DELETING;
    }
  }

  private <T> void inBackground(Background.Task<T> task, Consumer<T> done) {
    busy = true;
    platform
        .background()
        .run(
            Background.Pool.MAINTENANCE,
            task,
            result -> {
              busy = false;
              done.accept(result);
            },
            failure -> {
              if (!(failure instanceof DiskFullException)) {
                throw new UncheckedIOException(failure);
              }
              busy = false;
              notBeforeMillis = platform.clock().monotonicMillis() + ASK_MILLIS;
            });
  }
}
