package io.tidewater.cli;

import io.tidewater.client.Mirror;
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
      MirrorCommands.Abandon.class,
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
          case PROMOTING ->
              "This standby of "
                  + primary
                  + " is being promoted"
                  + (status.isPrimaryClosed() ? ", and has closed it." : ".");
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
    if (status.asOfMillis() == null) {
      return "Promoted without the primary.";
    }
    String advice =
        status.isPrimaryClosed()
            ? "The old primary is closed. Merge a backup of it to get its last jobs."
            : "If the old primary returns, close it at once:\n\n"
                + "    tidewater mirror close --yes --servers "
                + ClusterOptions.quoted(primary);
    return """
    Promoted without the primary. It has all that was confirmed until %s, which is %s before.
    Later work is lost, or runs again. %s\
    """
        .formatted(asOf(status), lagOf(status), advice);
  }

  private static Instant asOf(MirrorStatus status) {
    return Instant.ofEpochMilli(Objects.requireNonNullElse(status.asOfMillis(), 0L));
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
          "It catches up, closes the primary and fetches the rest, and so loses nothing. If it"
              + " cannot, it leaves the primary open, and says why.")
  static final class Promote extends ClientCommand {
    @Option(names = "--yes", description = "Confirm it, as it cannot be undone.")
    private boolean confirmed;

    @Option(
        names = "--force",
        description = "After a few seconds, go on without the primary, and lose the lag.")
    private boolean forces;

    @Option(names = "--no-force", description = "Wait for the primary, however long that takes.")
    private boolean waits;

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      if (forces && waits) {
        throw UserError.misuse("give --force or --no-force, not both");
      }
      if (!confirmed) {
        throw UserError.misuse("a promotion cannot be undone; add --yes to confirm it");
      }
      Mirror mirror = client.admin().mirror();
      try {
        MirrorStatus status =
            forces || waits ? mirror.promote(forces, timeout()) : mirror.promote(timeout());
        output.print(StatsForms.of(status), describe(status));
        return true;
      } catch (TidewaterException.Unknown e) {
        output.note(
            "The promotion may go on by itself. Run this again to see it end, or `tidewater mirror"
                + " abandon` to give it up.");
        throw e;
      } catch (TidewaterException.NotDone e) {
        if (!e.code().equals(Mirror.CANNOT_PROMOTE)) {
          throw e;
        }
        output.note(adviceOn(mirror.status().orElseThrow()));
        throw e;
      }
    }

    private static String adviceOn(MirrorStatus status) {
      return """
      To wait until nothing is lost, add --no-force. To go on without the primary, run this at the standby:

          tidewater mirror promote --yes --force

      That loses what was confirmed after %s, which is the last %s.\
      """
          .formatted(asOf(status), lagOf(status));
    }
  }

  @Command(
      name = "abandon",
      header = "Give up a promotion that has not ended.",
      description = "The standby opens the primary again, and follows it. Nothing is lost.")
  static final class Abandon extends ClientCommand {
    @Override
    boolean run(Tidewater client) throws InterruptedException {
      MirrorStatus status = client.admin().mirror().abandon(timeout());
      output.print(StatsForms.of(status), describe(status));
      return true;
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
