package io.tidewater.log.lead;

import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A job as the decisions so far leave it, and the record that gives it its size, time and payload.
 * That is its own until the payload is replaced. Like a {@link JobRef}, it may be loaded only in
 * the callback that found it.
 *
 * @param newest null if that record cannot be found, as it is damaged
 */
record CurrentJob(JobRef job, @Nullable JobRef newest) {
  /** {@code found} gives the applied records that were read along with the job. */
  static CurrentJob of(Proposals proposals, JobRef job, LongFunction<@Nullable JobRef> found) {
    Long version = job.version();
    if (version == null) {
      return new CurrentJob(job, job);
    }
    JobRef unapplied = proposals.unappliedVersion(version);
    return new CurrentJob(job, unapplied != null ? unapplied : found.apply(version));
  }

  /** For one of the records with an ID, which include its later payloads. */
  static CurrentJob among(Proposals proposals, JobRef job, List<JobRef> sameId) {
    return of(
        proposals,
        job,
        version ->
            sameId.stream().filter(record -> record.sequence() == version).findAny().orElse(null));
  }

  int length() {
    return newest == null ? 0 : newest.length();
  }

  long enqueuedAtMillis() {
    Long ofStandIn = job.isStandIn() ? job.statusOrInitial().standInDueAtMillis() : null;
    return ofStandIn != null ? ofStandIn : (newest == null ? job : newest).enqueuedAtMillis();
  }

  /** Gives the newest versions by their jobs' numbers, but for damaged ones. */
  static void load(
      Proposals proposals, StoreReads reads, List<CurrentJob> jobs, Consumer<Map<Long, Job>> done) {
    Map<Long, Job> loaded = new HashMap<>();
    Map<Long, Long> ownerByRecord = new HashMap<>();
    List<JobRef> records = new ArrayList<>();
    for (CurrentJob current : jobs) {
      JobRef record = current.newest;
      Job unapplied = record == null ? null : proposals.unapplied(record.sequence());
      if (unapplied != null) {
        loaded.put(current.job.sequence(), unapplied);
      } else if (record != null) {
        records.add(record);
        ownerByRecord.put(record.sequence(), current.job.sequence());
      }
    }
    reads.load(
        records,
        read -> {
          read.forEach((record, job) -> loaded.put(ownerByRecord.get(record), job));
          done.accept(loaded);
        });
  }
}
