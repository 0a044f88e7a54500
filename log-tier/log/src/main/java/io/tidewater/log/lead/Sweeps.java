package io.tidewater.log.lead;

import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.life.JobEvent.Redrive;
import io.tidewater.log.life.JobEvent.RetryNow;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.FilteredScan.Listed;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out one bounded step of a bulk operation, walking the shard's jobs by number. */
final class Sweeps {
  private static final int JOBS_PER_STEP_MIN = 256;
  private static final int JOBS_PER_STEP_MAX = 1_024;
  private static final Codec<Cursor> CURSOR = Codec.of(Cursor.class);

  /** The end is fixed at the first step, so that a sweep never meets the jobs that it made. */
  private record Cursor(long from, long to) {}

  private final ShardLeader leader;
  private final Proposals proposals;
  private final Lookups lookups;
  private final BulkCalls bulkCalls;
  private final int stepBytes;

  Sweeps(ShardLeader leader, Lookups lookups, int stepBytes) {
    this.leader = leader;
    this.lookups = lookups;
    this.stepBytes = stepBytes;
    proposals = leader.proposals;
    bulkCalls = leader.bulkCalls;
  }

  void step(Call call, Sweep request) {

    Cursor cursor;
    try {
      cursor =
          request.cursor().length == 0
              ? new Cursor(0, leader.store.nextSequence())
              : CURSOR.decode(request.cursor());
    } catch (MalformedException e) {
      call.reply(
          new Refusal.Rejected(call.id(), "invalid", "cursor is not one that this cluster issued"));
      return;
    }
    list(
        request,
        cursor,
        listed ->
            leader.reads.findWithVersions(
                listed.sequences(),
                jobs -> {
                  if (!mayAct(request)) {
                    call.redirect();
                    return;
                  }
                  List<CurrentJob> chosen = new ArrayList<>();
                  Cursor next =
                      new Cursor(choose(request, listed, jobs, chosen), endOf(request, cursor));
                  act(
                      call,
                      request,
                      chosen,
                      next.from() < next.to() ? CURSOR.encode(next) : new byte[0]);
                }));
  }

  /** A job that is redriven or moved during a backup gets a new number, and must not be missed. */
  private long endOf(Sweep request, Cursor cursor) {
    return request.operation() == Operation.EXPORT
        ? Math.max(cursor.to(), proposals.successorsBelow(cursor.from()))
        : cursor.to();
  }

  private boolean mayAct(Sweep request) {
    return endsAt(request.lastHash())
        && (request.attempt() == null || bulkCalls.isLatest(request.attempt()));
  }

  private boolean endsAt(long lastHash) {
    Changes.Range range = proposals.range();
    return range != null && range.lastHash() == lastHash;
  }

  private void list(Sweep request, Cursor cursor, Consumer<Listed> done) {
    Selection selection = request.selection();
    if (!selection.keys().isEmpty()) {
      long[] keyed =
          selection.keys().stream()
              .mapToLong(JobKey::sequence)
              .filter(sequence -> sequence >= cursor.from())
              .sorted()
              .distinct()
              .limit(JOBS_PER_STEP_MAX)
              .toArray();
      done.accept(
          new Listed(
              keyed, keyed.length < JOBS_PER_STEP_MAX ? cursor.to() : keyed[keyed.length - 1] + 1));
      return;
    }
    Sequences.Kind kind =
        switch (request.operation()) {
          case LIST_DEAD, REDRIVE, DELETE_DEAD -> Sequences.Kind.DEAD;
          case RETRY_NOW -> Sequences.Kind.NOT_DEAD_WITH_STATUS;
          case PURGE, LIST_WAITING -> Sequences.Kind.UNFINISHED;
          case EXPORT -> Sequences.Kind.ALL;
        };
    int count = Math.clamp(request.limit(), JOBS_PER_STEP_MIN, JOBS_PER_STEP_MAX);
    new FilteredScan(leader.store, kind, name -> isNamed(selection, name), count)
        .list(Math.max(0, cursor.from()), cursor.to(), done);
  }

  /** Returns the number from which to go on. */
  private long choose(
      Sweep request, Listed listed, Map<Long, JobRef> jobs, List<CurrentJob> chosen) {
    Set<JobKey> keys = new HashSet<>(request.selection().keys());
    long bytes = 0;
    int earlier = bulkCalls.countOf(request.attempt());
    for (long sequence : listed.sequences()) {
      CurrentJob current = ifSelected(request, jobs, sequence);
      if (current != null && (keys.isEmpty() || keys.contains(current.job().key()))) {
        if (earlier + chosen.size() >= Math.max(1, request.limit()) || bytes >= stepBytes) {
          return sequence;
        }
        chosen.add(current);
        if (loads(request, current.job())) {
          bytes +=
              switch (request.operation()) {
                case PURGE -> current.job().length();
                case EXPORT, REDRIVE -> current.lengthWithLineage();
                default -> current.length();
              };
        }
      }
    }
    return listed.next();
  }

  private @Nullable CurrentJob ifSelected(Sweep request, Map<Long, JobRef> found, long sequence) {
    JobRef job = proposals.current(found.get(sequence));
    if (job == null) {
      return null;
    }
    CurrentJob current = CurrentJob.of(proposals, job, found::get);
    return isSelected(request, current) ? current : null;
  }

  private boolean loads(Sweep request, JobRef job) {
    return switch (request.operation()) {
      case LIST_DEAD, LIST_WAITING, EXPORT, REDRIVE -> true;
      // Only its record has the ID that is still to be held.
      case DELETE_DEAD ->
          !request.dryRun()
              && leader.idHolders.rememberedUntilMillis(job) > leader.clock.wallMillis();
      case PURGE -> !request.dryRun() && leader.idHolders.mayShareId(job);
      case RETRY_NOW -> job.state() instanceof Waiting waiting && waiting.mayHaveDelayedPayload();
    };
  }

  private boolean applies(Operation operation, JobRef job) {
    return switch (operation) {
      case LIST_DEAD, REDRIVE, DELETE_DEAD -> job.isDead();
      case PURGE -> job.isUnfinished();
      case EXPORT -> JobViews.travels(job.state());
      case LIST_WAITING -> job.state() instanceof Waiting;
      case RETRY_NOW ->
          job.state() instanceof Waiting waiting && waiting.backsOffAt(leader.clock.wallMillis());
    };
  }

  private static boolean isNamed(Selection selection, TypeName name) {
    return (selection.type().isEmpty() || selection.type().equals(name.type()))
        && (selection.queue().isEmpty() || selection.queue().equals(name.queue()));
  }

  /** By all but its key, which never changes. */
  private boolean isSelected(Sweep request, CurrentJob current) {
    Selection selection = request.selection();
    JobRef job = current.job();
    long time = job.isUnfinished() ? current.enqueuedAtMillis() : job.atMillis();
    return leader.owns(job.hash())
        && applies(request.operation(), job)
        && isNamed(selection, job.name())
        && (selection.salvagedFromMillis() == null || job.statusOrInitial().isSalvaged())
        && time >= selection.earliestMillis()
        && leader.clock.believable(time) < selection.toMillis();
  }

  private void act(Call call, Sweep request, List<CurrentJob> current, byte[] cursor) {
    Operation operation = request.operation();
    List<JobRef> chosen = current.stream().map(CurrentJob::job).toList();
    List<CurrentJob> toLoad = current.stream().filter(job -> loads(request, job.job())).toList();
    notePurge(request, chosen);
    if (operation.lists() && !request.dryRun()) {
      lookups.replyWithJobs(call, current, "", operation == Operation.EXPORT, cursor);
    } else if (operation == Operation.REDRIVE) {
      CurrentJob.loadWithLineage(
          proposals,
          leader.reads,
          leader.topology().map(),
          toLoad,
          loaded -> redrive(call, request, chosen, loaded, cursor));
    } else if (operation == Operation.DELETE_DEAD && !toLoad.isEmpty()) {
      CurrentJob.load(
          proposals, leader.reads, toLoad, loaded -> delete(call, request, chosen, loaded, cursor));
    } else if (operation == Operation.RETRY_NOW) {
      retry(call, request, current, 0, cursor);
    } else if (request.dryRun()) {
      reply(call, request, chosen.size(), cursor);
    } else if (!toLoad.isEmpty()) {
      // A job's own record stays even if its payload is replaced during the read.
      List<JobRef> records = toLoad.stream().map(CurrentJob::job).toList();
      leader.reads.load(records, loaded -> purge(call, request, chosen, loaded, cursor));
    } else {
      chosen.forEach(job -> remove(request, job));
      reply(call, request, chosen.size(), cursor);
    }
  }

  /** It comes first in the log, so that no merge takes these jobs to have run. */
  private void notePurge(Sweep request, List<JobRef> jobs) {
    boolean deletes =
        request.operation() == Operation.PURGE || request.operation() == Operation.DELETE_DEAD;
    if (deletes && !request.dryRun() && !jobs.isEmpty()) {
      Changes.Range range = Objects.requireNonNull(proposals.range());
      proposals.setRange(range.purging(jobs, leader.clock.wallMillis()));
    }
  }

  /** Each job is counted by itself, since the next may go into another entry. */
  private void remove(Sweep request, JobRef job) {
    if (job.isDead()) {
      leader.idHolders.delete(job);
    } else {
      leader.idHolders.cancel(job);
    }
    bulkCalls.count(request.attempt(), 1);
  }

  private boolean endBackoff(Sweep request, JobRef job, long payloadDueAtMillis) {
    var event = new RetryNow(payloadDueAtMillis);
    return request.dryRun()
        ? leader.transitions.decide(job, event).accepted()
        : leader.transitions.apply(job, event);
  }

  /** After a read, gives those that are still selected as they are now, unless it redirects. */
  private void findAgain(
      Call call, Sweep request, Stream<JobRef> jobs, Consumer<List<CurrentJob>> done) {
    long[] sequences = jobs.mapToLong(JobRef::sequence).toArray();
    leader.reads.findWithVersions(
        sequences,
        found -> {
          if (!mayAct(request)) {
            call.redirect();
            return;
          }
          done.accept(
              Arrays.stream(sequences)
                  .mapToObj(sequence -> ifSelected(request, found, sequence))
                  .filter(Objects::nonNull)
                  .toList());
        });
  }

  /** Only a payload's record has its due time. One that is replaced meanwhile is read anew. */
  private void retry(Call call, Sweep request, List<CurrentJob> jobs, int before, byte[] cursor) {
    List<CurrentJob> toLoad = new ArrayList<>();
    int count = before;
    for (CurrentJob job : jobs) {
      if (loads(request, job.job())) {
        toLoad.add(job);
      } else if (endBackoff(request, job.job(), 0)) {
        count++;
        bulkCalls.count(request.attempt(), 1);
      }
    }
    int soFar = count;
    if (toLoad.isEmpty()) {
      reply(call, request, soFar, cursor);
      return;
    }
    Set<Long> read =
        toLoad.stream().map(job -> job.job().newestSequence()).collect(Collectors.toSet());
    CurrentJob.load(
        proposals,
        leader.reads,
        toLoad,
        loaded ->
            findAgain(
                call,
                request,
                toLoad.stream().map(CurrentJob::job),
                again -> {
                  List<CurrentJob> replaced = new ArrayList<>();
                  int retried = soFar;
                  for (CurrentJob current : again) {
                    JobRef job = current.job();
                    Job payload = loaded.get(job.sequence());
                    if (!read.contains(job.newestSequence())) {
                      replaced.add(current);
                    } else if (payload == null && !leader.isOnlyCopy()) {
                      call.redirect();
                      return;
                    } else if (payload != null && endBackoff(request, job, payload.dueAtMillis())) {
                      retried++;
                      bulkCalls.count(request.attempt(), 1);
                    }
                  }
                  retry(call, request, replaced, retried, cursor);
                }));
  }

  /** Cancels jobs, of which those that are loaded may share their IDs with other records. */
  private void purge(
      Call call, Sweep request, List<JobRef> chosen, Map<Long, Job> loaded, byte[] cursor) {
    Map<Long, ScopedId> ids = idsOf(loaded);
    leader.reads.findIds(
        ids.values().stream().distinct().toList(),
        jobsWithId -> {
          if (!mayAct(request)) {
            call.redirect();
            return;
          }
          Set<Long> cancelled = new HashSet<>();
          ids.forEach((sequence, id) -> {
            List<JobRef> sameId = proposals.withId(id, jobsWithId.of(id));
            for (JobRef job : sameId) {
              if (job.sequence() == sequence
                  && isSelected(request, CurrentJob.among(proposals, job, sameId))
                  && cancelled.add(sequence)) {
                leader.idHolders.cancel(job, id.id(), sameId);
                bulkCalls.count(request.attempt(), 1);
              }
            }
          });
          findAgain(
              call,
              request,
              chosen.stream().filter(job -> !cancelled.contains(job.sequence())),
              rest -> {
                rest.forEach(job -> remove(request, job.job()));
                reply(call, request, cancelled.size() + rest.size(), cursor);
              });
        });
  }

  private static Map<Long, ScopedId> idsOf(Map<Long, Job> loaded) {
    Map<Long, ScopedId> ids = new TreeMap<>();
    loaded.forEach((sequence, job) -> ids.put(sequence, ScopedId.of(job.queue(), job.id())));
    return ids;
  }

  /** Deletes dead letters, of which those that are loaded may still hold their IDs. */
  private void delete(
      Call call, Sweep request, List<JobRef> chosen, Map<Long, Job> loaded, byte[] cursor) {
    Map<Long, ScopedId> ids = idsOf(loaded);
    leader.reads.findIds(
        ids.values().stream().distinct().toList(),
        jobsWithId -> {
          if (!endsAt(request.lastHash())) {
            call.redirect();
            return;
          }
          int deleted = 0;
          for (JobRef found : chosen) {
            JobRef dead = proposals.current(found);
            if (dead != null && leader.store.contains(dead.sequence())) {
              ScopedId id = ids.get(dead.sequence());
              if (id == null) {
                leader.idHolders.delete(dead);
              } else {
                leader.idHolders.delete(dead, id.id(), proposals.withId(id, jobsWithId.of(id)));
              }
              deleted++;
              bulkCalls.count(request.attempt(), 1);
            }
          }
          reply(call, request, deleted, cursor);
        });
  }

  /** Works at quota, since each new job frees as much as it takes. */
  private void redrive(
      Call call, Sweep request, List<JobRef> asked, Map<Long, Job> loaded, byte[] cursor) {
    List<JobRef> chosen = asked.stream().filter(job -> loaded.containsKey(job.sequence())).toList();
    if ((chosen.size() < asked.size() && !leader.isOnlyCopy())
        || leader.group.isCongested()
        || leader.group.majorityRoom() == Room.RECLAIMING) {
      call.redirect();
      return;
    }
    List<Job> jobs =
        chosen.stream().map(job -> Objects.requireNonNull(loaded.get(job.sequence()))).toList();
    List<ScopedId> ids = jobs.stream().map(job -> ScopedId.of(job.queue(), job.id())).toList();
    leader.reads.findIds(
        ids,
        jobsWithId -> {
          if (!endsAt(request.lastHash())
              || (!leader.isOnlyCopy()
                  && ids.stream().anyMatch(id -> !jobsWithId.damagedWith(id).isEmpty()))) {
            call.redirect();
            return;
          }
          Set<ScopedId> redriven = new HashSet<>();
          for (int i = 0; i < jobs.size(); i++) {
            Job job = jobs.get(i);
            ScopedId id = ids.get(i);
            leader.removals.guard(call, id.hash());
            List<JobRef> sameId =
                proposals.withId(
                    id,
                    Stream.concat(jobsWithId.of(id).stream(), jobsWithId.damagedWith(id).stream())
                        .toList());
            if (request.dryRun() && followsAnother(request, chosen.get(i), sameId)) {
              continue;
            }
            if (canRedrive(chosen.get(i), sameId) && redriven.add(id) && !request.dryRun()) {
              leader.transitions.apply(chosen.get(i), new Redrive(job));
              leader.idHolders.forgetStandIns(sameId);
              bulkCalls.count(request.attempt(), 1);
            }
          }
          reply(call, request, redriven.size(), cursor);
        });
  }

  /** An ID is redriven once, but a dry run leaves no sign of that for its later steps. */
  private boolean followsAnother(Sweep request, JobRef dead, List<JobRef> sameId) {
    List<JobKey> keys = request.selection().keys();
    return sameId.stream()
        .filter(job -> job.sequence() < dead.sequence())
        .filter(job -> keys.isEmpty() || keys.contains(job.key()))
        .anyMatch(job -> isSelected(request, CurrentJob.among(proposals, job, sameId)));
  }

  private boolean canRedrive(JobRef dead, List<JobRef> sameId) {
    return leader.owns(dead.hash())
        && sameId.stream().noneMatch(JobRef::isUnfinished)
        && sameId.stream().anyMatch(job -> job.sequence() == dead.sequence());
  }

  private void reply(Call call, Sweep request, int own, byte[] cursor) {
    int count = Math.max(own, bulkCalls.countOf(request.attempt()));
    proposals.afterCommit(
        () -> call.reply(new ShardReply.Page(call.id(), count, List.of(), cursor)));
  }
}
