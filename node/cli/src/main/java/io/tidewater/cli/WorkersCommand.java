package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.WorkerForms;
import io.tidewater.protocol.WorkerView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "workers", header = "List the workers, and what each runs.")
final class WorkersCommand extends ClientCommand {
  private static final int PAGE_WORKERS = 1_000;
  private static final int TYPES_SHOWN = 3;

  @Option(
      names = {"-q", "--queue"},
      paramLabel = "NAME",
      description = "Default: every queue.")
  private String queue = "";

  @Override
  boolean run(Tidewater client) {
    List<WorkerView> workers = new ArrayList<>();
    Set<Integer> silent = new TreeSet<>();
    String cursor = null;
    do {
      WorkerView.Page page = client.admin().workers(queue, PAGE_WORKERS, cursor);
      workers.addAll(page.workers());
      silent.addAll(page.silentNodes());
      cursor = page.cursor();
    } while (cursor != null);
    workers.sort(Comparator.comparing(WorkerView::queue).thenComparing(WorkerView::name));
    Table table =
        new Table("NAME", "ADDRESS", "QUEUE", "SLOTS", "RUNNING", "HEALTH", "LONGEST JOBS");
    for (WorkerView each : workers) {
      table.add(
          each.name(),
          each.address(),
          each.queue(),
          each.slots(),
          each.running(),
          each.faulty() ? "faulty" : "ok",
          longestOf(each));
    }
    output.print(
        WorkerForms.of(new WorkerView.Page(workers, null, List.copyOf(silent))), table.toString());
    if (!silent.isEmpty()) {
      output.note(
          "Nodes " + silent + " did not answer, so the jobs that they gave out are not counted.");
    }
    return true;
  }

  private static String longestOf(WorkerView worker) {
    return worker.jobs().stream()
        .sorted(Comparator.comparingLong(WorkerView.Running::longestMillis).reversed())
        .limit(TYPES_SHOWN)
        .map(jobs -> jobs.type() + " " + Units.showMillis(jobs.longestMillis()))
        .collect(Collectors.joining(", "));
  }
}
