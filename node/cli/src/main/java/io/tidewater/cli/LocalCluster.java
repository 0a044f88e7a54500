package io.tidewater.cli;

import io.tidewater.server.Founder;
import io.tidewater.server.PrimaryAccess;
import io.tidewater.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A cluster on loopback, one process a node. A node that dies stays dead until it is restarted. */
public final class LocalCluster implements AutoCloseable {
  /** What to start. Sizes are for each node, and zero leaves one to its default. */
  public static final class Settings {
    final Path directory;
    int nodes = 3;
    int dispatchNodes;
    int firstPort;
    long memoryBytes;
    long dispatchBytes;
    long quotaBytes;
    boolean secure;
    PrimaryAccess primary = PrimaryAccess.NONE;
    List<String> jvmFlags = List.of();
    List<String> serverFlags = List.of();

    public Settings(Path directory) {
      this.directory = directory.toAbsolutePath().normalize();
    }

    public Settings nodes(int count) {
      nodes = count;
      return this;
    }

    /** Makes the last so many nodes dispatchers only, and the others log nodes only. */
    public Settings dispatchNodes(int count) {
      dispatchNodes = count;
      return this;
    }

    /** Each node takes two ports from here up. The default, 0, finds free ones. */
    public Settings firstPort(int port) {
      firstPort = port;
      return this;
    }

    public Settings memoryBytes(long bytes) {
      memoryBytes = bytes;
      return this;
    }

    public Settings dispatchBytes(long bytes) {
      dispatchBytes = bytes;
      return this;
    }

    public Settings quotaBytes(long bytes) {
      quotaBytes = bytes;
      return this;
    }

    /** Turns on TLS and tokens; see {@link LocalCluster#access}. */
    public Settings secure(boolean on) {
      secure = on;
      return this;
    }

    public Settings primary(PrimaryAccess access) {
      primary = access;
      return this;
    }

    public Settings jvmFlags(List<String> flags) {
      jvmFlags = flags;
      return this;
    }

    public Settings serverFlags(List<String> flags) {
      serverFlags = flags;
      return this;
    }
  }

  /** An entry of {@code cluster.json}. */
  public record Node(
      int id, long pid, String address, String http, String data, List<String> command) {}

  private static final String FOUNDED = "founded";
  private static final Duration TELL_EVERY = Duration.ofSeconds(15);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(8);

  private final Path directory;
  private final FileChannel lock;
  private final LocalLayout layout;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Thread stopOnExit = new Thread(this::stopAll);
  private boolean stopped;

  private LocalCluster(Settings settings, FileChannel lock) throws IOException {
    this.directory = settings.directory;
    this.lock = lock;
    this.layout = new LocalLayout(settings);
  }

  /** Founds or reopens the cluster, and returns once it takes jobs and has its cluster.json. */
  public static LocalCluster start(Settings settings) throws IOException, InterruptedException {
    Files.createDirectories(settings.directory);
    FileChannel lock =
        FileChannel.open(
            settings.directory.resolve("dev.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    LocalCluster cluster = null;
    try {
      FileLock held = lock.tryLock();
      if (held == null) {
        throw new UserError(settings.directory + " is locked by a cluster that is running");
      }
      cluster = new LocalCluster(settings, lock);
      cluster.boot();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (cluster != null) {
        cluster.processes.values().forEach(Process::destroyForcibly);
        cluster.close();
      }
      lock.close();
      throw e;
    }
  }

  /** How many nodes have run in this directory. */
  static int nodesIn(Path directory) throws IOException {
    Path founded = directory.resolve(FOUNDED);
    return Files.exists(founded) ? Integer.parseInt(Files.readString(founded).strip()) : 0;
  }

  private void boot() throws IOException, InterruptedException {
    // With any data left, founding again could start a second cluster beside the first.
    boolean reopening =
        nodesIn(directory) > 0 && layout.ids().stream().map(layout::dataOf).anyMatch(Files::exists);
    if (reopening && layout.ids().size() < nodesIn(directory)) {
      throw new UserError(
          "%s holds a cluster of %d nodes; start them all, or choose another directory"
              .formatted(directory, nodesIn(directory)));
    }
    Files.deleteIfExists(directory.resolve("cluster.json"));
    Runtime.getRuntime().addShutdownHook(stopOnExit);
    for (int id : layout.ids()) {
      launch(id);
    }
    Instant deadline = Instant.now().plusSeconds(120 + 2L * layout.ids().size());
    try (Founder founder = access().founder()) {
      for (int id : layout.ids()) {
        await(id, layout.ids(), deadline, () -> listens(id) ? null : "it does not listen");
      }
      if (!reopening) {
        founder.found(layout.addressOf(1), layout.copies(), layout.logNodes(), deadline);
      }
      Files.writeString(directory.resolve(FOUNDED), layout.ids().size() + "\n");
      for (int id : layout.ids()) {
        await(id, layout.ids(), deadline, () -> founder.whyNotReady(layout.addressOf(id)));
      }
    }
    describe();
  }

  private boolean listens(int id) {
    InetSocketAddress address = Addresses.parse(layout.addressOf(id));
    try (var _ = new Socket(address.getHostString(), address.getPort())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private interface Obstacle {
    @Nullable String describe() throws IOException, InterruptedException;
  }

  private void await(int id, List<Integer> needed, Instant deadline, Obstacle obstacle)
      throws IOException, InterruptedException {
    Instant tellAt = Instant.now().plus(TELL_EVERY);
    for (String problem = obstacle.describe();
        problem != null && !hasLeft(id);
        problem = obstacle.describe()) {
      for (int other : needed) {
        if (!processOf(other).isAlive() && !hasLeft(other)) {
          throw new UserError("node " + other + " stopped: " + lastWordsOf(other));
        }
      }
      if (Instant.now().isAfter(deadline)) {
        throw new UserError("node " + id + " is not ready: " + problem + "; see " + logOf(id));
      }
      // The node may be waiting for a command, which can be given only while it runs.
      if (Instant.now().isAfter(tellAt)) {
        System.err.printf("waiting for node %d at %s: %s%n", id, layout.addressOf(id), problem);
        tellAt = Instant.now().plus(TELL_EVERY);
      }
      Thread.sleep(50);
    }
  }

  /** Whether it has ended because it was removed from the cluster. */
  private boolean hasLeft(int id) throws IOException {
    return !processOf(id).isAlive() && lastWordsOf(id).startsWith("node " + id + " was removed");
  }

  private String lastWordsOf(int id) throws IOException {
    List<String> lines = Files.readAllLines(logOf(id), StandardCharsets.ISO_8859_1);
    return lines.reversed().stream()
            .filter(line -> !line.isBlank() && !line.startsWith("\t"))
            .findFirst()
            .orElse("")
            .replaceFirst("^tidewater: ", "")
        + "; see "
        + logOf(id);
  }

  private synchronized void launch(int id) throws IOException {
    if (stopped) {
      throw new UserError("the cluster was stopped");
    }
    ProcessBuilder builder =
        new ProcessBuilder(layout.commandOf(id))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logOf(id).toFile()));
    builder
        .environment()
        .put(ServerCommand.PARENT_VARIABLE, Long.toString(ProcessHandle.current().pid()));
    // Threads that each get an arena of their own hold on to freed native memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    processes.put(id, builder.start());
  }

  private synchronized void describe() throws IOException {
    Path draft = directory.resolve("cluster.json.new");
    JsonMapper.shared()
        .writerWithDefaultPrettyPrinter()
        .writeValue(draft, Map.of("nodes", nodes()));
    Files.move(draft, directory.resolve("cluster.json"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The first of so many in a row, for a caller that must know a node's address beforehand. */
  public static int findFreePorts(int count) {
    return FreePorts.find(count);
  }

  /** In order of ID, from 1, each with its latest process. */
  public List<Node> nodes() {
    return layout.ids().stream()
        .map(id ->
            new Node(
                id,
                processOf(id).pid(),
                layout.addressOf(id),
                layout.httpOf(id),
                layout.dataOf(id).toString(),
                layout.commandOf(id)))
        .toList();
  }

  public List<String> addresses() {
    return layout.ids().stream().map(layout::addressOf).toList();
  }

  /** Has every right. */
  public Access access() {
    return layout.access();
  }

  public Path logOf(int id) {
    return directory.resolve("node" + id + ".log");
  }

  public Process processOf(int id) {
    return Objects.requireNonNull(processes.get(id), "no such node");
  }

  /** Sends SIGKILL, and waits for the process to end. */
  public void kill(int id) throws InterruptedException {
    processOf(id).destroyForcibly().waitFor();
  }

  /** Sends SIGTERM, and returns the exit code. */
  public int stop(int id) throws InterruptedException {
    processOf(id).destroy();
    return processOf(id).waitFor();
  }

  /** Kills the node if it runs, and starts it again without waiting for it to be ready. */
  public void restart(int id) throws IOException, InterruptedException {
    kill(id);
    launch(id);
    describe();
  }

  /** Waits up to two minutes for a restarted node to serve. */
  public void awaitReady(int id) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plusSeconds(120);
    try (Founder founder = access().founder()) {
      await(id, List.of(id), deadline, () -> founder.whyNotReady(layout.addressOf(id)));
    }
  }

  private synchronized void stopAll() {
    stopped = true;
    processes.values().forEach(Process::destroy);
    CompletableFuture.allOf(
            processes.values().stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** Stops every node, and keeps the directory. */
  @Override
  public void close() throws IOException {
    stopAll();
    lock.close();
  }
}
