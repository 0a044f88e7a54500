package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Two real shards and their relays on one node, and two stub dispatchers. */
final class RelayRig {
  static final int LOG_NODE = 1;
  static final String QUEUE = "q";
  private static final long MIDDLE = Long.MAX_VALUE / 2;

  final World world = new World(1);
  final Host<RelayNode> node;

  /** The first choice of {@link #QUEUE}, and its second. */
  final Host<StubDispatcher> first;

  final Host<StubDispatcher> standby;

  private final Topology topology;
  private long serials;

  RelayRig() {
    this(1);
  }

  /** With a factor of 1 the node has memory for only a few dozen types. */
  RelayRig(int memoryFactor) {
    List<Integer> copies = List.of(LOG_NODE);
    topology =
        new Topology(
            new ClusterMap(
                1,
                1,
                ClusterMap.FORMAT_MAX,
                1,
                List.of(dispatcher(2), dispatcher(3)),
                copies,
                List.of(
                    new ClusterMap.Shard(1, 0, MIDDLE, copies, LOG_NODE),
                    new ClusterMap.Shard(2, MIDDLE + 1, Long.MAX_VALUE, copies, LOG_NODE)),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                null,
                null,
                null,
                null,
                null,
                null));
    List<Integer> ranked = topology.dispatchersOf(QUEUE, 0);
    first = world.addHost(ranked.get(0), StubDispatcher::new);
    standby = world.addHost(ranked.get(1), StubDispatcher::new);
    node = world.addHost(LOG_NODE, platform -> new RelayNode(platform, topology, memoryFactor));
    first.start();
    standby.start();
    startNode();
  }

  private static ClusterMap.Member dispatcher(int id) {
    return new ClusterMap.Member(id, "", "", "", false, true);
  }

  /** A queue whose first choice is {@link #standby}. */
  String queueOfStandby() {
    return IntStream.range(0, 100)
        .mapToObj(i -> "other" + i)
        .filter(queue -> topology.dispatchersOf(queue, 0).getFirst() == standby.id())
        .findFirst()
        .orElseThrow();
  }

  void restartNode() {
    node.crash();
    startNode();
  }

  private void startNode() {
    node.start();
    world.await("the node leads", () -> node.program().leadsAll(), 10_000);
    world.runFor(100);
  }

  /** Has a dispatcher ask for something, and lets the answers come. */
  void ask(Host<StubDispatcher> dispatcher, Consumer<StubDispatcher> request) {
    dispatcher.execute(request);
    world.runFor(300);
  }

  /** The job's ID is its queue and type. */
  void enqueue(TypeName name, long delayMillis) {
    enqueue(idOf(name), name, delayMillis);
  }

  void enqueue(String id, TypeName name, long delayMillis) {
    var job = new NewJob(id, name.queue(), name.type(), delayMillis, 0, Map.of(), new byte[10]);
    EnqueueResult result = enqueue(job);
    assertThat(result)
        .isEqualTo(
            OrderedId.keyOf(id) == null
                ? EnqueueResult.SAVED
                : EnqueueResult.SAVED.withSequence(Objects.requireNonNull(result.sequence())));
  }

  EnqueueResult enqueue(NewJob job) {
    long serial = ++serials;
    Message reply =
        call(
            new ShardRequest.Enqueue(
                serial, shardOf(job.id()), 7, serial, new long[] {serial}, List.of(job)));
    return ((ShardReply.Enqueued) reply).results().getFirst();
  }

  void cancel(TypeName name) {
    cancel(idOf(name), name);
  }

  void cancel(String id, TypeName name) {
    Message reply = call(new ShardRequest.Cancel(1, shardOf(id), name.queue(), id));
    assertThat(((ShardReply.Page) reply).jobs()).hasSize(1);
  }

  static String idOf(TypeName name) {
    return name.queue() + "/" + name.type();
  }

  int shardOf(String id) {
    return Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).id();
  }

  private Message call(ShardRequest request) {
    List<Message> replies = new ArrayList<>();
    var link = node.connect(replies::add);
    link.send(request);
    world.await("a reply", () -> !replies.isEmpty(), 5_000);
    link.close();
    return replies.getFirst();
  }
}
