package io.tidewater.server;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.platform.Linux;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a node divides the memory of its process. Page cache comes on top.
 *
 * @param dispatchBytes the part of the heap that bounds the dispatch tier
 */
public record MemoryPlan(long totalBytes, long heapBytes, long dispatchBytes) {
  private static final long MIB = 1 << 20;
  private static final long TOTAL_BYTES_MIN = 384 * MIB;
  private static final long DISPATCH_BYTES_MIN = 4 * MIB;

  /** Classes, compiled code, thread stacks and the collector's own tables. */
  private static final long JVM_BYTES = 144 * MIB;

  /**
   * Zero leaves a size to its default.
   *
   * @param nodesOnMachine how many nodes share the default, which is half the machine's memory
   */
  public static MemoryPlan of(long totalBytes, long dispatchBytes, int nodesOnMachine) {
    // In a container this is the cgroup's limit.
    long limitBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return within(limitBytes, totalBytes, dispatchBytes, nodesOnMachine);
  }

  static MemoryPlan within(
      long limitBytes, long totalBytes, long dispatchBytes, int nodesOnMachine) {
    long needed = (3 * dispatchBytes + JVM_BYTES) * 4 / 3 + MIB;
    long usual = Math.clamp(limitBytes / 2 / nodesOnMachine, 480 * MIB, 4096 * MIB);
    long least = Math.max(needed, TOTAL_BYTES_MIN);
    long total = totalBytes > 0 ? totalBytes : Math.max(Math.min(usual, limitBytes), least);
    if (total > limitBytes) {
      throw new IllegalArgumentException(
          "the node needs %d MiB%s, but its machine or cgroup allows only %d MiB"
              .formatted(
                  Math.ceilDiv(total, MIB),
                  totalBytes > 0 ? " for --memory" : "",
                  limitBytes / MIB));
    }
    if (total < least) {
      throw new IllegalArgumentException(
          "--memory must be at least %d MiB%s, got %d MiB"
              .formatted(
                  Math.ceilDiv(least, MIB),
                  needed > TOTAL_BYTES_MIN ? " for that --dispatch-memory" : "",
                  total / MIB));
    }
    if (dispatchBytes > 0 && dispatchBytes < DISPATCH_BYTES_MIN) {
      throw new IllegalArgumentException(
          "--dispatch-memory must be at least 4 MiB, got " + dispatchBytes + " bytes");
    }
    long heap = total * 3 / 4 - JVM_BYTES;
    return new MemoryPlan(
        total, heap, dispatchBytes > 0 ? dispatchBytes : Math.min(heap / 8, 256 * MIB));
  }

  /** This plan for a JVM whose heap somebody else has sized. */
  MemoryPlan withinHeap(long heapBytesMax) {
    return new MemoryPlan(totalBytes, Math.min(heapBytes, heapBytesMax), dispatchBytes);
  }

  long indexBytes() {
    return totalBytes / 16;
  }

  /** Socket buffers, which are outside the heap. */
  long socketBytes() {
    return totalBytes * 3 / 16;
  }

  long logBytes() {
    return heapBytes / 4;
  }

  /** More would only lengthen the wait in a queue that the disk sets the pace of. */
  long unansweredEnqueueBytes() {
    return Math.min(heapBytes / 16, 64 * MIB);
  }

  /** The options for a JVM that is to run a node within this plan, on so many cores. */
  public List<String> jvmFlags(int cores) {
    return Stream.of(
            collectorFlags(cores), compilerFlags(cores), nativeFlags(cores), commonFlags(cores))
        .flatMap(List::stream)
        .toList();
  }

  /** G1 stops to copy buffered payloads. ZGC does not, but needs cores and heap to spare. */
  private List<String> collectorFlags(int cores) {
    if (cores >= 4 && heapBytes >= 1024 * MIB) {
      long usualMib = Math.max(1024, heapBytes * 2 / 3 / MIB);
      return List.of(
          "-XX:+UseZGC",
          // It uses only as many as it needs. With one, busy cores let the heap fill and all stall.
          "-XX:ConcGCThreads=" + Math.max(4, Math.ceilDiv(cores, 4)),
          "-Xms128m",
          "-XX:SoftMaxHeapSize=" + usualMib + "m",
          "-D" + HeapGrowth.PROPERTY + "=" + usualMib * MIB,
          "-XX:-ZUncommit");
    }
    return List.of(
        "-XX:+UseG1GC",
        "-Xms" + Math.min(heapBytes, 512 * MIB) / MIB + "m",
        "-XX:MaxGCPauseMillis=10",
        // Payloads of 1 MiB must not each take a region of their own.
        "-XX:G1HeapRegionSize=4m");
  }

  /** A small node compiles on cores that its jobs need. See journal/cold-start.md. */
  private static List<String> compilerFlags(int cores) {
    return cores >= 4
        ? List.of()
        : List.of(
            // Smaller units halve the compiler's work, and cost a warm node 4 to 7% of its CPU.
            "-XX:InlineSmallCode=500",
            "-XX:FreqInlineSize=100",
            "-XX:MaxInlineLevel=9",
            "-XX:LoopUnrollLimit=0",
            // Or it leaves out branches not yet taken, and starts again when an overload takes
            // them.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0");
  }

  /** Keeps the JVM's own memory within its allowance, however many cores the machine has. */
  private List<String> nativeFlags(int cores) {
    List<String> flags = new ArrayList<>();
    if (Linux.IS_HERE) {
      // The C library keeps what RocksDB and the compiler have freed, and that counts as in use.
      // A larger node can wait longer: a millisecond for each MiB.
      flags.add("-XX:TrimNativeHeapInterval=" + Math.max(1000, totalBytes / MIB));
      // For compiled code and G1's heap. ZGC would warn that its own gets none: see HeapGrowth.
      flags.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
    }
    if (cores > 4 && totalBytes <= 1024 * MIB) {
      flags.addAll(List.of("-XX:CICompilerCount=3", "-XX:ParallelGCThreads=4"));
    }
    return flags;
  }

  private List<String> commonFlags(int cores) {
    return List.of(
        "-Xmx" + heapBytes / MIB + "m",
        "-XX:MaxDirectMemorySize=" + socketBytes() / MIB + "m",
        "-XX:ActiveProcessorCount=" + cores,
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",

        // The statistics file is mapped from a disk, and a pause can wait for its write-back.
        "-XX:+PerfDisableSharedMem",
        "-Dio.netty.leakDetection.level=disabled",
        "-Dio.netty.buffer.checkAccessible=false",
        "--enable-native-access=ALL-UNNAMED",
        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
  }
}
