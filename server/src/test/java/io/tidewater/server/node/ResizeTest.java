package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.control.CannotServeException;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Request;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Work takes no simulated time, so the delays seen here are those that the protocols cause. */
class ResizeTest {
  private final List<Host<Running>> nodes = new ArrayList<>();
  private final List<Long> enqueueMillis = new ArrayList<>();
  private final List<Long> waitMillis = new ArrayList<>();
  private final Map<String, Long> unstarted = new HashMap<>();
  private World world = new World(0);
  private boolean producing = true;
  private int sent;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void growingToTwelveNodesAndBackRunsEachJobOnceAndPromptly(long seed) {
    world = new World(seed);
    IntStream.rangeClosed(1, 3).forEach(this::start);
    ask(new ControlRequest.Init(1, 3, 3));
    await(map -> map.coversAllHashes());
    Host<Client> producer = startClient(100);
    IntStream.range(101, 105).forEach(id -> startClient(id).execute(Client::work));
    world.runFor(500);
    produce(producer);

    IntStream.rangeClosed(4, 12).forEach(this::start);
    await(map -> map.shards().size() == 12);
    world.runFor(1_000);
    for (int node = 2; node <= 10; node++) {
      ask(new ControlRequest.SetDuty(1, node, ClusterMap.Duty.REMOVING));
      world.runFor(world.random().nextInt(200));
    }
    await(map -> map.members().size() == 3);
    world.runFor(1_000);
    producing = false;
    world.runFor(1_000);

    System.out.printf(
        "seed %d, %d jobs: enqueue p99 %d ms, longest %d; wait p99 %d ms, longest %d%n",
        seed,
        sent,
        percentile(enqueueMillis, 0.99),
        percentile(enqueueMillis, 1),
        percentile(waitMillis, 0.99),
        percentile(waitMillis, 1));
    assertThat(enqueueMillis).hasSize(sent);
    assertThat(unstarted).isEmpty();
    assertThat(waitMillis).as("runs").hasSize(sent);
    assertThat(percentile(enqueueMillis, 0.99)).isLessThanOrEqualTo(50);
    assertThat(percentile(waitMillis, 1)).isLessThanOrEqualTo(1_000);
  }

  private void start(int id) {
    Host<Running> host = world.addHost(id, Running::on);
    host.mayStopOn(CannotServeException.class::isInstance);
    nodes.add(host);
    host.start();
  }

  private Host<Client> startClient(int id) {
    Host<Client> host = world.addHost(id, Client::new);
    host.start();
    return host;
  }

  private void ask(Request request) {
    List<Message> replies = new ArrayList<>();
    nodes.getFirst().connect(replies::add).send(request);
    world.await("node 1 replies", () -> !replies.isEmpty(), 5_000);
    assertThat(replies.getFirst()).isInstanceOf(ControlReply.Done.class);
  }

  private void await(Predicate<ClusterMap> condition) {
    for (int waited = 0;
        !condition.test(nodes.getFirst().program().node().topology().map());
        waited += 100) {
      assertThat(waited).as("ms until the map changes").isLessThan(60_000);
      world.runFor(100);
    }
  }

  private void produce(Host<Client> producer) {
    if (producing) {
      producer.execute(Client::enqueue);
      world.afterMillis(1, () -> produce(producer));
    }
  }

  private static long percentile(List<Long> values, double rank) {
    return values.stream().sorted().toList().get((int) (rank * (values.size() - 1)));
  }

  private final class Client implements Program, ClientCore.EnqueueListener, Subscription.Listener {
    private final Host<?> host;
    private final ClientCore core;
    private @Nullable Subscription subscription;

    Client(Platform platform) {
      host = Objects.requireNonNull(world.host(platform.self()));
      core = new ClientCore(platform.clock(), platform.random(), this::dial, List.of("1"), 30_000);
    }

    void enqueue() {
      String id = world.nowMillis() + "/" + ++sent;
      unstarted.put(id, world.nowMillis());
      core.enqueue(
          new NewJob(id, "default", "type" + sent % 20, 0, 0, Map.of(), new byte[500]), this);
    }

    void work() {
      subscription = core.subscribe(new Demand("default", List.of(), 8, 0), this);
    }

    @Override
    public void saved(String id, EnqueueResult result) {
      enqueueMillis.add(ageOf(id));
    }

    @Override
    public void failed(String id, Failure failure) {
      throw new AssertionError(id, failure);
    }

    @Override
    public void start(Lease lease) {
      String id = lease.delivery().job().id();
      unstarted.remove(id);
      waitMillis.add(ageOf(id));
      world.afterMillis(
          world.random().nextInt(10),
          () ->
              host.execute(_ ->
                  Objects.requireNonNull(subscription)
                      .finish(lease, Outcome.Action.COMPLETE, "", Outcome.BY_POLICY)));
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private long ageOf(String id) {
      return world.nowMillis() - Long.parseLong(id, 0, id.indexOf('/'), 10);
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      Host<?> server = Objects.requireNonNull(world.host(Integer.parseInt(address)));
      if (server.isUp()) {
        world.afterMillis(0, () -> host.execute(_ -> listener.opened()));
      }
      return host.connectTo(
          server,
          new Connection.Listener() {
            @Override
            public void receive(Message message) {
              listener.received(message);
            }

            @Override
            public void closed() {
              listener.closed("the connection broke");
            }
          });
    }
  }
}
