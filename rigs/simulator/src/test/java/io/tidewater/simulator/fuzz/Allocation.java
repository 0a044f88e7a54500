package io.tidewater.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Bounds what a decoder may allocate by the size of its input. */
public final class Allocation {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final long FIXED_BYTES = 1 << 20;

  private static final long BYTES_PER_INPUT_BYTE = 1_000;

  private Allocation() {}

  public static void isBounded(byte[] input, Runnable decoding) {
    // The first run may load classes, so the second is measured.
    decoding.run();
    long before = THREADS.getCurrentThreadAllocatedBytes();
    decoding.run();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(FIXED_BYTES + BYTES_PER_INPUT_BYTE * input.length);
  }
}
