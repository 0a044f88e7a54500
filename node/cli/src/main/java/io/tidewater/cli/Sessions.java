package io.tidewater.cli;

import static io.tidewater.platform.Linux.call;
import static io.tidewater.platform.Linux.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  /** It outlasts every signal that it can, and keeps quiet about one that ends the command. */
  private static final String WAITER =
      "trap : {1..64} 2>/dev/null; { (exec -- \"$@\" 2>&3 3>&-); } 3>&2 2>/dev/null; exit";

  private static final String WAITER_NAME = "tidewater-command";

  private static final Optional<Path> SETSID = find("setsid");

  /** A tool's errors begin with its path, and this tells them from those of a command's tools. */
  private static final String OWN_MARK = "/./";

  private static final String ENV = marked("env");
  private static final String NICE = marked("nice");

  /** What bash sets, changes or drops. The rest may be secret, and so stays out of arguments. */
  private static final Pattern SHELLS_VARIABLE =
      Pattern.compile(
          "_|BASH(OPTS|PID|_(?!FUNC_).*)?|SHELLOPTS|SHLVL|(OLD)?PWD|PS[0-4]|IFS|OPT(IND|ERR)|PPID"
              + "|S?RANDOM|(EPOCH)?SECONDS|EPOCHREALTIME|LINENO|HISTCMD|COMP_WORDBREAKS"
              + "|PIPESTATUS|DIRSTACK|FUNCNAME|GROUPS|POSIXLY_CORRECT");

  private Sessions() {}

  private static Optional<Path> find(String tool) {
    return Stream.of(
            ("/usr/bin:/bin:" + Objects.requireNonNullElse(System.getenv("PATH"), ""))
                .split(":", -1))
        .map(folder -> Path.of(folder, tool))
        .filter(path -> path.isAbsolute() && Files.isExecutable(path))
        .findFirst();
  }

  private static String marked(String tool) {
    return find(tool).map(path -> path.getParent() + OWN_MARK + tool).orElse(tool);
  }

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
    if (SETSID.isEmpty()) {
      return command;
    }
    List<String> words = new ArrayList<>(List.of("bash", "-p", "-c", WAITER, WAITER_NAME, ENV));
    words.addAll(List.of("-u", "_", "-u", "SHLVL", "-u", "PWD", "-u", "OLDPWD", "--"));
    System.getenv().entrySet().stream()
        .filter(variable -> SHELLS_VARIABLE.matcher(variable.getKey()).matches())
        .forEach(variable -> words.add(variable.getKey() + "=" + variable.getValue()));
    if (command.getFirst().contains("=")) {
      // env would take the program for a variable.
      words.addAll(List.of(NICE, "-n", "0", "--"));
    }
    words.addAll(command);
    return leading(words);
  }

  /** The reason, if these errors say that the program could not be run. */
  static Optional<String> refusalIn(String errors, String program) {
    return errors
        .lines()
        .filter(line ->
            Stream.of(WAITER_NAME, ENV, NICE).anyMatch(tool -> line.startsWith(tool + ": "))
                // Only GNU's tools give their paths.
                || (line.startsWith("env: ") && line.contains("'" + program + "'")))
        .findFirst()
        .map(line -> line.substring(line.indexOf(": ") + 2));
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
