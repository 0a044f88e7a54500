package io.tidewater.bench.run;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what server processes on this machine use, from Linux's /proc. */
public final class ServerMeter {
  private static final Pattern HEAP_RANGE =
      Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)");
  private static final Pattern MAPPING = Pattern.compile("^(\\p{XDigit}+)-\\p{XDigit}+ ");

  private final Supplier<List<Server>> servers;

  // By process ID. A process that dies keeps its last reading.
  private final Map<Long, Long> cpuMicros = new HashMap<>();
  private final Map<Long, Long> writtenBytes = new HashMap<>();

  public record Server(long pid, Path data) {}

  /** No servers means that the cluster is not ours, and every reading is null. */
  public ServerMeter(Supplier<List<Server>> servers) {
    this.servers = servers;
  }

  public boolean seesServers() {
    return !servers.get().isEmpty();
  }

  public @Nullable Long cpuMicros() {
    for (Server server : servers.get()) {
      ProcessHandle.of(server.pid())
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpu -> cpuMicros.merge(server.pid(), cpu.toNanos() / 1_000, Math::max));
    }
    return sum(cpuMicros.values().stream());
  }

  public @Nullable Long writtenBytes() {
    for (Server server : servers.get()) {
      field(server, "io", "write_bytes:").ifPresent(bytes -> writtenBytes.put(server.pid(), bytes));
    }
    return sum(writtenBytes.values().stream());
  }

  public @Nullable Long rssBytes() {
    return sum(
        servers.get().stream()
            .flatMap(s -> field(s, "status", "VmRSS:").stream())
            .map(kb -> kb << 10));
  }

  /** The size of the data directories, so that the quota is not checked on the servers' word. */
  long directoryBytes() {
    return servers.get().stream().mapToLong(server -> sizeOf(server.data().toFile())).sum();
  }

  private static long sizeOf(java.io.File file) {
    java.io.File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(ServerMeter::sizeOf).sum();
  }

  /** Live heap after a full collection, plus all anonymous memory outside the heap. */
  public @Nullable Long retainedBytes() {
    List<Optional<Long>> each =
        servers.get().parallelStream().map(ServerMeter::retainedBytes).toList();
    return each.contains(Optional.<Long>empty())
        ? null
        : sum(each.stream().flatMap(Optional::stream));
  }

  private static Optional<Long> retainedBytes(Server server) {
    try {
      jcmd(server, "System.trim_native_heap");
      String heap = jcmd(server, "GC.heap_info");
      // The histogram counts live objects only, whatever the server has allocated since.
      String[] total =
          jcmd(server, "GC.class_histogram").strip().lines().toList().getLast().split(" +", -1);
      return Optional.of(Long.parseLong(total[total.length - 1]) + anonymousOutside(server, heap));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  private static long anonymousOutside(Server server, String heapInfo) throws IOException {
    List<long[]> heap =
        HEAP_RANGE
            .matcher(heapInfo)
            .results()
            .map(range ->
                new long[] {Long.parseLong(range.group(1), 16), Long.parseLong(range.group(2), 16)})
            .toList();
    long bytes = 0;
    boolean inHeap = false;
    for (String line : Files.readAllLines(proc(server, "smaps"))) {
      Matcher mapping = MAPPING.matcher(line);
      if (mapping.find()) {
        long start = Long.parseUnsignedLong(mapping.group(1), 16);
        inHeap = heap.stream().anyMatch(range -> start >= range[0] && start < range[1]);
      } else if (!inHeap && line.startsWith("Anonymous:")) {
        bytes += digits(line) << 10;
      }
    }
    return bytes;
  }

  private static String jcmd(Server server, String command) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, Long.toString(server.pid()), command)
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static Optional<Long> field(Server server, String file, String label) {
    try {
      return Files.readAllLines(proc(server, file)).stream()
          .filter(line -> line.startsWith(label))
          .map(ServerMeter::digits)
          .findFirst();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Path proc(Server server, String file) {
    return Path.of("/proc", Long.toString(server.pid()), file);
  }

  private static long digits(String line) {
    return Long.parseLong(line.replaceAll("\\D", ""));
  }

  private static @Nullable Long sum(Stream<Long> values) {
    return values.reduce(Long::sum).orElse(null);
  }
}
