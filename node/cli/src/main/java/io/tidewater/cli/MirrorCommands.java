package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.json.StatsForms;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "mirror",
    header = "Keep a standby cluster seconds behind another, and promote it.",
    description = "All but `close` go to the standby.",
    subcommands = {
      MirrorCommands.Start.class,
      MirrorCommands.Status.class,
      MirrorCommands.Promote.class,
      MirrorCommands.Close.class
    })
final class MirrorCommands {
  static String describe(MirrorStatus status) {
    String primary = Text.printable(String.join(",", status.primary()));
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (status.state()) {
          case STARTING -> "This standby has yet to reach " + primary + ".";
          case COPYING -> "This standby of " + primary + " has no whole copy yet.";
          case FOLLOWING -> "This standby of " + primary + " is " + lagOf(status) + " behind.";
          case PROMOTING -> "This standby of " + primary + " is being promoted.";
          case PROMOTED -> outcomeOf(status, primary);
        });
    status.troubles().forEach(trouble -> lines.add("  " + Text.printable(trouble)));
    return String.join("\n", lines);
  }

  private static String lagOf(MirrorStatus status) {
    return Units.showMillis(Objects.requireNonNullElse(status.lagMillis(), 0L));
  }

  private static String outcomeOf(MirrorStatus status, String primary) {
    if (status.lostNothing()) {
      return "Promoted, and nothing was lost. The old primary is closed.";
    }
    return """
    Promoted without the primary. It has all that was confirmed until %s, which is %s before.
    Later work is lost, or runs again. If the old primary returns, close it at once:

        tidewater mirror close --yes --servers %s\
    """
        .formatted(
            Instant.ofEpochMilli(Objects.requireNonNullElse(status.asOfMillis(), 0L)),
            lagOf(status),
            ClusterOptions.quoted(primary));
  }

  @Command(
      name = "start",
      header = "Make an empty cluster the standby of another.",
      description = "It returns once the primary is reached, and the copying goes on by itself.")
  static final class Start extends ClientCommand {
    @Option(
        names = "--from",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Native ports of some of the primary's nodes.")
    private List<String> primary = new ArrayList<>();

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      MirrorStatus status = client.admin().mirror().start(primary, timeout());
      output.print(StatsForms.of(status), describe(status));
      return true;
    }
  }

  @Command(
      name = "status",
      header = "Show how far a standby is behind, or how its promotion went.",
      description = "Exit 0 if it has a whole copy and nothing is in its way, or is promoted.")
  static final class Status extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      MirrorStatus status =
          client
              .admin()
              .mirror()
              .status()
              .orElseThrow(() -> new UserError("this cluster is no standby"));
      output.print(StatsForms.of(status), describe(status));
      return isWell(status);
    }
  }

  static boolean isWell(MirrorStatus status) {
    return status.troubles().isEmpty()
        && (status.state() == State.FOLLOWING || status.state() == State.PROMOTED);
  }

  @Command(
      name = "promote",
      header = "Have a standby take its primary's place, for good.",
      description =
          "It closes the primary first, and loses nothing. If that does not answer for a few"
              + " seconds, it goes on without it, and says how much is lost.")
  static final class Promote extends ClientCommand {
    @Option(names = "--yes", description = "Confirm it, as it cannot be undone.")
    private boolean confirmed;

    @Option(names = "--no-force", description = "Wait for the primary, however long it is silent.")
    private boolean waits;

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      if (!confirmed) {
        throw UserError.misuse("a promotion cannot be undone; add --yes to confirm it");
      }
      try {
        MirrorStatus status = client.admin().mirror().promote(!waits, timeout());
        output.print(StatsForms.of(status), describe(status));
        return true;
      } catch (TidewaterException.Unknown e) {
        output.note("The promotion may go on by itself. Run this again to see it end.");
        throw e;
      }
    }
  }

  @Command(
      name = "close",
      header = "Close an old primary that has returned after a promotion.",
      description = "It then takes and starts no job, and can still be backed up.")
  static final class Close extends ClientCommand {
    @Option(names = "--yes", description = "Confirm that these servers are the old primary's.")
    private boolean confirmed;

    @Override
    boolean run(Tidewater client) {
      if (!confirmed) {
        throw UserError.misuse("this stops all jobs of the cluster; add --yes to confirm it");
      }
      client.admin().mirror().closeOldPrimary();
      output.print(json -> json.writeBooleanProperty("closed", true), "The cluster is closed.");
      return true;
    }
  }
}
