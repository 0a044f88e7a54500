package io.tidewater.cli;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "schedule",
    header = "Enqueue a job at regular times.",
    subcommands = {
      ScheduleCommands.ListSchedules.class,
      ScheduleCommands.Put.class,
      ScheduleCommands.Delete.class
    })
final class ScheduleCommands {
  private static String tableOf(Defined defined) {
    Table table = new Table("NAME", "WHEN", "QUEUE", "TYPE", "NEXT");
    new TreeMap<>(defined.definitions().schedules())
        .forEach((name, scheduled) -> {
          Schedule schedule = scheduled.schedule();
          table.add(
              name,
              schedule.cron().isEmpty()
                  ? "every " + Units.showMillis(schedule.everyMillis())
                  : schedule.cron() + " in " + schedule.zone(),
              schedule.job().queue(),
              schedule.job().type(),
              Instant.ofEpochMilli(Objects.requireNonNull(defined.nextTickMillis().get(name))));
        });
    return table.toString();
  }

  @Command(name = "list", header = "List the schedules, and when each next ticks.")
  static final class ListSchedules extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      Defined defined = client.admin().async().definitions("").join();
      output.print(DefinitionForms.schedules(defined), tableOf(defined));
      return true;
    }
  }

  @Command(name = "set", header = "Define or replace a schedule.")
  static final class Put extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(
        names = "--cron",
        paramLabel = "EXPRESSION",
        description = "Five fields, such as '30 2 * * 1-5', or six with the seconds first.")
    private String cron = "";

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "For --cron (default: ${DEFAULT-VALUE}).")
    private String zone = Schedule.DEFAULT_ZONE;

    @Option(names = "--every", paramLabel = "DURATION", description = "In place of --cron.")
    private Duration every = Duration.ZERO;

    @Option(
        names = {"-q", "--queue"},
        paramLabel = "NAME",
        description = "Default: ${DEFAULT-VALUE}.")
    private String queue = Tidewater.DEFAULT_QUEUE;

    @Option(
        names = {"-t", "--type"},
        required = true,
        paramLabel = "NAME",
        description = "Of each job.")
    private String type = "";

    @Option(
        names = {"-p", "--payload"},
        paramLabel = "TEXT",
        description = "Of each job.")
    private String payload = "";

    @Option(names = "--header", paramLabel = "NAME=VALUE", description = "Of each job.")
    private Map<String, String> headers = new LinkedHashMap<>();

    @Option(names = "--expires-in", paramLabel = "DURATION", description = "Of each job.")
    private @Nullable Duration expiresIn;

    @Override
    boolean run(Tidewater client) {
      JobRequest job = JobRequest.of(type, payload).queue(queue);
      for (var header : headers.entrySet()) {
        job = job.header(header.getKey(), header.getValue());
      }
      job = expiresIn == null ? job : job.expiresIn(expiresIn);
      var schedule = new Schedule(cron, zone, every.toMillis(), job.toNewJob());
      Defined defined = client.admin().async().putSchedule(name, schedule).join();
      output.print(
          Objects.requireNonNullElse(
              DefinitionForms.schedule(defined, name), DefinitionForms.deleted(name)),
          tableOf(defined));
      return true;
    }
  }

  @Command(name = "delete", header = "Delete a schedule. The jobs that it has made stay.")
  static final class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    boolean run(Tidewater client) {
      client.admin().deleteSchedule(name);
      output.print(DefinitionForms.deleted(name), "Deleted.");
      return true;
    }
  }
}
