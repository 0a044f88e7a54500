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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives a command a POSIX session of its own, where the system has {@code setsid}. No signal to the
 * worker's process group reaches it then, and all that it starts can be found.
 */
final class Sessions {
  private static final MethodHandle KILL = link("kill", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle GETSID = link("getsid", JAVA_INT, JAVA_INT);
  private static final int SIGKILL = 9;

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
    // A second setsid would fork, and exit 0 at once.
    return SETSID.isEmpty() || ("/" + command.getFirst()).endsWith("/setsid")
        ? command
        : Stream.concat(Stream.of(SETSID.get().toString(), "--"), command.stream()).toList();
  }

  /** Whether these errors are just the line in which setsid says that it cannot run the program. */
  static boolean isRefusalOf(String program, String errors) {
    return errors.matches("setsid:(.*[ '\"]| )" + Pattern.quote(program) + "[ '\":].*");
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
