package io.tidewater.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How long one thread has run, and how long it has waited for a core, by Linux's scheduler. Any
 * thread may read it, in some microseconds. Without those statistics both times stay 0.
 */
public final class ThreadTimes {
  public record Reading(long ranNanos, long waitedNanos) {
    public static final Reading NONE = new Reading(0, 0);

    /** The time for which the thread was not asleep. */
    public long busyNanos() {
      return ranNanos + waitedNanos;
    }
  }

  private final Path file;

  private ThreadTimes(Path file) {
    this.file = file;
  }

  public static ThreadTimes ofThisThread() {
    Path own = Path.of("/proc/thread-self/schedstat");
    try {
      return new ThreadTimes(own.toRealPath());
    } catch (IOException _) {
      return new ThreadTimes(own);
    }
  }

  public Reading read() {
    try {
      String[] fields = Files.readString(file).split(" ", -1);
      return new Reading(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      return Reading.NONE;
    }
  }
}
