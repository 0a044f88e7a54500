package io.tidewater.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.platform.Linux;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemClockTest {
  private static final String COMPILER = "/usr/bin/cc";

  /** Stands in for a time daemon, and spares the wall clock so that there is a measure. */
  private static final String SLEW =
      """
      #include <sys/syscall.h>
      #include <time.h>
      #include <unistd.h>
      int clock_gettime(clockid_t id, struct timespec *t) {
        int result = syscall(SYS_clock_gettime, id, t);
        static long first;
        if (id == CLOCK_MONOTONIC) {
          long nanos = t->tv_sec * 1000000000 + t->tv_nsec;
          first = first ? first : nanos;
          nanos += nanos - first;
          *t = (struct timespec){nanos / 1000000000, nanos % 1000000000};
        }
        return result;
      }
      """;

  @Test
  void aSlewDoesNotMoveMonotonicTime(@TempDir Path directory) throws Exception {
    assumeTrue(Linux.IS_HERE && Files.isExecutable(Path.of(COMPILER)));
    String source = Files.writeString(directory.resolve("slew.c"), SLEW).toString();
    String library = directory.resolve("slew.so").toString();
    var compile = new ProcessBuilder(COMPILER, "-shared", "-fPIC", source, "-o", library);
    assertThat(compile.start().waitFor()).isZero();
    var run =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            SystemClockTest.class.getName());
    run.environment().put("LD_PRELOAD", library);

    try (var output = run.start().inputReader()) {
      assertThat(Long.parseLong(output.lines().toList().getLast())).isLessThan(100);
    }
  }

  /** Prints what monotonic time has gained. A stall can only make that less. */
  static void main() {
    SystemClock clock = new SystemClock();
    long wallMillis = clock.wallMillis();
    long monotonicMillis = clock.monotonicMillis();
    while (clock.wallMillis() < wallMillis + 300) {
      Thread.onSpinWait();
    }
    long tookMillis = clock.monotonicMillis() - monotonicMillis;
    System.out.println(tookMillis - (clock.wallMillis() - wallMillis));
  }
}
