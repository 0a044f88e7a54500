package io.tidewater.bench.load;

import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.workload.Schedule;
import io.tidewater.bench.workload.Workload;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first-come lines that handlers wait in. A line is one number, the time at which it is next
 * free, kept in memory that all generator processes of a machine can map.
 */
public final class Downstreams {
  private static final long STRIDE_BYTES = 128;
  private static final VarHandle FREE_AT = ValueLayout.JAVA_LONG.varHandle();

  private final List<Schedule> capacities = new ArrayList<>();
  private final List<@Nullable Collapsing> collapsing = new ArrayList<>();
  private final MemorySegment lines;

  private Downstreams(Workload workload, Part part, MemorySegment lines) {
    this.lines = lines;
    for (int line = 0; line < workload.downstreams().size(); line++) {
      Workload.Downstream whole = workload.downstreams().get(line);
      double share = machineShare(workload, part, line);
      capacities.add(whole.capacity().multipliedBy(share));
      Workload.Collapse collapse = whole.collapse();
      collapsing.add(
          collapse == null
              ? null
              : new Collapsing(
                  capacities.getLast(),
                  collapse.knee().multipliedBy(share),
                  collapse.timeoutSeconds(),
                  lines.asSlice(line * STRIDE_BYTES, STRIDE_BYTES)));
    }
  }

  public static Downstreams unshared(Workload workload) {
    return new Downstreams(workload, Part.WHOLE, Arena.ofAuto().allocate(bytes(workload), 8));
  }

  public static Downstreams sharedThrough(Path file, Workload workload, Part part)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return new Downstreams(
          workload,
          part,
          channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes(workload), Arena.ofAuto()));
    }
  }

  private static long bytes(Workload workload) {
    return STRIDE_BYTES * (workload.downstreams().size() + 1);
  }

  /** Machines share no memory, so each gets capacity in proportion to its slots that can call. */
  private static double machineShare(Workload workload, Part part, int line) {
    double all = 0;
    double here = 0;
    for (Roster.Step step : Roster.of(workload)) {
      Workload.Pool pool = workload.pools().get(step.pool());
      if (step.move() == Roster.Move.JOIN
          && Arrays.stream(pool.groups())
              .flatMap(group -> Arrays.stream(workload.groups().get(group).calls()))
              .anyMatch(called -> called == line)) {
        all += pool.slots();
        here += part.isOnMachine(step.worker()) ? pool.slots() : 0;
      }
    }
    return here == 0 ? 1 : here / all;
  }

  /** Null for a downstream that is a line. */
  @Nullable Collapsing collapsing(int line) {
    return collapsing.get(line);
  }

  /** Joins a line, and returns the time at which the call is let through. */
  long call(int line, long nowNanos) {
    while (true) {
      long freeAt = (long) FREE_AT.getVolatile(lines, line * STRIDE_BYTES);
      long passAt = afterAnyHang(capacities.get(line), Math.max(nowNanos, freeAt));
      long gap = (long) Math.ceil(Math.min(1e14, 1e9 / capacities.get(line).at(passAt / 1e9)));
      if (FREE_AT.compareAndSet(lines, line * STRIDE_BYTES, freeAt, passAt + gap)) {
        return passAt;
      }
    }
  }

  private static long afterAnyHang(Schedule capacity, long nanos) {
    long at = nanos;
    for (int step = 0; capacity.at(at / 1e9) == 0; step++) {
      at = Math.max(at, (long) (capacity.times()[step] * 1e9) + 1);
    }
    return at;
  }
}
