package io.tidewater.cli;

import static io.tidewater.platform.Linux.call;
import static io.tidewater.platform.Linux.link;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Finds out, without writing to it, whether this process's standard output still works. */
final class StandardOutput {
  private static final MethodHandle POLL = link("poll", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final int DESCRIPTOR = 1;
  private static final int REVENTS_OFFSET = 6;
  private static final int POLLERR = 8;
  private static final int POLLHUP = 16;

  private StandardOutput() {}

  static boolean hasLostItsReader() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocateFrom(JAVA_INT, DESCRIPTOR, 0);
      return call(() -> (int) POLL.invokeExact(pollfd, 1L, 0)) > 0
          && (pollfd.get(JAVA_SHORT, REVENTS_OFFSET) & (POLLERR | POLLHUP)) != 0;
    }
  }
}
