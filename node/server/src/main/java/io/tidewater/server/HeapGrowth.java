package io.tidewater.server;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the heap to its usual size beside a node that has just started. A heap that grows under
 * load stalls on its new pages, and the JVM's own {@code AlwaysPreTouch} takes a second for each GB
 * before any code runs.
 */
public final class HeapGrowth {
  static final String PROPERTY = "tidewater.heap.usual";

  /** Small enough for the collector's ordinary pages. */
  private static final int PIECE_BYTES = 128 << 10;

  private HeapGrowth() {}

  /** Does nothing unless the JVM's flags ask for it. */
  public static void start() {
    long usualBytes = Long.getLong(PROPERTY, 0);
    if (usualBytes > 0) {
      Thread.ofPlatform()
          .daemon()
          .name("heap-growth")
          .start(() -> {
            growTo(usualBytes);
            System.gc();
          });
    }
  }

  private static void growTo(long bytes) {
    Runtime jvm = Runtime.getRuntime();
    // The node allocates meanwhile, and must find room.
    long target = Math.min(bytes, jvm.maxMemory() * 2 / 3);
    List<byte[]> held = new ArrayList<>();
    try {
      while (jvm.totalMemory() < target) {
        held.add(new byte[PIECE_BYTES]);
      }
    } finally {
      Reference.reachabilityFence(held);
    }
  }
}
