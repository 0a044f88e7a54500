package io.tidewater.log.lead;

import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job as the decisions so far leave it, and the record that gives it its size, time and payload.
 * That is its own until the payload is replaced. Like a {@link JobRef}, it may be loaded only in
 * the callback that found it.
 *
 * @param newest null if that record cannot be found, as it is damaged
 */
public record CurrentJob(JobRef job, @Nullable JobRef newest) {
  /** {@code found} gives the applied records that were read along with the job. */
  public static CurrentJob of(
      Proposals proposals, JobRef job, LongFunction<@Nullable JobRef> found) {
    Long version = job.version();
    if (version == null) {
      return new CurrentJob(job, job);
    }
    JobRef unapplied = proposals.unappliedVersion(version);
    return new CurrentJob(job, unapplied != null ? unapplied : found.apply(version));
  }

  /** For one of the records with an ID, which include its later payloads. */
  public static CurrentJob among(Proposals proposals, JobRef job, List<JobRef> sameId) {
    return of(
        proposals,
        job,
        version ->
            sameId.stream().filter(record -> record.sequence() == version).findAny().orElse(null));
  }

  public int length() {
    return newest == null ? 0 : newest.length();
  }

  public long enqueuedAtMillis() {
    Long ofStandIn = job.isStandIn() ? job.statusOrInitial().standInDueAtMillis() : null;
    return ofStandIn != null ? ofStandIn : (newest == null ? job : newest).enqueuedAtMillis();
  }

  /** What {@link #loadForRemoval} reads. */
  public int lengthForRemoval() {
    return length() + (job.version() == null ? 0 : job.length());
  }

  /** Gives the newest versions by their jobs' numbers, but for damaged ones. */
  public static void load(
      Proposals proposals, StoreReads reads, List<CurrentJob> jobs, Consumer<Map<Long, Job>> done) {
    loadRecords(
        proposals,
        reads,
        jobs.stream().flatMap(job -> Stream.ofNullable(job.newest)).toList(),
        read -> done.accept(newestOf(jobs, read)));
  }

  /** Likewise, but a job's own record gives its ID if nothing can mend the newest. */
  public static void loadForRemoval(
      Proposals proposals,
      StoreReads reads,
      List<CurrentJob> jobs,
      BooleanSupplier isOnlyCopy,
      Consumer<Map<Long, Job>> done) {
    loadRecords(
        proposals,
        reads,
        jobs.stream().flatMap(CurrentJob::records).toList(),
        read -> {
          Map<Long, Job> loaded = newestOf(jobs, read);
          if (isOnlyCopy.getAsBoolean()) {
            jobs.forEach(current -> loaded.computeIfAbsent(current.job.sequence(), read::get));
          }
          done.accept(loaded);
        });
  }

  private Stream<JobRef> records() {
    return newest == null || job.version() == null ? Stream.of(job) : Stream.of(job, newest);
  }

  private static Map<Long, Job> newestOf(List<CurrentJob> jobs, Map<Long, Job> read) {
    Map<Long, Job> loaded = new HashMap<>();
    for (CurrentJob current : jobs) {
      Job newest = current.newest == null ? null : read.get(current.newest.sequence());
      if (newest != null) {
        loaded.put(current.job.sequence(), newest);
      }
    }
    return loaded;
  }

  private static void loadRecords(
      Proposals proposals, StoreReads reads, List<JobRef> records, Consumer<Map<Long, Job>> done) {
    Map<Long, Job> loaded = new HashMap<>();
    List<JobRef> applied = new ArrayList<>();
    for (JobRef record : records) {
      Job unapplied = proposals.unapplied(record.sequence());
      if (unapplied != null) {
        loaded.put(record.sequence(), unapplied);
      } else {
        applied.add(record);
      }
    }
    reads.load(
        applied,
        read -> {
          loaded.putAll(read);
          done.accept(loaded);
        });
  }
}
