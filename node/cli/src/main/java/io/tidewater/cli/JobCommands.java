package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Text;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "job",
    header = "Look up, list or cancel jobs.",
    subcommands = {JobCommands.Show.class, JobCommands.ListWaiting.class, JobCommands.Cancel.class})
final class JobCommands {
  static final class Target {
    @Parameters(paramLabel = "ID")
    private String id = "";

    @Option(
        names = {"-q", "--queue"},
        paramLabel = "QUEUE",
        description = "Needed if several queues have this ID.")
    private @Nullable String queue;

    @Option(
        names = "--order-key",
        paramLabel = "KEY",
        description = "Needed for a job with an order key, unless the ID is its whole one.")
    private @Nullable String orderKey;

    String wholeId() {
      String problem = OrderedId.check(orderKey, id);
      if (problem != null) {
        throw UserError.misuse(problem);
      }
      return OrderedId.whole(orderKey, id);
    }
  }

  @Command(
      name = "show",
      aliases = "get",
      header = "Show the unfinished job with this ID, or else its latest dead or finished one.",
      description = "A finished job is shown only under the policy --keep-finished.")
  static final class Show extends ClientCommand {
    private static final int PAYLOAD_CHARS = 200;

    @Mixin private Target target = new Target();

    @Option(names = "--payload", description = "Write just the payload's bytes.")
    private boolean payloadOnly;

    @Option(
        names = "--result",
        description = "Write just the result's bytes. Fails unless the job has completed.")
    private boolean resultOnly;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        description = "Wait so long for the job to finish or die.")
    private Duration wait = Duration.ZERO;

    @Override
    boolean run(Tidewater client) throws IOException {
      if (payloadOnly && resultOnly) {
        throw UserError.misuse("give --payload or --result, not both");
      }
      JobView view =
          client
              .admin()
              .lookUp(target.queue, target.wholeId(), wait)
              .orElseThrow(() ->
                  new UserError(
                      "no unfinished or dead job has the ID "
                          + Text.printable(target.id)
                          + ", and no finished one is kept"));
      if (payloadOnly || resultOnly) {
        System.out.write(bytesOf(view));
        return !System.out.checkError();
      }
      output.print(JobForms.of(view), describe(view));
      return true;
    }

    private byte[] bytesOf(JobView view) {
      JobView.End end = view.end();
      if (payloadOnly ? end != null : view.state() != JobView.State.COMPLETED) {
        throw new UserError(
            "the job is "
                + JobForms.stateOf(view)
                + ", so it has no "
                + (payloadOnly ? "payload" : "result"));
      }
      return end == null
          ? view.job().payload()
          : Objects.requireNonNullElse(end.result(), new byte[0]);
    }

    private static void addBytes(Table table, String name, byte[] bytes) {
      boolean fits = bytes.length <= PAYLOAD_CHARS && JobForms.isUtf8(bytes);
      table.add(
          name,
          fits
              ? new String(bytes, StandardCharsets.UTF_8)
              : "(" + Units.showBytes(bytes.length) + "; see --" + name + ")");
    }

    private static void addEnd(Table table, JobView.End end) {
      if (end.run() != null) {
        table.add("ran for", Units.showMillis(end.run().millis()));
        table.add("worker", end.run().worker());
      }
      table.add("kept until", Instant.ofEpochMilli(end.keptUntilMillis()));
      if (end.result() != null) {
        addBytes(table, "result", end.result());
      }
    }

    static String describe(JobView view) {
      Job job = view.job();
      Table table = new Table("id", job.id());
      table.add("key", view.key());
      table.add("queue", job.queue());
      table.add("type", job.type());
      Optional.ofNullable(job.tenant()).ifPresent(tenant -> table.add("tenant", tenant));
      table.add("priority", job.priority().word());
      String orderKey = OrderedId.keyOf(job.id());
      if (orderKey != null) {
        table.add("order key", orderKey);
        table.add("sequence", String.valueOf(job.sequence()));
      }
      table.add("state", JobForms.stateOf(view));
      if (view.behind() != null && !view.behind().isEmpty()) {
        table.add("behind", view.behind());
      }
      BatchCommands.addRows(table, job);
      table.add("attempts", view.attempts());
      table.add("enqueued", Instant.ofEpochMilli(job.enqueuedAtMillis()));
      if (view.atMillis() > 0) {
        String event =
            switch (view.state()) {
              case WAITING, DELAYED, DISPATCHED -> "due";
              case LEASED -> "lease ends";
              case AWAITING -> "times out";
              case DEAD -> "died";
              case COMPLETED, CANCELLED -> "finished";
              case REMEMBERED -> "forgotten";
            };
        table.add(event, Instant.ofEpochMilli(view.atMillis()));
      }
      if (!view.lastError().isEmpty()) {
        table.add("error", view.lastError());
      }
      job.headers().forEach((name, value) -> table.add("header", name + ": " + value));
      if (view.end() == null) {
        addBytes(table, "payload", job.payload());
      } else {
        addEnd(table, view.end());
      }
      return table.toString();
    }
  }

  @Command(
      name = "cancel",
      header = "Remove the unfinished job with this ID.",
      description = "A worker that has it already runs on.")
  static final class Cancel extends ClientCommand {
    @Mixin private Target target = new Target();

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description =
            "Only if the job has this key, so that a repeat spares a later job with the ID.")
    private @Nullable String key;

    @Override
    boolean run(Tidewater client) {
      JobView view =
          client
              .admin()
              .cancel(target.queue, target.wholeId(), key == null ? null : JobKey.parse(key))
              .orElseThrow(() ->
                  new UserError(
                      "no unfinished job has the ID "
                          + Text.printable(target.id)
                          + (key == null ? "" : " and that key")));
      output.print(JobForms.ofCancelled(view), "Cancelled " + Text.printable(target.id) + ".");
      return true;
    }
  }

  @Command(
      name = "list",
      header = "List the jobs that wait to run, delayed ones included.",
      description = "With --json each is a line, payload included.")
  static final class ListWaiting extends ListCommand {
    @Option(
        names = "--failed",
        description = "Only those that have failed, and wait for another attempt.")
    private boolean failed;

    ListWaiting() {
      super("DUE");
    }

    @Override
    Operation operation() {
      return failed ? Operation.LIST_FAILING : Operation.LIST_WAITING;
    }
  }
}
