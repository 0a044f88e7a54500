package io.tidewater.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.platform.Linux;
import io.tidewater.protocol.Clock;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The machine's clocks. Monotonic time starts near zero, as it does in the simulator. On Linux it
 * is the hardware's own, as a time daemon that slews the wall clock moves {@link System#nanoTime}
 * too.
 */
public final class SystemClock implements Clock {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      Linux.linkBrief("clock_gettime", JAVA_INT, JAVA_INT, ADDRESS);
  private static final ThreadLocal<Timespec> TIMESPEC = ThreadLocal.withInitial(Timespec::new);
  private static final boolean HAS_RAW_CLOCK = Linux.IS_HERE && nanosOf(CLOCK_MONOTONIC_RAW) >= 0;
  private static final @Nullable String BOOT = HAS_RAW_CLOCK ? readBoot() : null;

  /** A job takes a dozen readings, and a new segment for each cost more than the reading. */
  private static final class Timespec {
    final long[] fields = new long[2];
    final MemorySegment segment = MemorySegment.ofArray(fields);
  }

  private final long originNanos = steadyNanos();

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long monotonicNanos() {
    return steadyNanos() - originNanos;
  }

  /** The two clocks differ only by sleeps. In this order, a stall cannot pass for one. */
  @Override
  public long sleptMillis() {
    return HAS_RAW_CLOCK ? (nanosOf(CLOCK_BOOTTIME) - nanosOf(CLOCK_MONOTONIC)) / 1_000_000 : 0;
  }

  @Override
  public @Nullable Uptime uptime() {
    return BOOT == null ? null : new Uptime(BOOT, nanosOf(CLOCK_BOOTTIME) / 1_000_000);
  }

  /** Null in a sandbox that hides the file. */
  private static @Nullable String readBoot() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return null;
    }
  }

  /** Its lambda captures nothing. Making one for each reading was a third of a cold node's cost. */
  private static long steadyNanos() {
    return HAS_RAW_CLOCK ? Linux.call(() -> read(CLOCK_MONOTONIC_RAW)) : System.nanoTime();
  }

  /** Negative if the kernel has no such clock. */
  private static long nanosOf(int clock) {
    return Linux.call(() -> read(clock));
  }

  private static long read(int clock) throws Throwable {
    Timespec time = TIMESPEC.get();
    int status = (int) CLOCK_GETTIME.invokeExact(clock, time.segment);
    return status == 0 ? time.fields[0] * 1_000_000_000 + time.fields[1] : -1;
  }
}
