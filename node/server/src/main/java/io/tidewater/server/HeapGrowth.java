package io.tidewater.server;

import io.tidewater.platform.HugePages;
import io.tidewater.platform.Linux;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the heap to its usual size beside a node that has just started. A heap that grows under
 * load stalls on its new pages, and the JVM's own {@code AlwaysPreTouch} takes a second for each GB
 * before any code runs.
 */
public final class HeapGrowth {
  static final String PROPERTY = "tidewater.heap.usual";

  /** Small enough for the collector's ordinary pages. */
  private static final int PIECE_BYTES = 128 << 10;

  private static final int MOVE_BYTES = 32 << 20;
  private static final int CORES_WITH_ONE_TO_SPARE = 8;
  private static final int RESTS_PER_MOVE = 20;
  private static final Logger LOG = LoggerFactory.getLogger(HeapGrowth.class);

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
            if (Linux.IS_HERE) {
              moveToHugePages();
            }
          });
    }
  }

  /**
   * ZGC's heap is shared memory, which Linux gives small pages by default. Huge ones save the state
   * machines a tenth of their time: see journal/huge-pages.md.
   */
  private static void moveToHugePages() {
    try {
      for (MemorySegment heap : HugePages.mappingsOf("/memfd:java_heap")) {
        for (long at = 0; at < heap.byteSize(); at += MOVE_BYTES) {
          moveGivingWay(heap.asSlice(at, Math.min(MOVE_BYTES, heap.byteSize() - at)));
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.info("The heap stays on small pages: {}", e.toString());
    }
  }

  /** All of it takes some seconds of a core, which a small node that is still cold cannot spare. */
  private static void moveGivingWay(MemorySegment piece) throws InterruptedException {
    long startNanos = System.nanoTime();
    HugePages.move(piece);
    if (Runtime.getRuntime().availableProcessors() < CORES_WITH_ONE_TO_SPARE) {
      Thread.sleep(Duration.ofNanos(RESTS_PER_MOVE * (System.nanoTime() - startNanos)));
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
