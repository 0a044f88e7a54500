package io.tidewater.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.load.Web;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server's process and data directory. */
final class Node {
  final int id;
  final String address;
  final String url;
  private final Path data;
  private final Path copy;
  private final Path log;
  private final Recorder history;
  private final List<String> flags;
  private volatile @Nullable Process process;

  Node(int id, int port, int httpPort, int advertisedPort, Path directory, Recorder history) {
    this.id = id;
    this.history = history;
    address = "127.0.0.1:" + advertisedPort;
    url = "http://127.0.0.1:" + httpPort;
    data = directory.resolve("node" + id);
    copy = directory.resolve("node" + id + ".old");
    log = directory.resolve("node" + id + ".log");
    flags =
        List.of(
            "--id",
            "" + id,
            "--data",
            data.toString(),
            "--listen",
            "127.0.0.1:" + port,
            "--http",
            "127.0.0.1:" + httpPort,
            "--advertise",
            address);
  }

  void start(List<String> serverCommand) throws IOException {
    List<String> command = new ArrayList<>(serverCommand);
    command.addAll(flags);
    ProcessBuilder server =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    server.environment().putIfAbsent("MALLOC_ARENA_MAX", "2"); // As the launcher starts a node.
    process = server.start();
  }

  OptionalLong pid() {
    Process running = process;
    return running == null ? OptionalLong.empty() : OptionalLong.of(running.pid());
  }

  /** Without page cache. Some collectors keep the heap in shared memory. */
  long residentBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + pid().orElse(0) + "/status"))) {
      return lines
          .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException e) {
      return 0; // It has just exited, which is recorded elsewhere.
    }
  }

  boolean isReady() {
    return Web.isOk(url + "/readyz");
  }

  boolean isAlive() {
    return Web.isOk(url + "/healthz");
  }

  /** True once, if the process has exited without being told to. */
  boolean hasCrashed() {
    Process running = process;
    if (running == null || running.isAlive()) {
      return false;
    }
    process = null;
    history.breach(
        Promise.AVAILABLE,
        "node " + id + " exited by itself with code " + running.exitValue() + endOfLog());
    return true;
  }

  /** The report may outlive the directory. */
  private String endOfLog() {
    try {
      String text = new String(Files.readAllBytes(log), UTF_8);
      return "; " + log + " ends:\n" + text.substring(Math.max(0, text.length() - 4_000));
    } catch (IOException e) {
      return "; see " + log;
    }
  }

  void kill() {
    Process running = process;
    if (running != null && !hasCrashed()) {
      process = null;
      running.destroyForcibly().onExit().join();
    }
  }

  void terminate() throws IOException, InterruptedException {
    signal("TERM");
    if (awaitExit("SIGTERM", 10) != 0) {
      history.breach(Promise.AVAILABLE, "node " + id + " did not exit with 0 on SIGTERM");
    }
  }

  /** Returns the exit code. */
  int awaitExit(String cause, int seconds) throws InterruptedException {
    Process running = process;
    if (running == null) {
      return 0; // Its crash is on record already.
    }
    if (!running.waitFor(seconds, TimeUnit.SECONDS)) {
      history.breach(
          Promise.AVAILABLE, "node " + id + " still ran " + seconds + " s after " + cause);
    }
    process = null;
    return running.destroyForcibly().waitFor();
  }

  void signal(String name) throws IOException, InterruptedException {
    Process running = process;
    if (running != null) {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + running.pid()).start().waitFor();
    }
  }

  /** Takes the copy that a disk snapshot of the running node would be. */
  void copyDisk() throws IOException, InterruptedException {
    signal("STOP");
    Thread.sleep(200); // Lets system calls that were under way end.
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(data.relativize(path)));
      }
    } finally {
      signal("CONT");
    }
  }

  /**
   * Flips a bit in up to eight places of each spill file, and maybe of the log's or the index's.
   */
  void damage(long seed) throws IOException {
    Random random = new Random(seed);
    List<Path> folders =
        List.of(
            data.resolve("spill"),
            data.resolve(List.of("spill", "wal", "index").get(random.nextInt(3))));
    try (Stream<Path> paths = Files.walk(data).filter(Files::isRegularFile).sorted()) {
      for (Path path : paths.filter(each -> folders.stream().anyMatch(each::startsWith)).toList()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          for (int flips = 1 + random.nextInt(8); flips > 0 && file.length() > 0; flips--) {
            long position = random.nextLong(file.length());
            file.seek(position);
            int sound = file.read();
            file.seek(position);
            file.write(sound ^ (1 << random.nextInt(8)));
          }
        }
      }
    }
  }

  /** Leaves the node with no data, until {@link #restoreDisk}. */
  void unplugDisk() throws IOException {
    Files.move(data, copy);
  }

  void restoreDisk() throws IOException {
    delete(data);
    Files.move(copy, data);
  }

  void wipe() throws IOException {
    delete(data);
    discardCopy();
  }

  void discardCopy() throws IOException {
    delete(copy);
  }

  private static void delete(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
