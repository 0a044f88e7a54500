package io.tidewater.bench.run;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.load.Progress;
import io.tidewater.bench.log.Records;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.core.ClientCore;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.json.JsonMapper;

/** This machine's generator processes. Each is a JVM with a collector that does not pause. */
final class Generators implements AutoCloseable {
  private static final double SENDS_A_PROCESS = 30_000;
  private static final double LIGHT_SENDS_A_PROCESS = 3_000;
  private static final double BYTES_A_PROCESS = 200e6;
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final int FILES_A_WORKER = 4;
  private static final int RECORD_BYTES_A_JOB = 70;

  /** With its share of a client and its map, and as much again for the collector to work in. */
  private static final int HEAP_BYTES_A_CONNECTION = 24_000;

  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Path> recordFiles = new ArrayList<>();
  private final int groups;

  Generators(Workload workload) {
    groups = workload.groups().size();
  }

  /** The most that all clients have open: a producer has up to two to each node that it uses. */
  static long connectionsFor(Workload workload, int nodes) {
    long workers = Roster.of(workload).stream().filter(s -> s.move() == Roster.Move.JOIN).count();
    return workers * FILES_A_WORKER
        + (long) workload.producers() * Math.min(2 * nodes, ClientCore.CONNECTIONS_DEFAULT);
  }

  /** Enough for the peak rate, and for every client's sockets under the limit on open files. */
  static int processesFor(Workload workload, int machines, long connections) {
    long filesMax =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    double forSpeed =
        Math.max(
            workload.peakSendsPerSecond() / SENDS_A_PROCESS,
            workload.peakBytesPerSecond() / BYTES_A_PROCESS);
    int cores = Runtime.getRuntime().availableProcessors();
    double needed =
        Math.max(
            Math.min(cores, forSpeed / machines),
            (double) connections / machines / (0.8 * filesMax));
    return (int) Math.max(1, Math.ceil(needed));
  }

  /** Returns once every process has warmed up and connected its clients. */
  void launch(
      Trial trial,
      Endpoint endpoint,
      Bench.Settings settings,
      int count,
      long connections,
      Path directory)
      throws IOException {
    Workload workload = trial.workload();
    int parts = count * settings.machines();
    double jobs = workload.offered().integral(0, workload.durationSeconds());
    int cost = trial.door().costOfSend(!endpoint.authorityFile().isEmpty());
    // Allocation must have seconds of room, so that the collector never makes a thread wait.
    long heapMegabytes =
        (long)
            (96
                + (jobs * RECORD_BYTES_A_JOB
                        + connections * HEAP_BYTES_A_CONNECTION
                        + 12 * workload.peakBytesPerSecond()
                        + 15_000 * cost * workload.peakSendsPerSecond())
                    / parts
                    / 1e6);
    int threads =
        Math.clamp(
            (long) Math.ceil(workload.peakSendsPerSecond() / parts / 8_000),
            1,
            Math.max(1, Runtime.getRuntime().availableProcessors() / count));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms" + heapMegabytes + "m",
                "-Xmx" + (2 * heapMegabytes + 1_024) + "m",
                // On a virtual machine, touching new memory can stall a thread for seconds.
                "-XX:SoftMaxHeapSize=" + heapMegabytes + "m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));
    if (cost * workload.peakSendsPerSecond() / parts < LIGHT_SENDS_A_PROCESS) {
      // On a small machine the optimising compiler would cost more CPU than it saves.
      command.add("-XX:TieredStopAtLevel=1");
    }
    if (System.getProperty("os.name").equals("Linux")) {
      // For compiled code. ZGC would warn that its heap gets none.
      command.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off:stderr"));
    }
    command.addAll(settings.generatorFlags());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), GeneratorMain.class.getName()));
    // A write to a page mapped from a disk can wait for that disk, which the servers keep busy.
    Path lines =
        Files.createTempFile(
            Files.isWritable(SHARED_MEMORY) ? SHARED_MEMORY : directory, "tidewater-", "");
    lines.toFile().deleteOnExit();
    for (int index = 0; index < count; index++) {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      processes.add(process);
      recordFiles.add(directory.resolve("records-" + index));
      Part part = new Part(settings.machine(), settings.machines(), index, count);
      tell(
          process,
          JsonMapper.shared()
              .writeValueAsString(
                  new GeneratorMain.Assignment(
                      trial,
                      endpoint,
                      part,
                      threads,
                      lines.toString(),
                      recordFiles.getLast().toString())));
    }
    for (Process process : processes) {
      hear(process, GeneratorMain.READY);
    }
    Files.delete(lines);
  }

  List<ProcessHandle> handles() {
    return processes.stream().map(Process::toHandle).toList();
  }

  void start(long startMillis) throws IOException {
    tellAll(Long.toString(startMillis));
  }

  Progress progress() throws IOException {
    tellAll(GeneratorMain.PROGRESS);
    Progress sum = Progress.none(groups);
    for (Process process : processes) {
      sum = sum.plus(JsonMapper.shared().readValue(hear(process, "{"), Progress.class));
    }
    return sum;
  }

  Records stop() throws IOException {
    tellAll(GeneratorMain.STOP);
    Records records = new Records();
    for (int index = 0; index < processes.size(); index++) {
      hear(processes.get(index), GeneratorMain.READY);
      try (var in = new DataInputStream(Files.newInputStream(recordFiles.get(index)))) {
        records.appendFrom(in);
      }
      // A profiler writes its file on exit.
      processes.get(index).onExit().join();
    }
    return records;
  }

  private void tellAll(String line) throws IOException {
    for (Process process : processes) {
      tell(process, line);
    }
  }

  private static void tell(Process process, String line) throws IOException {
    try {
      process.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
    } catch (IOException e) {
      throw new IOException(ended(process), e);
    }
  }

  /** Skips whatever a profiler or an agent prints. */
  private static String hear(Process process, String prefix) throws IOException {
    for (String line; (line = process.inputReader(StandardCharsets.UTF_8).readLine()) != null; ) {
      if (line.startsWith(prefix)) {
        return line;
      }
    }
    throw new IOException(ended(process));
  }

  private static String ended(Process process) {
    return "generator process " + process.pid() + " ended early";
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
