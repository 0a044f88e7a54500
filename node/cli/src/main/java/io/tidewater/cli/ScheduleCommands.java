package io.tidewater.cli;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.DefinitionForms;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "schedule",
    header = "Enqueue a job at regular times.",
    subcommands = {
      ScheduleCommands.ListSchedules.class,
      ScheduleCommands.Put.class,
      ScheduleCommands.Delete.class
    })
final class ScheduleCommands {
  private static final DefinitionCommands.Kind KIND =
      new DefinitionCommands.Kind(
          ScheduleCommands::tableOf,
          DefinitionForms::schedules,
          DefinitionForms::schedule,
          AsyncAdmin::deleteSchedule);

  private static String tableOf(Defined defined) {
    Table table = new Table("NAME", "WHEN", "QUEUE", "TYPE", "NEXT");
    new TreeMap<>(defined.definitions().schedules())
        .forEach((name, scheduled) -> {
          Schedule schedule = scheduled.schedule();
          table.add(
              name,
              schedule.cron().isEmpty()
                  ? "every " + Units.showExactly(schedule.everyMillis())
                  : schedule.cron() + " in " + schedule.zone(),
              schedule.job().queue(),
              schedule.job().type(),
              Instant.ofEpochMilli(Objects.requireNonNull(defined.nextTickMillis().get(name))));
        });
    return table.toString();
  }

  @Command(name = "list", header = "List the schedules, and when each next ticks.")
  static final class ListSchedules extends DefinitionCommands.ListAll {
    ListSchedules() {
      super(KIND);
    }
  }

  @Command(name = "set", header = "Define or replace a schedule.")
  static final class Put extends DefinitionCommands.Put {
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

    @Option(names = "--tenant", paramLabel = "NAME", description = "Of each job.")
    private @Nullable String tenant;

    @Option(
        names = "--priority",
        paramLabel = "LEVEL",
        description = "Of each job: high, normal or low.")
    private Priority priority = Priority.NORMAL;

    Put() {
      super(KIND);
    }

    @Override
    CompletableFuture<Defined> put(AsyncAdmin admin, String name) {
      JobRequest job = JobRequest.of(type, payload).queue(queue);
      for (var header : headers.entrySet()) {
        job = job.header(header.getKey(), header.getValue());
      }
      job = expiresIn == null ? job : job.expiresIn(expiresIn);
      job = tenant == null ? job : job.tenant(tenant);
      var schedule = new Schedule(cron, zone, every.toMillis(), job.priority(priority).toNewJob());
      return admin.putSchedule(name, schedule);
    }
  }

  @Command(name = "delete", header = "Delete a schedule. The jobs that it has made stay.")
  static final class Delete extends DefinitionCommands.Delete {
    Delete() {
      super(KIND);
    }
  }
}
