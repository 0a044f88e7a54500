package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Machines in a simulated world. A machine's number is its address, and by default its node's ID.
 */
final class TestCluster {
  static final Pacing PACING = pacing(Integer.MAX_VALUE, Topology.CIRCLES);

  final Pacing pacing;
  final World world;
  final Set<String> founded = new HashSet<>();

  boolean splitsFinish = true;
  boolean mapsMayDiverge;

  /** What each machine is next started with. */
  final Map<Integer, Integer> configuredIds = new HashMap<>();

  /** The machines that advertise another's address, with that machine. */
  final Map<Integer, Integer> advertising = new HashMap<>();

  final Set<Integer> holdingFormat = new HashSet<>();

  /** The oldest format that a machine serves, where that is not this release's. */
  final Map<Integer, Integer> formatMins = new HashMap<>();

  /** The machines that pass for an earlier release, with the newest format that it reads. */
  final Map<Integer, Integer> earlierReleases = new HashMap<>();

  private final Map<Integer, Host<TestNode>> machines = new TreeMap<>();
  private final Map<Integer, Integer> runningIds = new HashMap<>();
  private final Map<String, ClusterMap> versions = new HashMap<>();
  private long lastRequestId;

  TestCluster(long seed) {
    this(seed, PACING);
  }

  TestCluster(long seed, Pacing pacing) {
    this.pacing = pacing;
    world = new World(seed);
    world.network().useCodec(TestNode.CODEC);
  }

  static Pacing pacing(int shardsMin, int circles) {
    return new Pacing(
        6_000,
        60_000,
        500,
        Long.MAX_VALUE,
        true,
        Pacing.DEFAULT.dispatcherLoad(),
        shardsMin,
        1,
        circles);
  }

  static TestCluster founded(long seed, int nodes) {
    return founded(seed, nodes, PACING);
  }

  /** Every machine has the first three as its seeds. */
  static TestCluster founded(long seed, int nodes, Pacing pacing) {
    return found(new TestCluster(seed, pacing), nodes);
  }

  static TestCluster found(TestCluster cluster, int nodes) {
    IntStream.rangeClosed(1, nodes).forEach(machine -> cluster.start(machine, 1, 2, 3));
    assertThat(cluster.ask(1, id -> new ControlRequest.Init(id, 3, nodes)))
        .isInstanceOf(ControlReply.Done.class);
    cluster.awaitSteady();
    return cluster;
  }

  static String addressOf(int machine) {
    return "machine:" + machine;
  }

  String advertisedBy(int machine) {
    return addressOf(advertising.getOrDefault(machine, machine));
  }

  Host<TestNode> start(int machine, int... seeds) {
    List<String> addresses = Arrays.stream(seeds).mapToObj(TestCluster::addressOf).toList();
    Host<TestNode> host =
        world.addHost(
            machine,
            platform -> {
              TestNode node =
                  new TestNode(
                      this, platform, configuredIds.getOrDefault(machine, machine), addresses);
              runningIds.put(machine, node.id());
              return node;
            });
    machines.put(machine, host);
    host.start();
    return host;
  }

  Host<TestNode> machine(int machine) {
    return Objects.requireNonNull(machines.get(machine));
  }

  TestNode node(int machine) {
    return machine(machine).program();
  }

  List<TestNode> running() {
    return machines.values().stream()
        .filter(Host::isUp)
        .map(Host::program)
        .filter(node -> node.stoppedBecause == null)
        .toList();
  }

  /** The latest map on any running node. */
  ClusterMap map() {
    return running().stream()
        .map(TestNode::map)
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElseThrow();
  }

  Reply ask(int machine, LongFunction<ControlRequest> request) {
    List<Reply> replies = send(machine, request);
    world.await("machine " + machine + " replies", () -> !replies.isEmpty(), 10_000);
    return replies.getFirst();
  }

  /** The list gets the reply when it comes. */
  List<Reply> send(int machine, LongFunction<ControlRequest> request) {
    List<Reply> replies = new ArrayList<>();
    machine(machine)
        .connect(
            new Connection.Listener() {
              @Override
              public void receive(Message message) {
                replies.add((Reply) message);
              }

              @Override
              public void closed() {}
            })
        .send(request.apply(++lastRequestId));
    return replies;
  }

  /** Looks every 50 ms, which is far cheaper than after every event. */
  void await(String what, BooleanSupplier condition, long millisMax) {
    for (long waited = 0; !condition.getAsBoolean(); waited += 50) {
      assertThat(waited)
          .as("ms until %s; the map is %s", what, waited < millisMax ? "" : map())
          .isLessThan(millisMax);
      world.runFor(50);
    }
  }

  /** Until every running node is ready and has the latest map, in which nothing is under way. */
  void awaitSteady() {
    await(
        "the cluster is steady",
        () -> {
          ClusterMap map = map();
          return map.forming().isEmpty()
              && map.groups().stream().allMatch(group -> group.leaving().isEmpty())
              && running().stream().anyMatch(TestNode::leadsControl)
              && running().stream()
                  .allMatch(node -> node.ready() && node.map().version() == map.version());
        },
        60_000);
  }

  /** No two nodes may ever hold different maps of one version. */
  void sawMap(ClusterMap map) {
    ClusterMap first = versions.putIfAbsent(map.clusterId() + "/" + map.version(), map);
    assertThat(mapsMayDiverge || first == null || first.equals(map))
        .as("%s equals %s", map, first)
        .isTrue();
  }

  Message asSentBy(int machine, Message message) {
    Integer format = earlierReleases.get(machine);
    return format != null && message instanceof ControlMessage.Heartbeat beat
        ? Records.with(ControlMessage.Heartbeat.class, beat, "formatVersionMax", format)
        : message;
  }

  int idOn(int machine) {
    return Objects.requireNonNull(runningIds.get(machine));
  }

  /** As real connections do, it dials by address and checks who answers. */
  Network networkFor(Platform machine, AddressBook book) {
    return new Network() {
      @Override
      public void send(int node, Message message) {
        int target = machineOf(node);
        if (target != 0) {
          machine.network().send(target, message);
        }
      }

      @Override
      public boolean isBroken(int node) {
        return machineOf(node) == 0 || machine.network().isBroken(machineOf(node));
      }

      private int machineOf(int node) {
        String address = book.addressOf(node);
        int target = address == null ? 0 : Integer.parseInt(address.substring("machine:".length()));
        return node < 0 || runningIds.getOrDefault(target, 0) == node ? target : 0;
      }
    };
  }
}
