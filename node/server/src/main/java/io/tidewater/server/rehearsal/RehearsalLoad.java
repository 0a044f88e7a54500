package io.tidewater.server.rehearsal;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * A {@link Rehearsal}'s producer, workers and operator. It sends each batch to every node instead
 * of finding the leader. A third of its types are slow, so that they form a backlog, and a few jobs
 * are delayed, repeated or fail.
 */
final class RehearsalLoad {
  private static final String QUEUE = "rehearsal";
  private static final int BATCH_JOBS = 24;
  private static final int TYPES = 60;
  private static final int WORKERS = 8;
  private static final int SLOTS = 25;
  private static final int ODD_ONE_IN = 50;
  private static final int PAYLOAD_BYTES = 1_200;
  private static final long SLOW_MILLIS = 100;

  private final World world;
  private final List<Host<HostedNode>> hosts;
  private final BooleanSupplier goesOn;
  private final Map<Integer, Link> links = new TreeMap<>();
  private long lastNumber;
  private int completed;
  private boolean stalled;

  RehearsalLoad(World world, List<Host<HostedNode>> hosts, BooleanSupplier goesOn) {
    this.goesOn = goesOn;
    this.world = world;
    this.hosts = hosts;
  }

  void connect(Host<HostedNode> host) {
    Link link = host.connect(_ -> {});
    links.put(host.id(), link);
    link.send(new ControlRequest.FetchMap(++lastNumber, 0, 0));
    for (int i = 0; i < WORKERS; i++) {
      new Worker(host);
    }
  }

  /** Slows every type, as a downstream does that all of them share. */
  void setStalled(boolean isStalled) {
    stalled = isStalled;
  }

  void askForStats() {
    links
        .values()
        .forEach(link -> link.send(new ControlRequest.GetStats(++lastNumber, true, true)));
  }

  void runFor(int millis, int batchMillisApart) {
    for (int done = 0; done < millis && goesOn.getAsBoolean(); done += batchMillisApart) {
      enqueueBatch();
      world.runFor(batchMillisApart);
    }
  }

  int completed() {
    return completed;
  }

  private void enqueueBatch() {
    Topology topology =
        hosts.stream().filter(Host::isUp).toList().getLast().program().node().topology();
    Map<Integer, List<NewJob>> byShard = new TreeMap<>();
    for (int i = 0; i < BATCH_JOBS; i++) {
      String id = "job-" + (isOdd() ? lastNumber : ++lastNumber);
      long delayMillis = isOdd() ? world.random().nextLong(2_000) : 0;
      int type = world.random().nextInt(TYPES);
      String name = (type % 3 == 0 ? "slow" : "quick") + type;
      ClusterMap.Shard shard = topology.shardOf(JobKey.hashOf(id));
      if (shard != null) {
        byShard
            .computeIfAbsent(shard.id(), _ -> new ArrayList<>())
            .add(new NewJob(id, QUEUE, name, delayMillis, 0, Map.of(), new byte[PAYLOAD_BYTES]));
      }
    }
    byShard.forEach((shard, jobs) -> {
      long[] serials = LongStream.generate(() -> ++lastNumber).limit(jobs.size()).toArray();
      var request = new ShardRequest.Enqueue(++lastNumber, shard, 1, serials[0], serials, jobs);
      links.values().forEach(link -> link.send(request));
    });
  }

  private boolean isOdd() {
    return world.random().nextInt(ODD_ONE_IN) == 0;
  }

  private final class Worker {
    private final Link link;

    Worker(Host<HostedNode> host) {
      link = host.connect(this::receive);
      link.send(new WorkerRequest.Subscribe(++lastNumber, QUEUE, List.of(), SLOTS, 0, List.of()));
    }

    private void receive(Message message) {
      if (message instanceof WorkerReply.Deliveries deliveries) {
        deliveries.jobs().forEach(this::run);
      } else if (message instanceof WorkerReply.Settled settled) {
        completed += settled.results().contains(Outcome.Status.OK) ? 1 : 0;
      }
    }

    private void run(Delivery delivery) {
      Outcome outcome =
          isOdd()
              ? new Outcome(delivery.lease(), Outcome.Action.FAIL, "rehearsed", SLOW_MILLIS)
              : Outcome.of(delivery.lease(), Outcome.Action.COMPLETE);
      long millis = delivery.job().type().startsWith("slow") ? SLOW_MILLIS : 1;
      world.afterMillis(
          stalled ? world.random().nextLong(15 * SLOW_MILLIS) : millis,
          () -> link.send(new WorkerRequest.Report(++lastNumber, List.of(outcome))));
    }
  }
}
