package io.tidewater.log.lead.bulk;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.IdHolders;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Removals;
import io.tidewater.log.lead.batches.FinalJobs;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView.Sequel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The bulk operations on dead letters: deleting and redriving them, and freeing their IDs. */
public final class DeadLetterSweeps {
  private final Group group;
  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final IdHolders idHolders;
  private final Removals removals;
  private final Supplier<Policies> policies;
  private final BooleanSupplier isOnlyCopy;

  public DeadLetterSweeps(
      Group group,
      ShardStore store,
      Proposals proposals,
      IdHolders idHolders,
      Removals removals,
      Supplier<Policies> policies,
      BooleanSupplier isOnlyCopy) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.idHolders = idHolders;
    this.removals = removals;
    this.policies = policies;
    this.isOnlyCopy = isOnlyCopy;
    reads = new StoreReads(store);
  }

  boolean deleteLoads(JobRef dead) {
    return idHolders.deletionNeedsId(dead);
  }

  void delete(SweepStep step, List<CurrentJob> chosen) {
    List<JobRef> letters = chosen.stream().map(CurrentJob::job).toList();
    CurrentJob.loadForRemoval(
        proposals,
        reads,
        chosen.stream().filter(dead -> deleteLoads(dead.job())).toList(),
        isOnlyCopy,
        loaded ->
            step.findIdsOf(loaded, (ids, found) -> delete(step, letters, loaded, ids, found)));
  }

  private void delete(
      SweepStep step,
      List<JobRef> letters,
      Map<Long, Job> loaded,
      Map<Long, ScopedId> ids,
      IdMatches found) {
    boolean meetsDamage =
        isAnyInDoubt(ids, found)
            || letters.stream()
                .anyMatch(dead -> deleteLoads(dead) && !ids.containsKey(dead.sequence()));
    if (!step.hasSameRange() || (meetsDamage && !isOnlyCopy.getAsBoolean())) {
      step.call().redirect();
      return;
    }
    for (JobRef letter : letters) {
      JobRef dead = proposals.current(letter);
      if (dead != null && new Sequences(store).isDead(dead.sequence())) {
        ScopedId id = ids.get(dead.sequence());
        if (id == null) {
          idHolders.delete(dead);
        } else {
          Job record = Objects.requireNonNull(loaded.get(dead.sequence()));
          idHolders.delete(dead, record, proposals.withId(id, found.withUnreadable(id)));
        }
        step.countOne();
      }
    }
    step.reply();
  }

  /** Stand-ins are among these. */
  void forgetIds(SweepStep step, List<CurrentJob> chosen) {
    chosen.forEach(record -> idHolders.forgetIfOfDeletedQueue(record.job()));
    step.reply();
  }

  void redrive(SweepStep step, List<CurrentJob> chosen) {
    CurrentJob.load(
        proposals,
        reads,
        chosen,
        loaded -> {
          boolean awaitsMend = loaded.size() < chosen.size() && !isOnlyCopy.getAsBoolean();
          // It works at quota, since each new job frees as much as it takes.
          if (awaitsMend || group.isCongested() || group.majorityRoom() == Room.RECLAIMING) {
            step.call().redirect();
          } else {
            step.findIdsOf(loaded, (ids, found) -> redrive(step, loaded, ids, found));
          }
        });
  }

  private void redrive(
      SweepStep step, Map<Long, Job> loaded, Map<Long, ScopedId> ids, IdMatches found) {
    if (!step.hasSameRange() || (isAnyInDoubt(ids, found) && !isOnlyCopy.getAsBoolean())) {
      step.call().redirect();
      return;
    }
    Set<ScopedId> redriven = new HashSet<>();
    ids.forEach((sequence, id) -> {
      removals.guard(step.call(), id.hash());
      List<JobRef> sameId = proposals.withId(id, found.withUnreadable(id));
      JobRef dead = step.ifSelectedAmong(sameId, sequence);
      if (dead == null) {
        return;
      }
      if (!canRedrive(step, dead, id, sameId) || !redriven.add(id)) {
        step.skipOne();
        return;
      }
      if (step.isDryRun()) {
        step.countedIds().add(id, sameId.stream().mapToLong(JobRef::sequence).max().orElseThrow());
      } else {
        idHolders.redrive(dead, Objects.requireNonNull(loaded.get(sequence)), sameId);
      }
      step.countOne();
    });
    step.reply();
  }

  private boolean canRedrive(SweepStep step, JobRef dead, ScopedId id, List<JobRef> sameId) {
    return sameId.stream().noneMatch(JobRef::isUnfinished)
        && !isReplaced(dead, sameId)
        && !needsChoice(step, dead, sameId)
        && !(step.isDryRun()
            && (step.countedIds().contains(id) || followsAnother(step, dead, sameId)));
  }

  /**
   * Whether only the operator can tell that this letter should run, by naming its key. Of an ID's
   * salvaged letters any may have been replaced by another. So may one whose ID a later job has
   * had, and a remembered ID shows that a job has completed. A letter from before cluster format 6
   * does not show that it was replaced. A final job would run without its missing parts.
   */
  private boolean needsChoice(SweepStep step, JobRef dead, List<JobRef> sameId) {
    List<JobKey> keys = step.request().selection().keys();
    if (keys.isEmpty()
        && (dead.sequel() == Sequel.UNKNOWN
            || policies.get().topology().map().mayLackMarks(dead.atMillis())
            || FinalJobs.diedOfMissingParts(dead))) {
      return true;
    }
    if (!dead.statusOrInitial().isSalvaged()) {
      // A merge brings a letter back also if it has since been redriven and has completed.
      return keys.isEmpty()
          && dead.sequel() == Sequel.ID_FREED
          && sameId.stream().anyMatch(job -> job.remembersCompletionAt(step.nowMillis()));
    }
    Stream<JobRef> rivals =
        sameId.stream()
            .filter(job -> job.sequence() != dead.sequence() && job.statusOrInitial().isSalvaged());
    if (!keys.isEmpty()) {
      return rivals.map(JobRef::key).anyMatch(keys::contains);
    }
    return rivals.findAny().isPresent()
        || dead.sequel() == Sequel.ANOTHER_JOB
        || sameId.stream().anyMatch(job -> job.remembersCompletionAt(step.nowMillis()));
  }

  /** An enqueue marks only the last of very many letters, which then speaks for those before. */
  private static boolean isReplaced(JobRef dead, List<JobRef> sameId) {
    return dead.sequel() != null
        && sameId.stream()
            .anyMatch(job ->
                job.sequel() == Sequel.REPLACEMENT
                    && job.sequence() >= dead.sequence()
                    && job.atMillis() >= dead.atMillis());
  }

  /** An ID is redriven once, and {@link CountedIds} may have had no room for it. */
  private boolean followsAnother(SweepStep step, JobRef dead, List<JobRef> sameId) {
    List<JobKey> keys = step.request().selection().keys();
    return step.selectedAmong(sameId)
        .anyMatch(job ->
            job.sequence() < dead.sequence()
                && (keys.isEmpty() || keys.contains(job.key()))
                && !isReplaced(job, sameId)
                && !needsChoice(step, job, sameId));
  }

  private static boolean isAnyInDoubt(Map<Long, ScopedId> ids, IdMatches found) {
    return ids.values().stream().anyMatch(id -> !found.damagedWith(id).isEmpty());
  }
}
