package io.tidewater.bench.run;

import io.tidewater.bench.check.Machine;
import io.tidewater.bench.load.RunClock;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches this machine's cores, disk and generators during a run, mostly through Linux's /proc. */
final class MachineMeter {
  private static final int SYNCED_BYTES = 4_096;
  private static final int SECTOR_BYTES = 512;

  // Fields of the first line of /proc/stat.
  private static final int IDLE = 4;
  private static final int IO_WAIT = 5;
  private static final int STEAL = 8;

  // Fields of a line of /proc/diskstats.
  private static final int SECTORS_READ = 5;
  private static final int SECTORS_WRITTEN = 9;

  private final RunClock clock;
  private final List<ProcessHandle> generators;
  private final @Nullable Path directory;
  private final List<Machine.Second> seconds = new ArrayList<>();
  private final List<Integer> syncMicros = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Counts since boot. A list or map is empty where they could not be read. */
  private record Reading(
      double seconds,
      List<String> cpu,
      List<String> device,
      Map<File, Long> runnableNanosByThread,
      long generatorMicros) {}

  /** {@code directory} is beside the servers' data, or null if they run elsewhere. */
  MachineMeter(RunClock clock, List<ProcessHandle> generators, @Nullable Path directory) {
    this.clock = clock;
    this.generators = generators;
    this.directory = directory;
  }

  void start() {
    threads.add(Thread.ofPlatform().daemon().start(this::sampleEachSecond));
    if (directory != null) {
      File file = directory.resolve("synced").toFile();
      threads.add(Thread.ofPlatform().daemon().start(() -> timeSyncedWrites(file)));
    }
  }

  Machine stop() throws InterruptedException {
    for (Thread thread : threads) {
      thread.interrupt();
      thread.join();
    }
    return new Machine(seconds, syncMicros);
  }

  private void timeSyncedWrites(File file) {
    byte[] block = new byte[SYNCED_BYTES];
    try (var synced = new RandomAccessFile(file, "rwd")) {
      while (!Thread.currentThread().isInterrupted()) {
        clock.sleepUntil(nextSyncSeconds());
        double began = clock.seconds();
        synced.seek(0);
        synced.write(block);
        double ended = clock.seconds();
        // Writes that fell due meanwhile waited too. Left out, a long stall would count only once.
        do {
          syncMicros.add((int) (1e6 * (ended - Math.max(began, nextSyncSeconds()))));
        } while (nextSyncSeconds() < ended);
      }
    } catch (InterruptedException | IOException _) {
      // The run is over, or the disk is full. Later phases have no figure.
    }
  }

  private double nextSyncSeconds() {
    return syncMicros.size() * Machine.SYNC_PERIOD_SECONDS;
  }

  private void sampleEachSecond() {
    try {
      for (Reading before = read(); ; ) {
        clock.sleepUntil(Math.floor(clock.seconds()) + 1);
        Reading now = read();
        seconds.add(between(before, now));
        before = now;
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private static Machine.Second between(Reading before, Reading now) {
    double elapsedNanos = 1e9 * (now.seconds - before.seconds);
    Double busiest =
        now.runnableNanosByThread.entrySet().stream()
            .map(thread ->
                thread.getValue()
                    - before.runnableNanosByThread.getOrDefault(thread.getKey(), thread.getValue()))
            .max(Long::compare)
            .map(nanos -> Math.min(1, nanos / elapsedNanos))
            .orElse(null);
    double all = 0;
    boolean seesCpu = !before.cpu.isEmpty() && !now.cpu.isEmpty();
    for (int field = 1; seesCpu && field <= STEAL; field++) {
      all += rise(before.cpu, now.cpu, field);
    }
    boolean seesDevice = !before.device.isEmpty() && !now.device.isEmpty();
    return new Machine.Second(
        before.seconds,
        now.seconds,
        all == 0
            ? null
            : 1 - (rise(before.cpu, now.cpu, IDLE) + rise(before.cpu, now.cpu, IO_WAIT)) / all,
        all == 0 ? null : rise(before.cpu, now.cpu, STEAL) / all,
        busiest,
        now.generatorMicros - before.generatorMicros,
        seesDevice ? SECTOR_BYTES * rise(before.device, now.device, SECTORS_WRITTEN) : null,
        seesDevice ? SECTOR_BYTES * rise(before.device, now.device, SECTORS_READ) : null);
  }

  private static long rise(List<String> before, List<String> now, int field) {
    return Long.parseLong(now.get(field)) - Long.parseLong(before.get(field));
  }

  private Reading read() {
    return new Reading(
        clock.seconds(),
        rowsOf(Path.of("/proc/stat")).findFirst().orElse(List.of()),
        deviceRow(),
        runnableNanosByThread(),
        generators.stream()
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(Duration::toMillis)
                .sum()
            * 1_000);
  }

  private List<String> deviceRow() {
    if (directory == null) {
      return List.of();
    }
    try {
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      List<String> majorAndMinor =
          List.of(
              Long.toString((device >> 8) & 0xfff),
              Long.toString((device & 0xff) | ((device >> 12) & 0xfff00)));
      return rowsOf(Path.of("/proc/diskstats"))
          .filter(row -> row.subList(0, 2).equals(majorAndMinor))
          .findFirst()
          .orElse(List.of());
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Of the threads that carry jobs. A compiler or a collector may well be busy all the time. */
  private Map<File, Long> runnableNanosByThread() {
    Map<File, Long> nanos = new HashMap<>();
    generators.stream()
        .flatMap(
            process -> Stream.ofNullable(new File("/proc/" + process.pid(), "task").listFiles()))
        .flatMap(Stream::of)
        .filter(thread ->
            rowsOf(thread.toPath().resolve("comm"))
                .anyMatch(name -> name.getFirst().matches("pacer|tidewater.*")))
        .forEach(thread ->
            rowsOf(thread.toPath().resolve("schedstat"))
                .forEach(times ->
                    nanos.put(
                        thread, Long.parseLong(times.get(0)) + Long.parseLong(times.get(1)))));
    return nanos;
  }

  private static Stream<List<String>> rowsOf(Path file) {
    try {
      return Files.readAllLines(file).stream().map(line -> List.of(line.strip().split(" +")));
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
