package io.tidewater.log.lead.imports;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds an imported job's twins: the records with its ID that have its {@linkplain Job#identity
 * identity}, which is its content and the time when it was first enqueued. They must be read first.
 */
final class Twins {
  private final Set<Long> read = new HashSet<>();

  /** By number. A damaged record has none. */
  private final Map<Long, Long> identities = new HashMap<>();

  /**
   * The records that must still be read. An ID may have any number of dead letters, so those of the
   * job's own time come first, and the others only if none of those is its twin.
   */
  List<JobRef> unread(Job job, List<JobRef> sameId, boolean seeksRedriven) {
    List<JobRef> unread =
        sameId.stream()
            .filter(record -> !record.isStandIn() && !read.contains(record.sequence()))
            .toList();
    List<JobRef> ofItsTime = unread.stream().filter(record -> hasTimeOf(record, job)).toList();
    return seeksRedriven && ofItsTime.isEmpty() && of(job, sameId).isEmpty() ? unread : ofItsTime;
  }

  void note(Collection<JobRef> records, Map<Long, Job> loaded) {
    records.forEach(record -> read.add(record.sequence()));
    loaded.forEach((sequence, job) -> identities.put(sequence, job.identity()));
  }

  /** They include a twin that has been redriven since, or whose payload has been replaced. */
  List<JobRef> of(Job job, List<JobRef> sameId) {
    if (sameId.isEmpty()) {
      return sameId;
    }
    Long identity = job.identity();
    return sameId.stream()
        .filter(record -> identity.equals(identities.get(record.sequence())))
        .toList();
  }

  /** A redrive gives a job a new time. */
  static boolean hasTimeOf(JobRef record, Job job) {
    return record.enqueuedAtMillis() == job.enqueuedAtMillis();
  }
}
