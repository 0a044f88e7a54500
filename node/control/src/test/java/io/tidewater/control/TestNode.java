package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.ReplacedException;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.StateMachine;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.world.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The control plane on real consensus, with shards that hold nothing. */
final class TestNode implements Program, Tiers {
  static final Codec<Message> CODEC =
      Codec.ofFamilies(
          Message.class,
          List.of(
              Refusal.class,
              ControlRequest.class,
              ControlReply.class,
              ControlMessage.class,
              ConsensusMessage.class));

  final Map<Integer, Group> shards = new TreeMap<>();
  @Nullable String stoppedBecause;
  boolean holdsJobs;
  long intake;

  private final int id;
  private final TestCluster cluster;
  private final Disk disk;
  private final AddressBook book;
  private final Consensus consensus;
  private final Control control;

  TestNode(TestCluster cluster, Platform machine, int id, List<String> seeds) throws IOException {
    this.cluster = cluster;
    disk = machine.disk();
    String address = cluster.advertisedBy(machine.self());
    machine.disk().syncAll();
    book = AddressBook.open(machine.disk(), id, address, seeds, machine.random());
    this.id = book.self();
    Platform platform =
        new Platform(
            book.self(),
            machine.clock(),
            machine.random(),
            cluster.networkFor(machine, book),
            machine.background(),
            machine.disk(),
            machine.index());
    consensus = new Consensus(platform, 1 << 20);
    var member =
        new ClusterMap.Member(book.self(), address, "", "zone" + machine.self() % 3, true, true);
    control =
        new Control(
            platform,
            consensus,
            book,
            member,
            cluster.pacing,
            cluster.formatMins.getOrDefault(machine.self(), ClusterMap.FORMAT_MIN),
            cluster.holdingFormat.contains(machine.self()),
            this);
    control.flush();
  }

  @Nullable String addressOf(int node) {
    return book.addressOf(node);
  }

  int id() {
    return id;
  }

  Group shard(int shard) {
    return Objects.requireNonNull(shards.get(shard));
  }

  Topology topology() {
    return control.topology();
  }

  ClusterMap map() {
    return control.topology().map();
  }

  boolean ready() {
    return stoppedBecause == null && control.ready();
  }

  void announceStop() {
    control.announceStop();
  }

  boolean leadsControl() {
    return control.replicaStats().stream().anyMatch(NodeStats.Replica::leading);
  }

  @Override
  public void receive(int machine, Message sent) {
    int from = cluster.idOn(machine);
    Message message =
        book.screen(from, cluster.advertisedBy(machine), cluster.asSentBy(machine, sent));
    run(() -> {
      if (message instanceof ControlMessage each) {
        control.receive(from, each);
      } else {
        consensus.receive(from, (ConsensusMessage) message);
      }
    });
  }

  @Override
  public void receive(Link client, Message message) {
    run(() -> control.receive(client, (ControlRequest) message));
  }

  @Override
  public void closed(Link client) {
    control.closed(client);
  }

  @Override
  public void tick() {
    run(consensus::tick);
    run(control::tick);
  }

  @Override
  public void flush() {
    run(control::flush);
    run(consensus::flush);
  }

  private void run(Runnable step) {
    try {
      if (stoppedBecause == null) {
        step.run();
      }
    } catch (CannotServeException | ReplacedException e) {
      stoppedBecause = e.getMessage();
    }
  }

  @Override
  public void topologyChanged(Topology topology) {
    cluster.sawMap(topology.map());
  }

  @Override
  public List<InForce> enforceMap(long version) {
    return shards.keySet().stream()
        .filter(shard -> shard(shard).canPropose())
        .map(shard -> new InForce(shard, Long.MAX_VALUE, map().version()))
        .toList();
  }

  @Override
  public Set<Integer> nodesToCompareMapsWith() {
    return Set.of();
  }

  @Override
  public Set<Integer> shardsOnDisk() {
    return consensus.groupsOnDisk().stream()
        .filter(group -> group != 0)
        .collect(Collectors.toSet());
  }

  @Override
  public Set<Integer> shardsSetAside() {
    return Set.of();
  }

  @Override
  public Group openShard(int shard) {
    shards.put(shard, consensus.open(shard, group -> new EmptyShard(shard, group)));
    return shard(shard);
  }

  @Override
  public Group foundShard(int shard) {
    assertThat(cluster.founded.add(map().clusterId() + "/" + shard))
        .as("shard %d is founded once", shard)
        .isTrue();
    shards.put(shard, consensus.found(shard, group -> new EmptyShard(shard, group)));
    return shard(shard);
  }

  @Override
  public boolean mayRemoveShard(int shard) {
    return true;
  }

  @Override
  public void removeShard(int shard) {
    shards.remove(shard);
    consensus.remove(shard);
  }

  @Override
  public List<Integer> calledOffSplits() {
    return List.of();
  }

  @Override
  public List<Integer> finishedSplits() {
    return map().splits().stream()
        .map(ClusterMap.Split::child)
        .filter(_ -> cluster.splitsFinish)
        .filter(child -> shards.containsKey(child) && shards.get(child).canPropose())
        .toList();
  }

  @Override
  public Map<String, QueueLoad> queueLoads() {
    return Map.of();
  }

  @Override
  public Activity takeActivity() {
    Activity activity = new Activity();
    activity.tookIn("default", intake);
    intake = 0;
    return activity;
  }

  @Override
  public Map<Integer, Long> shardBytes() {
    return shards.keySet().stream().collect(Collectors.toMap(shard -> shard, _ -> 0L));
  }

  @Override
  public long roomBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean holdsJobs() {
    return holdsJobs;
  }

  /** Each shard has one unfinished job. */
  @Override
  public NodeStats stats(boolean withTypes) {
    List<NodeStats.Replica> replicas = new ArrayList<>(control.replicaStats());
    shards.forEach((shard, group) ->
        replicas.add(
            new NodeStats.Replica(
                shard, group.canPropose(), group.leader(), group.term(), 1, 0, group.trouble())));
    long led = shards.values().stream().filter(Group::canPropose).count();
    var type =
        new NodeStats.LogType(
            new TypeName("default", "mail"), led, 0, 0, 0, 1_000 + id, 0, 0, 0, 0);
    return new NodeStats(
        id,
        ready(),
        0,
        0,
        0,
        1 << 30,
        NodeStats.Space.NONE,
        0,
        0,
        0,
        null,
        replicas,
        withTypes ? List.of(type) : List.of(),
        List.of());
  }

  /** Its only state is its checkpoint, which it saves on the spot. */
  private final class EmptyShard implements StateMachine {
    private final int shard;
    private final Group group;
    private final StoredFile<Checkpoint> file;

    EmptyShard(int shard, Group group) {
      this.shard = shard;
      this.group = group;
      file = new StoredFile<>("shard" + shard, Checkpoint.class);
    }

    @Override
    public Checkpoint recovered() {
      try {
        return Objects.requireNonNullElse(file.read(disk), Checkpoint.NONE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void apply(long index, byte[] data, long walPosition) {}

    @Override
    public void startedLeading(long term) {}

    @Override
    public void stoppedLeading() {}

    @Override
    public void checkpointWanted(long index) {
      group.checkpointed(save(group.applied()).index());
    }

    @Override
    public void catchUpFrom(int leader) {
      cluster.running().stream()
          .filter(node -> node.id == leader && node.shards.containsKey(shard))
          .map(node -> node.shard(shard).applied())
          .filter(checkpoint -> checkpoint.index() > group.applied().index())
          .forEach(checkpoint -> group.install(save(checkpoint)));
    }

    @Override
    public Room room() {
      return Room.AVAILABLE;
    }

    private Checkpoint save(Checkpoint checkpoint) {
      try {
        file.write(disk, 1, checkpoint);
        return checkpoint;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
