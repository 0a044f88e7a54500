package io.tidewater.protocol;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker, and what it runs.
 *
 * @param polls whether it asks for jobs each time, as over HTTP, and is not subscribed
 * @param faulty whether it gets few jobs, because it fails or stalls on what others complete
 * @param jobs by type, in order of name
 */
public record WorkerView(
    long id,
    String name,
    String address,
    String queue,
    int slots,
    boolean polls,
    boolean faulty,
    List<Running> jobs) {
  /** How many jobs of a type it runs, and for how long it has had the oldest. */
  public record Running(String type, int count, long longestMillis) {}

  /**
   * Part of a listing.
   *
   * @param cursor null on the last page
   * @param silentNodes dispatchers that did not answer, whose jobs are left out
   */
  public record Page(
      List<WorkerView> workers, @Nullable String cursor, List<Integer> silentNodes) {}

  public int running() {
    return jobs.stream().mapToInt(Running::count).sum();
  }

  /** Adds what else is known of the same worker. */
  public WorkerView plus(WorkerView other) {
    var byType = new TreeMap<String, Running>();
    Stream.concat(jobs.stream(), other.jobs.stream())
        .forEach(each ->
            byType.merge(
                each.type,
                each,
                (a, b) ->
                    new Running(
                        a.type, a.count + b.count, Math.max(a.longestMillis, b.longestMillis))));
    // Several pollers may go by one name.
    int allSlots = Math.max(Math.max(slots, other.slots), polls ? running() + other.running() : 0);
    return new WorkerView(
        id,
        name,
        address,
        queue,
        allSlots,
        polls,
        faulty || other.faulty,
        List.copyOf(byType.values()));
  }
}
