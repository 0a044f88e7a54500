package io.tidewater.log.lead.order;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.lines.Line;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one line: its hot jobs, and its cold ones as far as it has read. */
final class Front {
  private static final int READS_COUNTED_MAX = 8;

  private final Line line;

  /** By number, as the decisions so far leave them. */
  private final NavigableMap<Long, JobRef> jobs = new TreeMap<>();

  /** For the read that is under way. */
  private Set<Runnable> waiters = Set.of();

  private long readBelow;

  private int reads;

  Front(Line line) {
    this.line = line;
  }

  Line line() {
    return line;
  }

  Collection<JobRef> jobs() {
    return jobs.values();
  }

  /** It lacks no job below this number. */
  long readBelow() {
    return readBelow;
  }

  Collection<JobRef> jobsRead() {
    return jobs.headMap(readBelow).values();
  }

  /** Returns the job as it was before. */
  @Nullable JobRef put(JobRef job) {
    return jobs.put(job.sequence(), job);
  }

  void remove(JobRef job) {
    jobs.remove(job.sequence());
  }

  /** Returns whether a read must be started for it. Equal actions run once. */
  boolean awaitRead(Runnable action) {
    boolean isFirst = waiters.isEmpty();
    waiters = isFirst ? LinkedHashSet.newLinkedHashSet(1) : waiters;
    waiters.add(action);
    return isFirst;
  }

  boolean isBeingRead() {
    return !waiters.isEmpty();
  }

  /** Returns those who waited. */
  Collection<Runnable> endRead(long below) {
    Set<Runnable> waited = waiters;
    waiters = Set.of();
    readBelow = below;
    reads = Math.min(READS_COUNTED_MAX, reads + 1);
    return waited;
  }

  /** No table has a job of its line from where it has read to below this number. */
  void skipTo(long below) {
    readBelow = below;
  }

  /** A line that is read again and again is long, and is read further ahead. */
  int jobsToReadAhead() {
    return 1 + reads * reads;
  }

  boolean wasRead() {
    return reads > 0;
  }

  /** Keeps only the cold jobs that follow on what it has read. */
  void forgetSpilled(long coldBelow) {
    jobs.subMap(readBelow, coldBelow).clear();
  }

  void forgetCold(long coldBelow) {
    jobs.headMap(coldBelow).clear();
    readBelow = 0;
    reads = 0;
  }

  boolean isIdle() {
    return jobs.isEmpty() && !wasRead() && !isBeingRead();
  }
}
