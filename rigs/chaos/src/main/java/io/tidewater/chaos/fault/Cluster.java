package io.tidewater.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes on loopback that reach one another only through a {@link Network}. */
public final class Cluster implements AutoCloseable {
  /** The least of which payloads are promised half. */
  public static final long QUOTA_BYTES = 500L << 20;

  private static final long MEMORY_BYTES = 1L << 30;
  private static final List<String> SERVER =
      List.of(
          "server",
          "--memory",
          "" + MEMORY_BYTES,
          "--dispatch-memory",
          "8MB",
          "--disk-quota",
          "" + QUOTA_BYTES);
  private static final long READY_MICROS_MAX = 90_000_000;

  final Network network = new Network();
  final List<Node> members = new CopyOnWriteArrayList<>();
  private final List<Node> everyNode = new CopyOnWriteArrayList<>();
  private final List<String> serverCommand = new ArrayList<>();
  private final Thread reaper = new Thread(() -> everyNode.forEach(Node::kill));
  private final Thread starvation;
  private final Path directory;
  private final Recorder history;
  private List<String> program = List.of();
  private int nextPort;

  public Cluster(Path directory, int firstPort, Recorder history) {
    nextPort = firstPort;
    this.directory = directory;
    this.history = history;
    Runtime.getRuntime().addShutdownHook(reaper);
    starvation = Thread.ofPlatform().daemon().start(new Starvation(everyNode, history));
  }

  /** Founds the cluster. {@code program} is the java binary and then what runs the command line. */
  public void found(List<String> program, int copies) throws IOException, InterruptedException {
    this.program = program;
    serverCommand.addAll(program);
    serverCommand.addAll(SERVER);
    List<String> ask = new ArrayList<>(serverCommand);
    ask.add("--print-jvm-flags");
    byte[] flags = new ProcessBuilder(ask).start().getInputStream().readAllBytes();
    serverCommand.addAll(1, List.of(new String(flags, UTF_8).strip().split(" +", -1)));
    for (int i = 0; i < copies; i++) {
      newMember();
    }
    for (Node node : members) {
      start(node);
    }
    awaitAlive(members);
    try (Tidewater client = Tidewater.builder(members.getFirst().address).build()) {
      client.admin().init(copies, copies);
    }
    if (!awaitReady()) {
      throw new IOException("the cluster did not become ready; its logs are in " + directory);
    }
  }

  void awaitAlive(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      while (!node.isAlive()) {
        if (node.hasCrashed()) {
          throw new IOException("node " + node.id + " did not start; its log is in " + directory);
        }
        Thread.sleep(50);
      }
    }
  }

  /** Another cluster, of one node. */
  Cluster foundSpare() throws IOException, InterruptedException {
    Cluster spare = new Cluster(Files.createTempDirectory(directory, "spare"), nextPort, history);
    try {
      spare.found(program, 1);
    } catch (IOException e) {
      spare.close();
      throw e;
    }
    return spare;
  }

  Path backupFile() {
    return directory.resolve("backup");
  }

  public List<String> addresses() {
    return members.stream().map(node -> node.address).toList();
  }

  /** By the nodes' IDs. */
  public Map<Integer, String> urls() {
    Map<Integer, String> urls = new LinkedHashMap<>();
    members.forEach(node -> urls.put(node.id, node.url));
    return urls;
  }

  /** Deletes the nodes' data, and keeps their logs. */
  public void discardData() throws IOException {
    for (Node node : everyNode) {
      node.kill();
      node.wipe();
    }
  }

  /** Ends the processes. One that had ended by itself is recorded. */
  @Override
  public void close() throws IOException {
    everyNode.forEach(Node::kill);
    starvation.interrupt();
    network.close();
    Runtime.getRuntime().removeShutdownHook(reaper);
  }

  Node newMember() throws IOException {
    int id = everyNode.size() + 1;
    int port = freePort();
    int front = freePort();
    network.front(id, front, port);
    Node node = new Node(id, port, freePort(), front, directory, history);
    members.add(node);
    everyNode.add(node);
    return node;
  }

  void start(Node node) throws IOException {
    List<String> command = new ArrayList<>(serverCommand);
    command.addAll(List.of("--join", String.join(",", addresses())));
    node.start(command);
  }

  void setDuty(Node node, ClusterMap.Duty duty) {
    try (Tidewater client = Tidewater.builder(addresses()).build()) {
      client.admin().setDuty(node.id, duty);
    }
  }

  void beginRemoval(Node node) {
    setDuty(node, ClusterMap.Duty.REMOVING);
    members.remove(node);
  }

  void checkMemory() {
    for (Node node : members) {
      long bytes = node.residentBytes();
      if (bytes > MEMORY_BYTES) {
        history.breach(
            Promise.BOUNDS, "node " + node.id + " held " + bytes + " bytes, over its --memory");
      }
    }
  }

  /** A node that has crashed is recorded and started again, so that the run can go on. */
  boolean awaitReady() throws IOException, InterruptedException {
    long start = history.now();
    while (!members.stream().allMatch(Node::isReady)) {
      for (Node node : members) {
        if (node.hasCrashed()) {
          start(node);
        }
      }
      if (history.now() - start > READY_MICROS_MAX) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }

  /** Below the ephemeral range, so that no connection takes the port while its node is down. */
  private int freePort() {
    while (true) {
      try (ServerSocket socket =
          new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException e) {
        // In use; the next may be free.
      }
    }
  }
}
