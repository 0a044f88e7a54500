package io.tidewater.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An idle process beside a worker's commands, which shares their fate. If it has died, a signal to
 * every process, as from systemd, may have cut them short too. If the worker is killed, it kills
 * them, since their jobs will run elsewhere.
 */
final class Sentinel {
  /** It takes what {@link Sessions#kill} does. Each is stopped first, so that no child escapes. */
  private static final String SCRIPT =
      """
      trap '' PIPE
      while read -r line; do leaders=$line; echo; done
      more=$leaders
      while [ "$more" ]; do
        more=
        for file in /proc/[0-9]*/stat; do
          stat=
          while read -r line; do stat=$stat$line; done <"$file"
          set -- ${stat##*) }
          id=${stat%% *} parent=${2:-none} session=${4:-none}
          case " $found " in *" $id "*) continue ;; esac
          case " $leaders $found " in *" $parent "* | *" $session "*)
            kill -s STOP "$id" && more=yes
            found="$found $id"
          esac
        done
      done
      kill -s KILL $found
      for id in $leaders; do kill -s KILL -- "-$id" "$id"; done
      """;

  private final Process process;
  private final Set<String> leaders = new HashSet<>();

  Sentinel() throws IOException {
    var builder = new ProcessBuilder(Sessions.leading(List.of("/bin/sh", "-c", SCRIPT)));
    builder.environment().clear();
    process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    if (!answers()) {
      throw new IOException("cannot run /bin/sh");
    }
  }

  synchronized void watch(Process leader) {
    leaders.add(Long.toString(leader.pid()));
    answers();
  }

  /** Returns whether the sentinel has outlived the command. */
  synchronized boolean forget(Process leader) {
    leaders.remove(Long.toString(leader.pid()));
    return answers();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** One that has been signalled may still seem alive, but never answers. */
  private boolean answers() {
    try {
      String line = String.join(" ", leaders) + "\n";
      process.getOutputStream().write(line.getBytes(StandardCharsets.US_ASCII));
      process.getOutputStream().flush();
      return process.getInputStream().read() >= 0;
    } catch (IOException e) {
      return false;
    }
  }
}
