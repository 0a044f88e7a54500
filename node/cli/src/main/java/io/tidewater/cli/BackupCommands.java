package io.tidewater.cli;

import io.tidewater.client.Backups;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code backup} and {@code restore}. */
final class BackupCommands {
  private BackupCommands() {}

  @Command(
      name = "backup",
      header = "Copy a running cluster's jobs, dead letters and policies to a file.",
      description =
          "It holds every job that was saved before it began, and had not finished when it ended.")
  static final class Backup extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "It must not exist yet.")
    private Path file = Path.of("");

    @Override
    boolean run(Tidewater client) throws IOException {
      AtomicLong count = new AtomicLong();
      Backups.Summary summary;
      try (var _ = new Progress("backed up", count::get)) {
        summary = client.admin().backups().write(file, count::set);
      }
      output.print(
          json ->
              json.writeNumberProperty("backed_up", summary.jobs())
                  .writeNumberProperty("damaged", summary.damaged()),
          String.format(Locale.ROOT, "%,d jobs backed up", summary.jobs()));
      if (summary.damaged() > 0) {
        output.note(summary.damaged() + " jobs were left out, as their only copy is damaged");
      }
      return summary.damaged() == 0;
    }
  }

  @Command(
      name = "restore",
      header = "Load a backup into a new cluster.",
      description = "It refuses the cluster that the backup was taken from.")
  static final class Restore extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "What `tidewater backup` wrote.")
    private Path file = Path.of("");

    @Option(
        names = "--merge",
        description = "Allow a cluster that has jobs, as after a restore that was cut short.")
    private boolean merge;

    @Override
    boolean run(Tidewater client) throws IOException {
      AtomicLong count = new AtomicLong();
      try (var _ = new Progress("restored", count::get)) {
        client
            .admin()
            .backups()
            .onDifference(name -> output.note("the cluster keeps its own " + name))
            .restore(file, merge, count::set);
      }
      output.print(
          json -> json.writeNumberProperty("restored", count.get()),
          String.format(Locale.ROOT, "%,d jobs restored", count.get()));
      return true;
    }
  }
}
