package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.IdHolders;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent.RetryNow;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bulk operations on unfinished jobs: purging them, and ending their backoffs. */
public final class UnfinishedSweeps {
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final IdHolders idHolders;
  private final BooleanSupplier isOnlyCopy;

  public UnfinishedSweeps(
      StoreReads reads,
      Proposals proposals,
      Transitions transitions,
      IdHolders idHolders,
      BooleanSupplier isOnlyCopy) {
    this.reads = reads;
    this.proposals = proposals;
    this.transitions = transitions;
    this.idHolders = idHolders;
    this.isOnlyCopy = isOnlyCopy;
  }

  /**
   * Only its record has its ID, which other records may hold, or its epitaph needs. A part's also
   * tells which of a purge's keys could be its final job's.
   */
  boolean purgeLoads(Selection selection, JobRef job) {
    return idHolders.mayShareId(job)
        || idHolders.keepsFinished(job)
        || (MadeId.mayBePart(job.hash()) && !selection.keys().isEmpty());
  }

  /**
   * Follows a job's removal. The purge goes shard by shard, so a part's end tells its batch what
   * else is selected, and a final job among that waits to be purged too.
   */
  private void countPurged(SweepStep step, JobRef purged, @Nullable String id) {
    JobRef left = MadeId.mayBePart(purged.hash()) ? proposals.current(purged) : null;
    if (left != null
        && left.facts().owed() == PartEnd.CANCELLED
        && transitions.finalJobs().callsRoll()) {
      Selection all = step.request().selection();
      PartId part = id == null ? null : PartId.parse(id);
      List<JobKey> keys =
          all.keys().stream()
              .filter(key -> part != null && key.hash() == part.batch().hash())
              .toList();
      if (all.keys().isEmpty() || !keys.isEmpty()) {
        var selection =
            new Selection(all.queue(), all.type(), all.earliestMillis(), all.toMillis(), keys);
        proposals.setFacts(
            left, left.facts().purgedBy(selection.ofTenant(all.tenant()).ofBatch(all.batch())));
      }
    }
    step.countOne();
  }

  void purge(SweepStep step, List<CurrentJob> jobs) {
    List<CurrentJob> toLoad = new ArrayList<>();
    for (CurrentJob current : jobs) {
      if (purgeLoads(step.request().selection(), current.job())) {
        toLoad.add(current);
      } else {
        idHolders.purge(current.job());
        countPurged(step, current.job(), null);
      }
    }
    if (toLoad.isEmpty()) {
      step.reply();
      return;
    }
    List<JobRef> asRead = toLoad.stream().map(CurrentJob::job).toList();
    CurrentJob.loadForRemoval(
        proposals,
        reads,
        toLoad,
        isOnlyCopy,
        loaded -> step.findIdsOf(loaded, (ids, found) -> purge(step, asRead, loaded, ids, found)));
  }

  /** A job whose payload was replaced during the read is read anew. */
  private void purge(
      SweepStep step,
      List<JobRef> asRead,
      Map<Long, Job> loaded,
      Map<Long, ScopedId> ids,
      IdMatches found) {
    boolean meetsDamage =
        loaded.size() < asRead.size()
            || ids.values().stream().anyMatch(id -> !found.damagedWith(id).isEmpty());
    if (!step.mayAct() || (meetsDamage && !isOnlyCopy.getAsBoolean())) {
      step.call().redirect();
      return;
    }
    Set<Long> read = asRead.stream().map(JobRef::newestSequence).collect(Collectors.toSet());
    ids.forEach((sequence, id) -> {
      List<JobRef> sameId = proposals.withId(id, found.withUnreadable(id));
      JobRef job = step.ifSelectedAmong(sameId, sequence);
      if (job != null && read.remove(job.newestSequence())) {
        idHolders.purge(job, id.id(), loaded.get(sequence), sameId);
        countPurged(step, job, id.id());
      }
    });
    step.findAgain(
        asRead.stream().filter(job -> read.contains(job.newestSequence())),
        rest -> {
          List<CurrentJob> replaced = new ArrayList<>();
          for (CurrentJob current : rest) {
            if (read.contains(current.job().newestSequence())) {
              idHolders.purge(current.job());
              countPurged(step, current.job(), null);
            } else {
              replaced.add(current);
            }
          }
          purge(step, replaced);
        });
  }

  /** Only a payload's record has its due time. */
  static boolean retryLoads(JobRef job) {
    Waiting waiting = job.state().asWaiting();
    return waiting != null && waiting.mayHaveDelayedPayload();
  }

  void retryNow(SweepStep step, List<CurrentJob> jobs) {
    List<CurrentJob> toLoad = new ArrayList<>();
    for (CurrentJob current : jobs) {
      if (retryLoads(current.job())) {
        toLoad.add(current);
      } else {
        endBackoff(step, current.job(), 0);
      }
    }
    if (toLoad.isEmpty()) {
      step.reply();
      return;
    }
    List<JobRef> asRead = toLoad.stream().map(CurrentJob::job).toList();
    CurrentJob.load(
        proposals,
        reads,
        toLoad,
        loaded -> step.findAgain(asRead.stream(), now -> retryLoaded(step, asRead, now, loaded)));
  }

  /** A job whose payload was replaced during the read is read anew. */
  private void retryLoaded(
      SweepStep step, List<JobRef> asRead, List<CurrentJob> jobs, Map<Long, Job> loaded) {
    Set<Long> read = asRead.stream().map(JobRef::newestSequence).collect(Collectors.toSet());
    List<CurrentJob> replaced = new ArrayList<>();
    for (CurrentJob current : jobs) {
      Job payload = loaded.get(current.job().sequence());
      if (!read.contains(current.job().newestSequence())) {
        replaced.add(current);
      } else if (payload != null) {
        endBackoff(step, current.job(), payload.dueAtMillis());
      } else if (!isOnlyCopy.getAsBoolean()) {
        step.call().redirect();
        return;
      }
    }
    retryNow(step, replaced);
  }

  private void endBackoff(SweepStep step, JobRef job, long payloadDueAtMillis) {
    var event = new RetryNow(payloadDueAtMillis);
    if (step.isDryRun()
        ? transitions.decide(job, event).accepted()
        : transitions.apply(job, event)) {
      step.countOne();
    }
  }
}
