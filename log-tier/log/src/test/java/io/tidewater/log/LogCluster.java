package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.outcomes.Reporter;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Three simulated log nodes, and a client that retries until it has an answer. */
final class LogCluster {
  static final long MIDDLE = Long.MAX_VALUE / 2;

  final World world;
  final List<Host<LogNode>> hosts = new ArrayList<>();

  private final List<Integer> nodes;
  private final Set<Integer> groups = new TreeSet<>();
  private Topology topology = new Topology(ClusterMap.NONE);
  private Map<TypeName, Policy> policies = Map.of();
  private List<ClusterMap.Member> members = List.of();
  private int preferredLeader = 1;
  private @Nullable Definitions definitions;
  private @Nullable String closedFor;
  private long clusterId = 1;
  private int format = ClusterMap.FORMAT_MAX;

  private @Nullable Long lettersMarkedFromMillis;
  private long serials;

  /** For nodes that start from now on. */
  long quotaBytes;

  long memoryBytes = LogNode.MEMORY_BYTES;

  /** Stands for the cap on the write-ahead log, which no simulated quota reaches. */
  long walBytesMax = Long.MAX_VALUE;

  LogCluster(long seed, long quotaBytes) {
    this(seed, quotaBytes, List.of(1, 2, 3));
  }

  LogCluster(long seed, long quotaBytes, List<Integer> nodes) {
    this.nodes = nodes;
    this.quotaBytes = quotaBytes;
    world = new World(seed);
    for (int id : nodes) {
      hosts.add(
          world.addHost(
              id,
              platform -> start(new LogNode(platform, this.quotaBytes, memoryBytes, walBytesMax))));
      hosts.getLast().start();
    }
    publish(List.of(shard(1, 0, Long.MAX_VALUE)), List.of());
    found(1);
  }

  private LogNode start(LogNode node) {
    node.log.topologyChanged(topology);
    groups.forEach(shard -> node.groups.put(shard, node.log.open(shard)));
    node.groups.values().forEach(group -> group.aimFor(nodes, preferredLeader));
    node.groups.values().forEach(group -> group.placedOn(nodes));
    return node;
  }

  private ClusterMap.Shard shard(int id, long firstHash, long lastHash) {
    return new ClusterMap.Shard(id, firstHash, lastHash, nodes, 1);
  }

  private void publish(List<ClusterMap.Shard> shards, List<ClusterMap.Split> splits) {
    List<ClusterMap.Forming> forming =
        splits.stream()
            .map(split ->
                new ClusterMap.Forming(
                    shard(split.child(), split.firstHash(), split.lastHash()), 0))
            .toList();
    topology =
        new Topology(
            new ClusterMap(
                    clusterId,
                    topology.map().version() + 1,
                    format,
                    nodes.size(),
                    members,
                    nodes,
                    shards,
                    allPolicies(),
                    Map.of(),
                    forming,
                    splits,
                    List.of(),
                    0,
                    List.of(),
                    null,
                    null,
                    lettersMarkedFromMillis,
                    null,
                    null,
                    null)
                .with(definitions));
    onEach(node -> node.log.topologyChanged(topology));
  }

  void define(Definitions all) {
    definitions = all;
    publish(topology.map().shards(), List.of());
  }

  void rememberRareIdsFor(long millis) {
    setRarePolicy(Policy.EMPTY.withRemember(millis));
  }

  void setRarePolicy(Policy policy) {
    setPolicies(Map.of(new TypeName("q", "rare"), policy));
  }

  void setPolicies(Map<TypeName, Policy> policies) {
    this.policies = policies;
    publish(topology.map().shards(), List.of());
  }

  /** Closes the cluster for the restore of the named backup, or with null opens it. */
  void closeFor(@Nullable String backup) {
    closedFor = backup;
    publish(topology.map().shards(), topology.map().splits());
  }

  private Map<TypeName, Policy> allPolicies() {
    Map<TypeName, Policy> all = new HashMap<>(policies);
    if (closedFor != null) {
      all.put(ClosedForRestore.POLICY, ClosedForRestore.policyFor(closedFor));
    }
    return all;
  }

  /** Splits the one shard in half. Requests then play the control group's part in finishing it. */
  void startSplit() {
    startSplit(new ClusterMap.Split(1, 2, MIDDLE, Long.MAX_VALUE));
  }

  void startSplit(ClusterMap.Split split) {
    found(split.child());
    publish(topology.map().shards(), List.of(split));
  }

  /** Only the map says so. */
  void listEveryNodeAsDown() {
    members =
        nodes.stream()
            .map(id -> new ClusterMap.Member(id, "", "", "", true, false))
            .map(member -> member.with(member.duty(), true))
            .toList();
    publish(topology.map().shards(), topology.map().splits());
  }

  /** Shard 2 begins to form, but the map drops it and lists 3 in its place. */
  void failToFormAShard() {
    found(2);
    groups.remove(2);
    publish(topology.map().shards(), List.of(new ClusterMap.Split(1, 3, MIDDLE, Long.MAX_VALUE)));
  }

  /** The map goes back too, as after an accepted loss of most of its copies. */
  void forgetSplit() {
    groups.remove(2);
    publish(List.of(shard(1, 0, Long.MAX_VALUE)), List.of());
  }

  void finishSplit() {
    if (hosts.stream()
        .anyMatch(host -> host.isUp() && !host.program().log.finishedSplits().isEmpty())) {
      publish(List.of(shard(1, 0, MIDDLE - 1), shard(2, MIDDLE, Long.MAX_VALUE)), List.of());
    }
  }

  private void found(int shard) {
    groups.add(shard);
    for (Host<LogNode> host : hosts) {
      host.execute(node ->
          node.groups.put(shard, host.id() == 1 ? node.log.found(shard) : node.log.open(shard)));
    }
    lead(1);
  }

  /** Moves every leadership to a node, so that later answers come from its replica. */
  void lead(int id) {
    preferredLeader = id;
    onEach(node -> node.groups.values().forEach(group -> group.aimFor(nodes, id)));
    world.await(
        "node " + id + " to lead",
        () ->
            host(id).program().groups.values().stream()
                .allMatch(group -> group.canPropose() && group.voters().size() == nodes.size()),
        60_000);
  }

  private void onEach(Consumer<LogNode> action) {
    hosts.stream().filter(Host::isUp).forEach(host -> host.execute(action));
    world.runFor(20);
  }

  Host<LogNode> host(int id) {
    return hosts.get(id - 1);
  }

  static byte[] payloadOf(String id) {
    return (id + "|").repeat(100).getBytes(StandardCharsets.UTF_8);
  }

  EnqueueResult.Status enqueue(String id) {
    return enqueue(id, ++serials);
  }

  EnqueueResult.Status enqueue(String id, long serial) {
    return enqueue("q", id, serial);
  }

  EnqueueResult.Status enqueueIn(String queue, String id) {
    return enqueue(queue, id, ++serials);
  }

  private EnqueueResult.Status enqueue(String queue, String id, long serial) {
    int hash = id.hashCode();
    NewJob job =
        new NewJob(
            id,
            queue,
            id.startsWith("rare") ? "rare" : "type" + Math.floorMod(hash, 7),
            hash % 5 == 0 ? 3_600_000 : 0,
            0,
            Map.of(),
            payloadOf(id));
    return enqueue(job, serial);
  }

  EnqueueResult.Status enqueue(NewJob job) {
    return enqueue(job, ++serials);
  }

  private EnqueueResult.Status enqueue(NewJob job, long serial) {
    String id = job.id();
    Reply reply =
        ask(
            id,
            shard ->
                new ShardRequest.Enqueue(
                    1, shard, 7, Math.max(1, serial - 10), new long[] {serial}, List.of(job)));
    return ((ShardReply.Enqueued) reply).results().getFirst().status();
  }

  /** Sends them in few batches, so that they lie densely in the log. */
  void enqueueAtOnce(String prefix, int count) {
    enqueueInBatches(prefix, count, 0);
  }

  /**
   * A log as small as these gives no segment away while it is full, so this leaves time to spill.
   */
  void enqueueBacklog(String prefix, int count) {
    enqueueInBatches(prefix, count, 150);
  }

  private void enqueueInBatches(String prefix, int count, long pauseMillis) {
    for (int first = 0; first < count; first += 50) {
      List<NewJob> jobs =
          IntStream.range(first, Math.min(count, first + 50))
              .mapToObj(
                  i -> new NewJob(prefix + i, "q", "type", 0, 0, Map.of(), payloadOf(prefix + i)))
              .toList();
      long[] numbers = LongStream.generate(() -> ++serials).limit(jobs.size()).toArray();
      ask(prefix, shard -> new ShardRequest.Enqueue(1, shard, 7, numbers[0], numbers, jobs));
      world.runFor(pauseMillis);
    }
  }

  long lastSerial() {
    return serials;
  }

  List<JobView> lookUp(String id) {
    return ((ShardReply.Page) lookUpIn(List.of(), id)).jobs();
  }

  Reply lookUpIn(List<String> queues, String id) {
    return ask(id, shard -> new ShardRequest.Lookup(1, shard, queues, id, true));
  }

  void cancel(String id) {
    cancelIn("q", id);
  }

  void cancelIn(String queue, String id) {
    ask(id, shard -> new ShardRequest.Cancel(1, shard, queue, id));
  }

  void complete(String id) {
    JobKey key = lookUp(id).getFirst().key();
    var done =
        new Outcome(
            new LeaseToken(key, 1, 1, 1, 0, null, null, mark()), Outcome.Action.COMPLETE, "", 0);
    ask(id, shard -> new ShardRequest.Settle(1, shard, false, List.of(done)));
  }

  long lastHashOfShardWith(long hash) {
    return Objects.requireNonNull(topology.shardOf(hash)).lastHash();
  }

  void setFormat(int version) {
    format = version;
    publish(topology.map().shards(), List.of());
  }

  void setClusterId(long id) {
    clusterId = id;
    publish(topology.map().shards(), List.of());
  }

  /** Its one dead letter. */
  void redrive(String id) {
    var letter = new Selection("", "", 0, Long.MAX_VALUE, List.of(lookUp(id).getFirst().key()));
    long last = Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).lastHash();
    ask(
        id,
        shard ->
            new ShardRequest.Sweep(
                1, shard, Operation.REDRIVE, letter, false, 1, new byte[0], last));
  }

  int mark() {
    return LeaseToken.clusterOf(topology.map());
  }

  /** As if the cluster had only now been raised from a format below 6. */
  void startMarkingLetters() {
    world.runFor(10);
    lettersMarkedFromMillis = hosts.getFirst().wallMillis();
    publish(topology.map().shards(), List.of());
    world.runFor(10);
  }

  /** Reports, as their dispatcher and all at once, that these jobs' first attempts have failed. */
  void failAtOnce(List<String> ids, String error) {
    failAtOnce(ids, error, 1);
  }

  void failAtOnce(List<String> ids, String error, int attempt) {
    Set<JobKey> open = new LinkedHashSet<>();
    ids.forEach(id -> open.add(lookUp(id).getFirst().key()));
    // Full nodes pass the lead among them, and a dispatcher repeats its reports to each.
    for (int tries = 0; tries < 30 && !open.isEmpty(); tries++) {
      hosts.stream()
          .filter(Host::isUp)
          .filter(host -> Objects.requireNonNull(host.program().groups.get(1)).canPropose())
          .forEach(host -> host.execute(node -> fail(node, open, error, attempt)));
      world.runUntil(open::isEmpty, 2_000);
    }
    assertThat(open).as("failures that were never recorded").isEmpty();
  }

  private static void fail(LogNode node, Set<JobKey> open, String error, int attempt) {
    for (JobKey key : List.copyOf(open)) {
      var lease = new LeaseToken(key, attempt, 1, key.sequence() + 1 + ((attempt - 1L) << 32));
      Objects.requireNonNull(node.leader)
          .settlement()
          .settle(
              new Outcome(lease, Outcome.Action.FAIL, error, 3_600_000),
              Reporter.dispatcher(_ -> true),
              verdict -> {
                if (verdict == Outcome.Status.OK) {
                  open.remove(key);
                }
              });
    }
  }

  /** One step of a purge of shard 1. */
  ShardReply.Page purge(String type, byte[] cursor) {
    var selection = new Selection("q", type, 0, Long.MAX_VALUE, List.of());
    return (ShardReply.Page)
        ask(
            "",
            shard ->
                new ShardRequest.Sweep(
                    1, shard, Operation.PURGE, selection, false, 100, cursor, Long.MAX_VALUE));
  }

  /** Plays another program that takes every byte that is freed. */
  void keepFull(Drive drive) {
    drive.setCapacityBytes(drive.usedBytes());
    world.afterMillis(5, () -> keepFull(drive));
  }

  long unfinishedOn(int id) {
    return host(id).program().log.replicas().stream()
        .mapToLong(NodeStats.Replica::unfinished)
        .sum();
  }

  /** Unfinished or dead. */
  long jobsOn(int id) {
    return unfinishedOn(id)
        + host(id).program().log.replicas().stream().mapToLong(NodeStats.Replica::dead).sum();
  }

  long spilledBytesOn(int id) {
    return host(id).drive().fileSizes().subMap("spill/", "spill0").values().stream()
        .mapToLong(size -> size)
        .sum();
  }

  Reply ask(String id, Function<Integer, ShardRequest> request) {
    for (int tries = 0; tries < 2_000; tries++) {
      int shard = Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).id();
      Host<LogNode> leader =
          hosts.stream()
              .filter(host ->
                  host.isUp()
                      && Objects.requireNonNull(host.program().groups.get(shard)).canPropose())
              .findFirst()
              .orElse(null);
      List<Message> replies = new ArrayList<>();
      if (leader != null) {
        Link link = leader.connect(replies::add);
        link.send(request.apply(shard));
        world.runUntil(() -> !replies.isEmpty(), 1_000);
        link.close();
      }
      if (!replies.isEmpty()
          && replies.getFirst() instanceof Reply reply
          && !(reply instanceof Refusal.Redirect)) {
        return reply;
      }
      finishSplit();
      world.runFor(20);
    }
    throw new AssertionError("no leader answered about " + id);
  }
}
