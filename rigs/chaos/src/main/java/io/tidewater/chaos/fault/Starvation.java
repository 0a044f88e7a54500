package io.tidewater.chaos.fault;

import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Records when a busy machine keeps a node from running, which to its peers is a pause. The kernel
 * is asked, not the node, so a node that is slow by its own doing gets no excuse.
 */
record Starvation(List<Node> nodes, Recorder history) implements Runnable {
  private static final long PERIOD_MILLIS = 500;
  private static final long WAIT_NANOS_MAX = 200_000_000;

  @Override
  public void run() {
    Map<Path, Long> waited = new HashMap<>();
    try {
      while (true) {
        long start = history.now();
        Thread.sleep(PERIOD_MILLIS);
        for (Node node : nodes) {
          if (node.pid().stream().anyMatch(pid -> longestNewWait(pid, waited) > WAIT_NANOS_MAX)) {
            history.add(new Fault(Fault.STALL, List.of(node.id), start, history.now()));
          }
        }
      }
    } catch (InterruptedException e) {
      // The cluster was closed.
    }
  }

  private static long longestNewWait(long pid, Map<Path, Long> waited) {
    long longest = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads.toList()) {
        if (Files.readString(thread.resolve("comm")).contains("Compiler")) {
          continue; // Nothing waits for the JIT.
        }
        long total =
            Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
        Long before = waited.put(thread, total);
        longest = Math.max(longest, before == null ? 0 : total - before);
      }
    } catch (IOException | UncheckedIOException e) {
      // The thread has ended, or this is not Linux.
    }
    return longest;
  }
}
