package io.tidewater.log;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.copy.Provenance;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.salvage.LeavingReplicas;
import io.tidewater.log.salvage.Opening;
import io.tidewater.log.salvage.Salvage;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.Storage;
import io.tidewater.log.store.Usage;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.files.CheckpointPace;
import io.tidewater.log.store.files.PacedWriter;
import io.tidewater.log.store.files.ScrubPace;
import io.tidewater.log.store.finished.FinishedBudget;
import io.tidewater.log.store.ids.FilterBudget;
import io.tidewater.log.store.index.NameBudget;
import io.tidewater.log.store.kept.KeptSegments;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Background;
import io.tidewater.platform.Census;
import io.tidewater.platform.Component;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.protocol.mirror.Primary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's shard replicas. */
public final class LogTier implements Component {
  private static final int BYTES_WORTH_A_JOB = 8 << 10;

  private final Platform platform;
  private final Consensus consensus;
  private final Sizes sizes;
  private final Quota quota;
  private final KeptSegments kept;
  private final FinishedBudget finished = new FinishedBudget();
  private final Storage storage;
  private final Salvage salvage;
  private final LeavingReplicas leavingReplicas;

  private final Replica.Context context;
  private final Map<Integer, ShardStore> unopened;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final Map<Integer, Provenance> provenances = new TreeMap<>();

  /** Shards whose old files are being deleted. A new replica of one writes nothing meanwhile. */
  private final Map<Integer, Integer> erasing = new HashMap<>();

  /** Removed replicas, whose files count against the quota until they are gone. */
  private final List<Replica> leaving = new ArrayList<>();

  private Policies policies = new Policies(new Topology(ClusterMap.NONE));
  private Activity activity = new Activity();
  private Primary primary = Primary.OUT_OF_REACH;

  /** The part of a quota that goes to the write-ahead log. */
  public static long walBytesFor(long quotaBytes) {
    return Sizes.walBytesFor(quotaBytes);
  }

  /**
   * Reads the shards on disk. Blocks.
   *
   * @param platform one that the ballast backs, as is that of consensus
   * @param memoryBytes the heap for describing jobs that are not yet spilled
   */
  public LogTier(
      Platform platform,
      Consensus consensus,
      Ballast ballast,
      long quotaBytes,
      long memoryBytes,
      Function<ShardLeader, ShardLeader.Listener> relays)
      throws IOException {
    this.platform = platform;
    this.consensus = consensus;
    sizes = Sizes.of(quotaBytes, memoryBytes);
    salvage = new Salvage(platform, consensus, () -> policies.topology(), sizes.pageBytes() / 2);

    leavingReplicas = new LeavingReplicas(platform);
    quota =
        new Quota(platform, sizes, this::usage, finished::diskBytes, consensus, ballast, salvage);
    kept = new KeptSegments(platform, consensus.walSegments(), quota, sizes.fileBytes());
    storage =
        new Storage(
            platform,
            consensus.walReader(),
            sizes.fileBytes(),
            quota,
            new FilterBudget(memoryBytes / 2),
            new NameBudget(memoryBytes / 3),
            new PacedWriter(platform.disk(), consensus.walReader(), sizes.fileBytes()),
            kept,
            new CheckpointPace(platform.clock()),
            new ScrubPace(platform.clock()),
            finished,
            salvage);
    context =
        new Replica.Context(
            platform, sizes, quota, () -> policies, new Histogram(), relays, () -> primary);
    unopened = storage.recover(salvage.neededCheckpoints());
    for (ShardStore store : unopened.values()) {
      Provenance.noteEditsPastLog(store, consensus);
    }
  }

  /** How its shards reach the primary, should the cluster be a standby. */
  public void mirrorThrough(Primary way) {
    primary = way;
  }

  public Group open(int shard) {
    return consensus.open(shard, group -> add(shard, group));
  }

  public Group found(int shard) {
    return consensus.found(shard, group -> add(shard, group));
  }

  private Replica add(int shard, Group group) {
    ShardStore recovered = unopened.remove(shard);
    ShardStore store = recovered != null ? recovered : new ShardStore(storage, shard);
    Provenance provenance = new Provenance(store, group);
    Replica replica = new Replica(shard, group, store, provenance, context);
    provenances.put(shard, provenance);
    replicas.put(shard, replica);
    groups.put(shard, group);
    storage.names().shareAmong(replicas.size() + unopened.size());
    return replica;
  }

  /** Whether an open replica that the map does not list here is known to be needed no longer. */
  public boolean mayRemove(int shard) {
    boolean storesJobs = Objects.requireNonNull(replicas.get(shard)).storedBelow() > 1;
    Group group = Objects.requireNonNull(groups.get(shard));
    Changes.Range range = Objects.requireNonNull(provenances.get(shard)).range();
    Opening opening = Opening.of(range, group.applied().index() == group.lastIndex());
    return leavingReplicas.isReleased(shard, group, storesJobs, opening);
  }

  /** Deletes a replica that has left its group for good. */
  public void remove(int shard) {
    Replica replica = replicas.remove(shard);
    // A log that outlived its index would look like damage, so the erasure waits for both.
    int[] awaited = {2};
    Runnable eraseWhenReady =
        () -> {
          if (--awaited[0] == 0) {
            erase(shard, () -> leaving.remove(replica));
          }
        };
    Runnable releaseLog = consensus.retire(shard, eraseWhenReady);
    Runnable stopped =
        () -> {
          releaseLog.run();
          eraseWhenReady.run();
        };
    unopened.remove(shard);
    groups.remove(shard);
    provenances.remove(shard);
    leavingReplicas.removed(shard);
    erasing.merge(shard, 1, Integer::sum);
    storage.names().shareAmong(replicas.size() + unopened.size());
    if (replica == null) {
      stopped.run();
    } else {
      leaving.add(replica);
      replica.stop(stopped);
    }
  }

  private void erase(int shard, Runnable done) {
    platform
        .background()
        .run(
            Background.Pool.MAINTENANCE,
            () -> {
              storage.erase(shard);
              return shard;
            },
            _ -> {
              erasing.computeIfPresent(shard, (_, count) -> count == 1 ? null : count - 1);
              kept.removeShard(shard);
              done.run();
            },
            failure -> {
              if (!(failure instanceof DiskFullException)) {
                throw new UncheckedIOException(failure);
              }
              quota.ranOut();
              erase(shard, done);
            });
  }

  /** The most voters that a shard on this disk last had, or 0. For before any is opened. */
  public int votersOnDisk() {
    int most = 0;
    for (int shard : shardsOnDisk()) {
      ShardStore store = unopened.get(shard);
      most =
          Math.max(
              most,
              consensus.lastVoterCount(
                  shard, store == null ? Checkpoint.NONE : store.checkpoint()));
    }
    return most;
  }

  public Set<Integer> shardsOnDisk() {
    Set<Integer> shards = new TreeSet<>(consensus.groupsOnDisk());
    shards.remove(0);
    shards.addAll(unopened.keySet());
    return shards;
  }

  /** The children of splits that this node leads and that now serve their ranges. */
  public List<Integer> finishedSplits() {
    return policies.topology().map().splits().stream()
        .map(ClusterMap.Split::child)
        .filter(child -> replicas.containsKey(child) && replicas.get(child).leadsOpenShard())
        .toList();
  }

  public @Nullable CopyProgress copyProgressOf(int shard) {
    Replica replica = replicas.get(shard);
    return replica == null ? null : replica.copyProgress();
  }

  public KnownStandby knownStandbyOf(int shard) {
    Replica replica = replicas.get(shard);
    KnownStandby known = replica == null ? KnownStandby.NONE : replica.knownStandby();
    // Only a format that has yet to rise waits for the answer.
    return known == KnownStandby.UNKNOWN
            && policies.topology().map().hasFormat(ClusterMap.FORMAT_MAX)
        ? KnownStandby.NONE
        : known;
  }

  /** The children that will never get a range, by the word of their leader or their parent's. */
  public List<Integer> calledOffSplits() {
    return policies.topology().map().splits().stream()
        .filter(this::isCalledOff)
        .map(ClusterMap.Split::child)
        .toList();
  }

  private boolean isCalledOff(ClusterMap.Split split) {
    Provenance child = provenances.get(split.child());
    return (child != null && child.isSpoiled())
        || rangeLed(split.parent()).filter(range -> range.isRidOf(split)).isPresent();
  }

  private Optional<HashRange> rangeLed(int shard) {
    return Optional.ofNullable(replicas.get(shard))
        .flatMap(Replica::openLeader)
        .map(ShardLeader::hashRange);
  }

  public void topologyChanged(Topology topology) {
    policies = new Policies(topology);
    replicas
        .values()
        .forEach(replica -> replica.openLeader().ifPresent(ShardLeader::topologyChanged));
    salvage.beforeOpening();
  }

  /** Works towards having this version in force at the shards led here, and says what is so far. */
  public List<InForce> enforceMap(long version) {
    return replicas.values().stream()
        .flatMap(replica -> replica.openLeader().stream())
        .map(leader -> leader.enforceMap(version))
        .toList();
  }

  /** The other voters of the shards that this node leads, and cannot serve without a later map. */
  public List<Integer> nodesWithLaterMaps() {
    return replicas.entrySet().stream()
        .filter(each -> each.getValue().leadsWithoutMap())
        .flatMap(each -> Objects.requireNonNull(groups.get(each.getKey())).voters().stream())
        .filter(node -> node != platform.self())
        .toList();
  }

  public void receive(int from, LogMessage message) {
    if (message instanceof LogMessage.PageRequest request
        && request.asker() != request.shard()
        && rangeLed(request.shard())
            .filter(range -> range.hasCalledOff(request.asker()))
            .isPresent()) {
      return;
    }
    if (message instanceof LogMessage.Page page && !admits(page)) {
      return;
    }

    Replica replica = replicas.get(message.shard());
    if (message instanceof LogMessage.FinishQuery query) {
      platform.network().send(from, salvage.answer(query));
    } else if (message instanceof LogMessage.ToSalvage answer) {
      salvage.receive(answer);
      leavingReplicas.receive(answer);
      if (answer instanceof LogMessage.Restored restored) {
        replicas.keySet().forEach(id -> rangeLed(id).ifPresent(range -> range.receive(restored)));
      }
    } else if (replica != null) {
      replica.receive(from, message);
    }
  }

  private boolean admits(LogMessage.Page page) {
    Provenance provenance = provenances.get(page.shard());
    return provenance != null && provenance.admits(page, policies.topology());
  }

  public void receive(int from, LimitMessage.ToLeader message) {
    Replica replica = replicas.get(message.shard());
    if (replica != null) {
      replica.receive(from, message);
    }
  }

  public void receive(int from, QuotaMessage message) {
    Optional.ofNullable(replicas.get(message.shard()))
        .flatMap(Replica::openLeader)
        .ifPresent(leader -> leader.receive(from, message));
  }

  public void receive(int from, BatchMessage message) {
    Optional.ofNullable(replicas.get(message.shard()))
        .flatMap(Replica::openLeader)
        .ifPresent(leader -> leader.receive(from, message));
  }

  public void receive(Link client, ShardRequest request) {
    Replica replica = replicas.get(request.shard());
    if (replica != null) {
      if (request instanceof ShardRequest.Enqueue enqueue && !enqueue.jobs().isEmpty()) {
        // The first job's queue stands for the batch, which is right on average.
        long count = 0;
        for (NewJob job : enqueue.jobs()) {
          count += 1 + job.contentBytes() / BYTES_WORTH_A_JOB;
        }
        activity.tookIn(enqueue.jobs().getFirst().queue(), count);
      }
      replica.receive(client, request);
    } else {
      client.send(
          new Refusal.Redirect(request.requestId(), 0, policies.topology().map().version()));
    }
  }

  @Override
  public void tick() {
    kept.tick();
    quota.tick();
    finished.trimTo(quota.finishedBytesMax());
    salvage.tick(groups, quota.room() == Room.EXHAUSTED);
    leavingReplicas.tick(policies.topology());
    if (quota.isFull()) {
      replicas.forEach((shard, replica) ->
          salvage.makeRoom(
              shard, Objects.requireNonNull(groups.get(shard)), replica.storedBelow()));
    }
    Usage used = usage();
    boolean memoryIsTight = used.hotMemoryBytes() > sizes.memoryBytes() / 2;
    boolean muchIsLoose = used.looseBytes() > sizes.fileBytes();
    replicas.forEach((shard, replica) -> {
      // The other shards would free none of that, and most of their hot jobs are about to finish.
      if (memoryIsTight || (muchIsLoose && replica.usage().looseBytes() > 0)) {
        replica.spillAll();
      }
      if (!erasing.containsKey(shard)) {
        replica.tick();
      }
    });
  }

  @Override
  public void flush() {
    provenances.values().forEach(Provenance::check);
    salvage.flush();
    for (Replica replica : replicas.values()) {
      replica.flush();
    }
  }

  public List<NodeStats.Replica> replicas() {
    return replicas.entrySet().stream()
        .map(each -> each.getValue().stats(salvage.describe(each.getKey())))
        .toList();
  }

  public Set<Integer> shardsSetAside() {
    return salvage.shards();
  }

  public Histogram.Counts enqueueTimes() {
    return context.enqueueTimes().counts();
  }

  public long roomBytes() {
    return quota.roomBytes();
  }

  public NodeStats.Space space() {
    if (replicas.isEmpty()) {
      return NodeStats.Space.NONE;
    }
    List<ShardLeader> leaders = openLeaders();
    return new NodeStats.Space(
        quota.roomBytes(),
        leaders.stream().anyMatch(ShardLeader::isOutOfRoom),
        leaders.stream().flatMap(leader -> leader.fullQueues().stream()).distinct().toList());
  }

  /** Rows to be summed by type, from the shards that this node leads. */
  public List<NodeStats.LogType> typeStats() {
    return replicas.values().stream().flatMap(replica -> replica.typeStats().stream()).toList();
  }

  /** A list from each shard that this node leads. See {@link ShardLeader#readTypes}. */
  public void readTypes(String queue, Consumer<List<TypeList>> done) {
    List<Replica> leaders = replicas.values().stream().filter(Replica::leadsOpenShard).toList();
    List<TypeList> lists = new ArrayList<>();
    if (leaders.isEmpty()) {
      done.accept(lists);
    }
    for (Replica leader : leaders) {
      leader.readTypes(
          queue,
          list -> {
            lists.add(list);
            if (lists.size() == leaders.size()) {
              done.accept(lists);
            }
          });
    }
  }

  /** Has the census visit the types of the shards that this node leads. */
  public void enrol(Census census) {
    openLeaders().forEach(leader -> leader.enrol(census));
  }

  private List<ShardLeader> openLeaders() {
    return replicas.values().stream().flatMap(replica -> replica.openLeader().stream()).toList();
  }

  /** The tallies since {@link #takeActivity}. A large job counts for several. */
  public Activity activity() {
    return activity;
  }

  /** The bytes of the jobs in each open replica. */
  public Map<Integer, Long> shardBytes() {
    Map<Integer, Long> bytes = new TreeMap<>();
    replicas.forEach((shard, replica) -> bytes.put(shard, replica.ownedBytes()));
    return bytes;
  }

  public long unfinishedLed() {
    return replicas.values().stream().mapToLong(Replica::unfinishedLed).sum();
  }

  public Activity takeActivity() {
    Activity taken = activity;
    activity = new Activity();
    replicas.values().forEach(replica -> replica.takeActivity(taken));
    return taken;
  }

  public long diskBytes() {
    return consensus.walBytes() + quota.diskBytes();
  }

  Usage usage() {
    Usage total =
        new Usage(
            0,
            0,
            0,
            kept.heldBytes(),
            kept.deletingBytes(),
            kept.reclaimableBytes(),
            kept.vacatingBytes(),
            0,
            0,
            0);
    for (Replica replica : replicas.values()) {
      total = total.plus(replica.usage());
    }
    for (Replica replica : leaving) {
      total = total.plus(replica.usage().onDisk());
    }
    return total;
  }
}
