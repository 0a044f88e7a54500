package io.tidewater.server.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.salvage.DivergedException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Simulated nodes, and a client that sends them single messages. */
public final class SmallCluster {
  public static final String QUEUE = "a";

  public final World world;
  public final List<Host<HostedNode>> hosts = new ArrayList<>();
  private long lastSerial;

  private final Program.Starter<HostedNode> starter;

  public SmallCluster(long seed) {
    this(seed, 3, HostedNode::on);
  }

  /** It starts with a node for each copy. */
  public SmallCluster(long seed, int copies, Program.Starter<HostedNode> starter) {
    this.starter = starter;
    world = new World(seed);
    world.network().useCodec(Node.codec());
    IntStream.rangeClosed(1, copies).forEach(this::start);
    assertThat(ask(1, new ControlRequest.Init(1, copies, copies)))
        .isInstanceOf(ControlReply.Done.class);
    awaitReady();
  }

  public void start(int id) {
    hosts.add(world.addHost(id, starter));
    hosts.getLast().start();
  }

  /** As a server does. */
  public void restartsAfterSettingAside(Host<HostedNode> host) {
    host.onStop(reason -> {
      DamagedIndexException damage = DamagedIndexException.behind(reason);
      if (damage != null) {
        host.drive().setAside(damage, Long.MAX_VALUE);
        world.afterMillis(
            10,
            () -> {
              host.start();
              host.execute(next -> next.node().resume(DivergedException.standingsIn(reason)));
            });
      }
    });
  }

  public Host<HostedNode> host(int id) {
    return hosts.get(id - 1);
  }

  public Node node(int id) {
    return host(id).program().node();
  }

  public void awaitReady() {
    world.await(
        "all are ready",
        () -> hosts.stream().allMatch(host -> host.program().node().ready()),
        5_000);
  }

  public Message ask(int node, Request request) {
    List<Message> replies = new ArrayList<>();
    host(node).connect(replies::add).send(request);
    world.await("node " + node + " replies", () -> !replies.isEmpty(), 10_000);
    return replies.getFirst();
  }

  public EnqueueResult.Status enqueue(String id) {
    return enqueue(id, "a", 100);
  }

  public EnqueueResult.Status enqueue(String id, String type, int payloadBytes) {
    return enqueue(new NewJob(id, QUEUE, type, 0, 0, Map.of(), new byte[payloadBytes]));
  }

  public EnqueueResult.Status enqueue(NewJob job) {
    return enqueueInOneShard(List.of(job)).getFirst().status();
  }

  /** In one request for each shard. */
  public void enqueueAtOnce(List<NewJob> jobs) {
    jobs.stream()
        .collect(
            Collectors.groupingBy(job ->
                Objects.requireNonNull(anyNode().topology().shardOf(JobKey.hashOf(job.id()))).id()))
        .values()
        .forEach(this::enqueueInOneShard);
  }

  private List<EnqueueResult> enqueueInOneShard(List<NewJob> jobs) {
    long[] serials = jobs.stream().mapToLong(_ -> ++lastSerial).toArray();
    return askShard(
            JobKey.hashOf(jobs.getFirst().id()),
            shard -> new ShardRequest.Enqueue(1, shard, 77, serials[0], serials, jobs),
            ShardReply.Enqueued.class)
        .results();
  }

  /** Pushes the jobs so far out of memory, with more than the log holds in another queue. */
  public void spillAll() {
    for (int i = 0; i < 800; i++) {
      enqueue(new NewJob("filler-" + lastSerial, "filler", "f", 0, 0, Map.of(), new byte[100_000]));
    }
    world.runFor(4_000);
    assertThat(hosts).noneMatch(host -> host.drive().list("spill").isEmpty());
  }

  public void cancel(String queue, String id) {
    askShard(
        JobKey.hashOf(id),
        shard -> new ShardRequest.Cancel(1, shard, queue, id),
        ShardReply.Page.class);
  }

  public void askBoundAtShardOf(String id) {
    long hash = JobKey.hashOf(id);
    long last = Objects.requireNonNull(anyNode().topology().shardOf(hash)).lastHash();
    askShard(
        hash, shard -> new ShardRequest.GetBound(1, shard, QUEUE, last), ShardReply.Bound.class);
  }

  public void purgeShardOf(String id) {
    long hash = JobKey.hashOf(id);
    long last = Objects.requireNonNull(anyNode().topology().shardOf(hash)).lastHash();
    askShard(hash, shard -> purgeOf(shard, last), ShardReply.Page.class);
  }

  public static ShardRequest.Sweep purgeOf(int shard, long lastHash) {
    var all = new Selection(QUEUE, "", 0, Long.MAX_VALUE, List.of());
    return new ShardRequest.Sweep(1, shard, Operation.PURGE, all, false, 10, new byte[0], lastHash);
  }

  /** Dead letters too. */
  public List<JobView> lookUp(String id) {
    return askShard(
            JobKey.hashOf(id),
            shard -> new ShardRequest.Lookup(1, shard, List.of(QUEUE), id, true, true, null),
            ShardReply.Page.class)
        .jobs();
  }

  /** Polls the queue's first dispatcher that is up. */
  public List<LeaseToken> lease(long leaseMillis) {
    return lease(List.of(), 1, leaseMillis);
  }

  public List<LeaseToken> lease(List<String> types, int jobsMax, long leaseMillis) {
    return deliveries(types, jobsMax, leaseMillis).stream().map(Delivery::lease).toList();
  }

  /** A dispatcher that cannot know that the queue is empty ends a poll with a redirect. */
  public boolean startsAJobBesideASilentShard() {
    List<Message> replies = new ArrayList<>();
    host(dispatcher())
        .connect(replies::add)
        .send(new WorkerRequest.Poll(1, QUEUE, List.of(), 1, 3_000, 0));
    world.await(
        "the poll ends",
        () -> !replies.isEmpty() && !(replies.getLast() instanceof WorkerReply.Recheck),
        10_000);
    return !(replies.getLast() instanceof Refusal.Redirect)
        && !((WorkerReply.Deliveries) replies.getLast()).jobs().isEmpty();
  }

  private int dispatcher() {
    return anyNode().topology().dispatchersOf(QUEUE, 1).stream()
        .filter(id -> host(id).isUp())
        .findFirst()
        .orElseThrow();
  }

  public List<Delivery> deliveries(List<String> types, int jobsMax, long leaseMillis) {
    var poll = new WorkerRequest.Poll(1, QUEUE, types, jobsMax, 3_000, leaseMillis);
    return ((WorkerReply.Deliveries) ask(dispatcher(), poll)).jobs();
  }

  public Outcome.Status tellDispatcher(Outcome outcome) {
    var report = new WorkerRequest.Report(1, List.of(outcome));
    return ((WorkerReply.Settled) ask(outcome.lease().dispatcher(), report)).results().getFirst();
  }

  /** As a worker does that has never reached the lease's dispatcher. */
  public Outcome.Status tellShard(Outcome outcome) {
    return tellShard(outcome, false);
  }

  public Outcome.Status tellShard(Outcome outcome, boolean resent) {
    return askShard(
            outcome.lease().key().hash(),
            shard -> new ShardRequest.Settle(1, shard, resent, List.of(outcome)),
            WorkerReply.Settled.class)
        .results()
        .getFirst();
  }

  /** Tries each replica of the shard in turn. */
  public <R> R askShard(long hash, IntFunction<Request> request, Class<R> answer) {
    for (int tries = 0; tries < 100; tries++) {
      ClusterMap.Shard shard = Objects.requireNonNull(anyNode().topology().shardOf(hash));
      int node = shard.replicas().get(tries % shard.replicas().size());
      Message reply = host(node).isUp() ? ask(node, request.apply(shard.id())) : null;
      if (answer.isInstance(reply)) {
        return Objects.requireNonNull(answer.cast(reply));
      }
      world.runFor(10L * tries);
    }
    throw new AssertionError("no replica answered");
  }

  private Node anyNode() {
    return hosts.reversed().stream().filter(Host::isUp).findFirst().orElseThrow().program().node();
  }
}
