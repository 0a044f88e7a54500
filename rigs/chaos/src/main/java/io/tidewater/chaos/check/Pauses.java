package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Kind;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Times the probe jobs against the targets. This depends on the machine, so it decides nothing. */
final class Pauses {
  private static final String ROW = "%-14s %-12s %8s %11s %12s  %s";

  private final Faults faults;
  private final List<Job> probes;

  Pauses(History history) {
    faults = history.faults;
    probes =
        history.jobs.values().stream()
            .filter(job -> job.send.kind() == Kind.PROBE && !job.runs.isEmpty())
            .toList();
  }

  String report() {
    StringBuilder text =
        new StringBuilder(
                ROW.formatted("fault", "nodes", "probes", "enqueue ms", "delivery ms", "target"))
            .append('\n');
    text.append(
        row(
            "none",
            List.of(),
            job -> faults.isCalm(job.send.start(), job.firstSeen()),
            1_000,
            1_000));
    long stalls = 0;
    for (Fault fault : faults.all) {
      if (fault.kind().equals(Fault.STALL)) {
        stalls++;
        continue;
      }
      boolean graceful = fault.kind().equals(Fault.GRACEFUL);
      text.append(
          row(
              fault.kind(),
              fault.nodes(),
              job ->
                  job.firstSeen() >= fault.start()
                      && job.send.start() >= fault.start() - Faults.SECOND
                      && job.send.start() <= fault.end() + Faults.SECOND,
              graceful ? 100 : 1_000,
              graceful ? 100 : 1_500));
    }
    return text.append("The machine held up a process %d times.%n".formatted(stalls)).toString();
  }

  private String row(
      String fault,
      List<Integer> nodes,
      Predicate<Job> affected,
      long enqueueMax,
      long deliveryMax) {
    List<Job> jobs = probes.stream().filter(affected).toList();
    long enqueue =
        jobs.stream().mapToLong(job -> job.send.end() - job.send.start()).max().orElse(0) / 1_000;
    long delivery =
        jobs.stream()
                .mapToLong(job -> job.runs.getFirst().delivery().end() - job.send.start())
                .max()
                .orElse(0)
            / 1_000;
    boolean hasTarget = !jobs.isEmpty() && nodes.size() <= 1 && !fault.equals(Fault.UNTIMED);
    String outcome =
        !hasTarget ? "" : enqueue <= enqueueMax && delivery <= deliveryMax ? "met" : "MISSED";
    return String.format(Locale.ROOT, ROW, fault, nodes, jobs.size(), enqueue, delivery, outcome)
            .stripTrailing()
        + "\n";
  }
}
