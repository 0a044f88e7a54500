package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "batch",
    header = "Show a batch's progress, or give it its count.",
    description = "`enqueue --parts` starts one. `job list`, `dead` and `purge` take --batch.",
    subcommands = {BatchCommands.Show.class, BatchCommands.Close.class})
final class BatchCommands {
  private static final String GONE =
      "this batch's final job has finished, or was removed; `job show ID` says which, if its policy keeps finished jobs";

  static void addRows(Table table, Job job) {
    PartId id = PartId.parse(job.id());
    if (id != null) {
      table.add("part", id.part() + " of the batch " + id.batch());
    }
    if (job.batch() != null) {
      Progress parts = job.batch().progress();
      table.add("own batch", String.valueOf(job.handle()));
      table.add(
          "progress",
          "%d completed, %d dead and %d cancelled, of %s"
              .formatted(
                  parts.completed(),
                  parts.dead(),
                  parts.cancelled(),
                  parts.isOpen() ? "a count that is not yet given" : parts.parts()));
    }
  }

  @Command(
      name = "show",
      aliases = "get",
      header = "Show the batch's final job, while that is unfinished or dead.")
  static final class Show extends ClientCommand {
    @Parameters(paramLabel = "HANDLE")
    private String handle = "";

    @Override
    boolean run(Tidewater client) {
      JobView view = client.admin().lookUpBatch(handle).orElseThrow(() -> new UserError(GONE));
      output.print(JobForms.of(view), JobCommands.Show.describe(view));
      return true;
    }
  }

  @Command(name = "close", header = "Say how many parts a batch has that began with --parts open.")
  static final class Close extends ClientCommand {
    @Parameters(index = "0", paramLabel = "HANDLE")
    private String handle = "";

    @Parameters(index = "1", paramLabel = "PARTS")
    private int parts;

    @Override
    boolean run(Tidewater client) {
      if (!client.admin().closeBatch(handle, parts)) {
        throw new UserError(GONE);
      }
      output.print(
          out -> out.writeNumberProperty("parts", parts), "The batch has " + parts + " parts.");
      return true;
    }
  }
}
