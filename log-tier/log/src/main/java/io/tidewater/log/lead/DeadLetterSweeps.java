package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The bulk operations on dead letters: deleting and redriving them. */
final class DeadLetterSweeps {
  private final Group group;
  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final IdHolders idHolders;
  private final Removals removals;
  private final Supplier<Policies> policies;
  private final BooleanSupplier isOnlyCopy;

  DeadLetterSweeps(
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

  /** Only its record has the ID that is still to be held. */
  boolean deleteLoads(JobRef dead) {
    return idHolders.isRemembered(dead);
  }

  void delete(SweepStep step, List<CurrentJob> chosen) {
    List<JobRef> letters = chosen.stream().map(CurrentJob::job).toList();
    step.notePurgeOf(letters);
    CurrentJob.load(
        proposals,
        reads,
        chosen.stream().filter(dead -> deleteLoads(dead.job())).toList(),
        loaded -> step.findIdsOf(loaded, (ids, found) -> delete(step, letters, ids, found)));
  }

  private void delete(
      SweepStep step, List<JobRef> letters, Map<Long, ScopedId> ids, IdMatches found) {
    if (!step.hasSameRange()) {
      step.call().redirect();
      return;
    }
    for (JobRef letter : letters) {
      JobRef dead = proposals.current(letter);
      if (dead != null && store.contains(dead.sequence())) {
        ScopedId id = ids.get(dead.sequence());
        if (id == null) {
          idHolders.delete(dead);
        } else {
          idHolders.delete(dead, id.id(), proposals.withId(id, found.of(id)));
        }
        step.countOne();
      }
    }
    step.reply();
  }

  void redrive(SweepStep step, List<CurrentJob> chosen) {
    CurrentJob.loadWithLineage(
        proposals,
        reads,
        policies.get().topology().map(),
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
    boolean isAnyInDoubt = ids.values().stream().anyMatch(id -> !found.damagedWith(id).isEmpty());
    if (!step.hasSameRange() || (isAnyInDoubt && !isOnlyCopy.getAsBoolean())) {
      step.call().redirect();
      return;
    }
    Set<ScopedId> redriven = new HashSet<>();
    ids.forEach((sequence, id) -> {
      removals.guard(step.call(), id.hash());
      List<JobRef> sameId =
          proposals.withId(
              id, Stream.concat(found.of(id).stream(), found.damagedWith(id).stream()).toList());
      JobRef dead = step.ifSelectedAmong(sameId, sequence);
      if (dead != null && canRedrive(step, dead, sameId) && redriven.add(id)) {
        if (!step.isDryRun()) {
          idHolders.redrive(dead, Objects.requireNonNull(loaded.get(sequence)), sameId);
        }
        step.countOne();
      }
    });
    step.reply();
  }

  private static boolean canRedrive(SweepStep step, JobRef dead, List<JobRef> sameId) {
    return sameId.stream().noneMatch(JobRef::isUnfinished)
        && !(step.isDryRun() && followsAnother(step, dead, sameId));
  }

  /** An ID is redriven once, but a dry run leaves no sign of that for its later steps. */
  private static boolean followsAnother(SweepStep step, JobRef dead, List<JobRef> sameId) {
    List<JobKey> keys = step.request().selection().keys();
    return step.selectedAmong(sameId)
        .anyMatch(job ->
            job.sequence() < dead.sequence() && (keys.isEmpty() || keys.contains(job.key())));
  }
}
