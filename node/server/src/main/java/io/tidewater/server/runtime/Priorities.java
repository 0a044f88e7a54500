package io.tidewater.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.platform.Linux;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the threads whose work can wait. Linux shares cores equally, so on a small node a few of
 * them leave the state machines less than they need. See journal/taking-over.md.
 */
public final class Priorities {
  /** A larger node gained nothing, and would only yield to other programs. */
  private static final int CORES_MAX = 3;

  private static final int NICER_BY = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;
  private static final Logger LOG = LoggerFactory.getLogger(Priorities.class);

  private Priorities() {}

  /** The same work, for a thread that will do nothing else. */
  static Runnable lowered(Runnable work, int cores) {
    return () -> {
      if (matterOn(cores)) {
        lower(CALLING_THREAD);
      }
      work.run();
    };
  }

  /** The optimising compiler is busiest just when a node takes on work that is new to it. */
  public static void lowerCompiler() {
    if (!matterOn(Runtime.getRuntime().availableProcessors())) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompiler(thread)) {
          lower(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    } catch (IOException e) {
      LOG.info("The compiler keeps its priority: {}", e.toString());
    }
  }

  private static boolean matterOn(int cores) {
    return Linux.IS_HERE && cores <= CORES_MAX;
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException hasEnded) {
      return false;
    }
  }

  private static void lower(int thread) {
    MethodHandle get = Linux.link("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    MethodHandle set = Linux.link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    int process = (int) ProcessHandle.current().pid();
    int usual = (int) Linux.call(() -> (int) get.invokeExact(PRIO_PROCESS, process));
    Linux.call(() -> (int) set.invokeExact(PRIO_PROCESS, thread, usual + NICER_BY));
  }
}
