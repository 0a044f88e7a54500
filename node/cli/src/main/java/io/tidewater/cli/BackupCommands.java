package io.tidewater.cli;

import io.tidewater.client.Admin;
import io.tidewater.client.Backups;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code backup} and {@code restore}. */
final class BackupCommands {
  private BackupCommands() {}

  @Command(
      name = "backup",
      header = "Copy a running cluster's jobs, dead letters and policies to a file.",
      description = "It holds the cluster's jobs as they were at one moment, just after it began.")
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
      JsonObject counts =
          json ->
              json.writeNumberProperty("backed_up", summary.jobs())
                  .writeNumberProperty("damaged", summary.damaged());
      output.print(counts, String.format(Locale.ROOT, "%,d jobs backed up", summary.jobs()));
      summary.flaws().forEach(output::note);
      return summary.flaws().isEmpty();
    }
  }

  @Command(
      name = "restore",
      header = "Load a backup into an empty cluster, or merge it into any.",
      description =
          "The cluster is closed until the restore ends. If that is cut short, run it again.")
  static final class Restore extends ClientCommand {
    @Parameters(paramLabel = "FILE", arity = "0..1", description = "What `tidewater backup` wrote.")
    private @Nullable Path file;

    @Option(
        names = "--merge",
        description =
            "Add its jobs as salvaged dead letters, and change nothing else. The cluster stays open.")
    private boolean merge;

    @Option(
        names = "--abandon",
        description = "Give up an unfinished restore: open the cluster with the jobs that it has.")
    private boolean abandon;

    private final AtomicLong count = new AtomicLong();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (abandon ? file != null || merge : file == null) {
        throw UserError.misuse("give either a FILE, or --abandon alone");
      }
      return super.call();
    }

    @Override
    boolean run(Tidewater client) throws IOException {
      if (file == null) {
        abandon(client.admin());
      } else if (merge) {
        merge(client.admin(), file);
      } else {
        restore(client.admin(), file);
      }
      return true;
    }

    private void abandon(Admin admin) {
      boolean wasClosed = admin.backups().abandonRestore();
      output.print(
          json -> json.writeBooleanProperty("abandoned", wasClosed),
          wasClosed
              ? "The cluster is open. It may lack some of the backup's jobs and settings."
              : "No restore was unfinished.");
    }

    private void restore(Admin admin, Path backup) throws IOException {
      long jobs = load(admin.backups(), backup, "restored");
      output.print(
          json -> json.writeNumberProperty("restored", jobs),
          String.format(Locale.ROOT, "%,d jobs restored", jobs));
    }

    private void merge(Admin admin, Path backup) throws IOException {
      Backups backups =
          admin
              .backups()
              .onDifference(
                  name -> output.note("not taken from the backup: " + Text.printable(name)));
      long jobs = load(backups, backup, "merged");
      long waiting = admin.stats(false).salvagedCount();
      String command = "tidewater dead redrive --salvaged --all" + cluster().asArguments();
      String text =
          String.format(
              Locale.ROOT, "%,d jobs merged; %,d wait as salvaged dead letters", jobs, waiting);
      output.print(
          json ->
              json.writeNumberProperty("restored", jobs)
                  .writeNumberProperty("salvaged", waiting)
                  .writeStringProperty("run_with", command),
          waiting == 0
              ? text
              : text
                  + ".\nSome may have finished since the backup. To run them all:\n\n    "
                  + command);
    }

    private long load(Backups backups, Path backup, String verb) throws IOException {
      try (var _ = new Progress(verb, count::get)) {
        return backups.restore(backup, merge, count::set);
      } catch (IOException | TidewaterException e) {
        if (count.get() > 0) {
          output.note(
              merge
                  ? "The merge was cut short, and its letters so far stay. Run it again."
                  : "The restore was cut short. Run it again, or give it up with --abandon.");
        }
        throw e;
      }
    }
  }
}
