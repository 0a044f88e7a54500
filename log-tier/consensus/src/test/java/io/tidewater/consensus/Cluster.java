package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Nodes that run consensus in a simulated world, with a stand-in for the control plane. */
public final class Cluster {
  static final Codec<Message> CODEC =
      Codec.ofFamilies(Message.class, List.of(ConsensusMessage.class));

  /** Where a group should be, and which nodes hold a replica meanwhile. */
  private static final class Plan {
    final History history;
    final Set<Integer> holders = new TreeSet<>();
    List<Integer> aim = List.of();
    int preferred;

    Plan(int group) {
      history = new History(group);
    }
  }

  final class Node implements Program {
    final Platform platform;
    final Consensus consensus;
    final TreeMap<Integer, DigestMachine> machines = new TreeMap<>();

    Node(Platform platform) throws IOException {
      this.platform = platform;
      platform.disk().syncAll();
      consensus = new Consensus(platform, walBytes);
      consensus.allowStoringRuns();
      for (int group : consensus.groupsOnDisk()) {
        open(group, false);
      }
      followPlans();
    }

    void open(int id, boolean found) {
      if (found) {
        consensus.found(id, group -> newMachine(id, group));
      } else {
        consensus.open(id, group -> newMachine(id, group));
      }
    }

    void followPlans() {
      plans.forEach((id, plan) -> {
        boolean holds = plan.holders.contains(platform.self());
        if (holds && !machines.containsKey(id)) {
          open(id, false);
        }
        if (holds) {
          Group group = Objects.requireNonNull(machines.get(id)).group;
          group.placedOn(List.copyOf(plan.holders));
          group.aimFor(plan.aim, plan.preferred);
          if (namesDeputies && plan.preferred != 0) {
            group.deputize(plan.aim.get((plan.aim.indexOf(plan.preferred) + 1) % plan.aim.size()));
          }
        } else if (machines.containsKey(id)) {
          consensus.remove(id);
          machines.remove(id).discard();
        }
      });
    }

    private StateMachine newMachine(int id, Group group) {
      DigestMachine machine = new DigestMachine(Cluster.this, this, id, group);
      machines.put(id, machine);
      return machine;
    }

    @Override
    public void receive(int from, Message message) {
      consensus.receive(from, (ConsensusMessage) message);
    }

    @Override
    public void tick() {
      consensus.tick();
      machines.values().forEach(DigestMachine::tick);
    }

    @Override
    public void flush() {
      consensus.flush();
    }
  }

  public final World world;
  final long walBytes;

  /** The rest of a proposal has no effect, and so may be abridged. */
  int essentialBytes = Integer.MAX_VALUE;

  /** Whether a strained spare follower may put payloads off. */
  boolean cutsEntries;

  /** Whether the voter after the preferred one is its deputy. */
  boolean namesDeputies;

  private final List<Host<Node>> hosts = new ArrayList<>();
  private final TreeMap<Integer, Plan> plans = new TreeMap<>();
  private final Set<Integer> damagedNodes = new HashSet<>();
  private int loads;
  private int replacements;

  public Cluster(long seed, int nodes, long walBytes) {
    world = new World(seed);
    this.walBytes = walBytes;
    for (int id = 1; id <= nodes; id++) {
      hosts.add(world.addHost(id, Node::new));
      host(id).start();
    }
  }

  /** Group 1 on all the nodes, led by node 1. */
  public static Cluster ofOneGroup(long seed, int nodes, long walBytes) {
    Cluster cluster = new Cluster(seed, nodes, walBytes);
    cluster.world.network().useCodec(CODEC);
    cluster.found(1, cluster.nodes());
    return cluster;
  }

  public List<Integer> nodes() {
    return IntStream.rangeClosed(1, hosts.size()).boxed().toList();
  }

  Set<Integer> groups() {
    return plans.keySet();
  }

  public Host<Node> host(int node) {
    return hosts.get(node - 1);
  }

  public Consensus consensus(int node) {
    return host(node).program().consensus;
  }

  public History history(int group) {
    return plan(group).history;
  }

  List<Integer> aimOf(int group) {
    return plan(group).aim;
  }

  @Nullable DigestMachine machineOrNull(int node, int group) {
    return host(node).isUp() ? host(node).program().machines.get(group) : null;
  }

  public DigestMachine machine(int node, int group) {
    return Objects.requireNonNull(machineOrNull(node, group));
  }

  /** How many running replicas have the payload of a committed entry on disk. */
  long holders(int group, long index) {
    return nodes().stream()
        .map(node -> machineOrNull(node, group))
        .filter(machine -> machine != null && machine.holds(index))
        .count();
  }

  /** The node that leads in the highest term, or 0. */
  public int leader(int group) {
    int leader = 0;
    for (int node = 1; node <= hosts.size(); node++) {
      DigestMachine machine = machineOrNull(node, group);
      if (machine != null
          && machine.leading
          && (leader == 0 || machine.group.term() > machine(leader, group).group.term())) {
        leader = node;
      }
    }
    return leader;
  }

  /** Founds the group on the first of the voters, and waits until it has grown to them all. */
  public void found(int group, List<Integer> voters) {
    plans.put(group, new Plan(group));
    plan(group).holders.add(voters.getFirst());
    host(voters.getFirst()).program().open(group, true);
    aim(group, voters, 0);
    awaitHealthy(5_000);
  }

  public void aim(int group, List<Integer> voters, int preferred) {
    Plan plan = plan(group);
    plan.aim = List.copyOf(new TreeSet<>(voters));
    plan.preferred = preferred;
    plan.holders.addAll(voters);
    hosts.forEach(host -> host.execute(Node::followPlans));
  }

  /** Removes the replicas that a move has left behind. */
  public void tidy(int group) {
    plan(group).holders.retainAll(plan(group).aim);
    hosts.forEach(host -> host.execute(Node::followPlans));
  }

  /** Offers an entry to every node that believes that it leads, deposed ones too. */
  public void offer(int group, int bytes) {
    for (Host<Node> host : hosts) {
      if (host.isUp() && !host.isPaused()) {
        host.execute(node -> {
          DigestMachine machine = node.machines.get(group);
          if (machine != null && machine.group.canPropose() && !machine.group.isCongested()) {
            byte[] data = new byte[bytes];
            world.random().nextBytes(data);
            machine.propose(data);
          }
        });
      }
    }
  }

  /** Proposes past any congestion, as a leader does with the jobs of one large request. */
  public void proposeAtOnce(int node, int group, int entries, int bytes) {
    host(node)
        .execute(_ -> {
          for (int i = 0; i < entries; i++) {
            machine(node, group).propose(new byte[bytes]);
          }
        });
  }

  /** Replaces the present load: an entry of up to this size for some group, at every interval. */
  public void startLoad(long everyMillis, int bytesMax) {
    continueLoad(++loads, everyMillis, bytesMax);
  }

  void stopLoad() {
    loads++;
  }

  /** Commits this many more entries. */
  public void commit(int group, int entries, int bytes) {
    int target = history(group).size() + entries;
    long deadline = world.nowMillis() + 5_000 + 20L * entries;
    while (history(group).size() < target) {
      assertThat(world.nowMillis()).as("commits in time: %s", this).isLessThan(deadline);
      offer(group, bytes);
      world.runFor(2);
    }
  }

  /** Runs under load for a while, and returns the longest time in which nothing was committed. */
  long longestStallMillis(int group, long millis) {
    long longest = 0;
    long end = world.nowMillis() + millis;
    while (world.nowMillis() < end) {
      long since = world.nowMillis();
      long last = history(group).last();
      world.runUntil(() -> history(group).last() > last, end - since);
      longest = Math.max(longest, world.nowMillis() - since);
    }
    return longest;
  }

  /** Reboots a node, doing something to its disk while it is down. */
  public void reboot(int node, Consumer<Drive> meanwhile) {
    host(node).powerLoss();
    meanwhile.accept(host(node).drive());
    host(node).start();
  }

  /** Restarts a node's process, which keeps what it has not synced. */
  public void restart(int node, Consumer<Drive> meanwhile) {
    host(node).crash();
    meanwhile.accept(host(node).drive());
    host(node).start();
  }

  /** Starts the node on another machine, with an empty disk. Returns the first, which runs on. */
  Host<Node> replace(int node) {
    int machine = hosts.size() + ++replacements;
    world.network().addDouble(machine, node);
    Host<Node> replaced = hosts.set(node - 1, world.addHost(machine, Node::new));
    replaced.mayStopOn(ReplacedException.class::isInstance);
    host(node).start();
    return replaced;
  }

  /** Stops a node as SIGTERM does. */
  void stopGracefully(int node) {
    host(node).execute(program -> program.consensus.handOver());
    world.runUntil(() -> !host(node).isUp() || !consensus(node).leadsAny(), 500);
    host(node).execute(program -> program.consensus.sayFarewell());
    world.runUntil(() -> !host(node).isUp() || !consensus(node).hasPendingFarewell(), 300);
    host(node).crash();
  }

  public Group replica(int node) {
    return machine(node, 1).group;
  }

  public void flipBit(int node, String file, int position) {
    damagedNodes.add(node);
    host(node).drive().garble(file, position);
  }

  boolean hasDamagedFiles(int node) {
    return damagedNodes.contains(node);
  }

  /** Each of the group's intended replicas is a voter, untroubled, and has applied all. */
  boolean isHealthy(int group) {
    for (int node : plan(group).aim) {
      DigestMachine machine = machineOrNull(node, group);
      if (machine == null
          || machine.lastIndex < history(group).last()
          || !machine.group.voters().equals(plan(group).aim)
          || !machine.group.trouble().isEmpty()
          || (machine.lacksPayloads() && !machine.group.mayOwePayloads())) {
        return false;
      }
    }
    return leader(group) != 0;
  }

  public void awaitHealthy(long millis) {
    await("every group is healthy", () -> groups().stream().allMatch(this::isHealthy), millis);
    plans.forEach((group, plan) ->
        assertThat(plan.aim)
            .allMatch(
                node -> machine(node, group).digest == plan.history.digestAt(Long.MAX_VALUE)));
  }

  public void await(String what, BooleanSupplier condition, long millis) {
    if (!world.runUntil(condition, millis)) {
      throw new AssertionError("waited " + millis + " ms in vain until " + what + "\n" + this);
    }
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (int id : groups()) {
      text.append("group %d aims for %s, at %d%n".formatted(id, aimOf(id), history(id).last()));
      for (int node : nodes()) {
        DigestMachine machine = machineOrNull(node, id);
        if (machine != null) {
          text.append(
              "  node %d: %s: %s%n".formatted(node, machine.group, machine.group.trouble()));
        }
      }
    }
    return text.toString();
  }

  private void continueLoad(int load, long everyMillis, int bytesMax) {
    if (load == loads) {
      int bytes = world.random().nextInt(world.chance(0.2) ? bytesMax : Math.min(bytesMax, 200));
      offer(1 + world.random().nextInt(plans.size()), bytes);
      world.afterMillis(everyMillis, () -> continueLoad(load, everyMillis, bytesMax));
    }
  }

  private Plan plan(int group) {
    return Objects.requireNonNull(plans.get(group));
  }
}
