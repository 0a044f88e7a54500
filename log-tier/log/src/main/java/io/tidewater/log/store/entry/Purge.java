package io.tidewater.log.store.entry;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The span of enqueue times from which bulk operations have removed jobs. A merge that finishes a
 * restore brings such jobs back, and takes any others that are gone to have run.
 *
 * @param name an empty queue or type stands for all
 * @param atMillis when the last was removed
 */
public record Purge(TypeName name, long firstMillis, long lastMillis, long atMillis) {
  private static final int KEPT_MAX = 32;

  /** Past the bound the oldest are joined, which may cover more jobs but never fewer. */
  static List<Purge> note(List<Purge> earlier, List<JobRef> jobs, long nowMillis) {
    Map<TypeName, Purge> byName = new LinkedHashMap<>();
    earlier.forEach(purge -> byName.merge(purge.name, purge, Purge::and));
    for (JobRef job : jobs) {
      Purge own =
          new Purge(job.name().whole(), job.enqueuedAtMillis(), job.enqueuedAtMillis(), nowMillis);
      Purge before = byName.remove(own.name);
      byName.put(own.name, before == null ? own : before.and(own));
    }
    List<Purge> all = new ArrayList<>(byName.values());
    while (all.size() > KEPT_MAX) {
      Purge oldest = all.removeFirst();
      all.set(0, oldest.and(all.getFirst()));
    }
    return List.copyOf(all);
  }

  static List<Purge> ofAll(long nowMillis) {
    return List.of(new Purge(new TypeName("", ""), 0, Long.MAX_VALUE, nowMillis));
  }

  private Purge and(Purge other) {
    return new Purge(
        new TypeName(
            name.queue().equals(other.name.queue()) ? name.queue() : "",
            name.type().equals(other.name.type()) ? name.type() : ""),
        Math.min(firstMillis, other.firstMillis),
        Math.max(lastMillis, other.lastMillis),
        Math.max(atMillis, other.atMillis));
  }

  boolean covers(Job job, long sinceMillis) {
    boolean hasItsRecord =
        job.enqueuedAtMillis() >= firstMillis
            && job.enqueuedAtMillis() <= lastMillis
            && (name.queue().isEmpty() || name.queue().equals(job.queue()));
    // A redrive or a move gives a restored job a new time, and a move another queue.
    boolean mayHaveALaterOne = lastMillis >= sinceMillis;
    return atMillis >= sinceMillis
        && (hasItsRecord || mayHaveALaterOne)
        && (name.type().isEmpty() || name.type().equals(job.type()));
  }
}
