package io.tidewater.cli;

import static io.tidewater.platform.Linux.call;
import static io.tidewater.platform.Linux.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a command a POSIX session of its own, where the system has {@code setsid}. No signal to the
 * worker's process group reaches it then, and all that it starts can be found.
 */
final class Sessions {
  private static final MethodHandle KILL = link("kill", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GETSID = link("getsid", JAVA_INT, JAVA_INT);
  private static final int SIGKILL = 9;

  /** It outlasts a signal to every process, and keeps quiet about one that ends the command. */
  private static final String WAITER =
      "trap : HUP INT TERM; { (exec -- \"$@\" 2>&3 3>&-); } 3>&2 2>/dev/null; exit";

  private static final String WAITER_NAME = "tidewater-command";

  private static final Optional<Path> SETSID =
      Stream.of(
              ("/usr/bin:/bin:" + Objects.requireNonNullElse(System.getenv("PATH"), ""))
                  .split(":", -1))
          .map(folder -> Path.of(folder, "setsid"))
          .filter(path -> path.isAbsolute() && Files.isExecutable(path))
          .findFirst();

  private Sessions() {}

  /** The command as it is to be started. Its process is the session's leader. */
  static List<String> leading(List<String> command) {
    return SETSID.isEmpty()
        ? command
        : Stream.concat(Stream.of(SETSID.get().toString(), "--"), command.stream()).toList();
  }

  /**
   * Likewise, but a shell leads and waits for it. A leader cannot start a group of its own, and
   * {@code setsid} would fork there and exit 0 at once.
   */
  static List<String> inOwn(List<String> command) {
    return SETSID.isEmpty()
        ? command
        : leading(
            Stream.concat(Stream.of("bash", "-p", "-c", WAITER, WAITER_NAME), command.stream())
                .toList());
  }

  /** That shell's reason, if these errors say that it could not run the program. */
  static Optional<String> refusalIn(String errors) {
    return errors
        .lines()
        .filter(line -> line.startsWith(WAITER_NAME + ": "))
        .findFirst()
        .map(line -> line.replaceFirst("^([^:]*: ){2}(exec: )?", ""));
  }

  /** Kills the leader, its descendants, and whatever else is in its session. */
  static void kill(Process leader) {
    int id = (int) leader.pid();
    if (!leader.isAlive() && ProcessHandle.of(id).isPresent()) {
      // The ID is a stranger's by now, so the session has ended.
      return;
    }
    List<ProcessHandle> descendants = leader.descendants().toList();
    leader.toHandle().destroyForcibly();
    // Only this takes a whole group at once, with any child that is being forked.
    call(() -> (int) KILL.invokeExact(-id, SIGKILL));
    descendants.forEach(ProcessHandle::destroyForcibly);
    ProcessHandle.allProcesses()
        .filter(each -> call(() -> (int) GETSID.invokeExact((int) each.pid())) == id)
        .forEach(ProcessHandle::destroyForcibly);
  }
}
