package io.tidewater.log.lead;

import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides enqueues: recognises resends and repeated IDs, and admits new jobs against the quota. */
final class Admission {
  /**
   * While jobs finish, room comes and goes many times a second, so a refusal is reported this long.
   */
  static final long REFUSING_MILLIS = 2_000;

  private static final int LOOKUPS_MAX = 4;
  private static final int JOBS_PER_LOOKUP = 256;
  private static final long HELD_BACK_MILLIS = 100;
  private static final long WARN_EVERY_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final EnqueueResult NO_ROOM =
      EnqueueResult.failed(
          Status.QUOTA_EXHAUSTED, "the disk quota is exhausted; enqueue resumes as jobs finish");
  private static final EnqueueResult NO_ROOM_IN_QUEUE =
      EnqueueResult.failed(
          Status.QUOTA_EXHAUSTED,
          "the queue's disk quota is exhausted; enqueue resumes as its jobs finish");

  private static final EnqueueResult IN_DOUBT =
      EnqueueResult.failed(
          Status.UNKNOWN, "a job that may have this ID is damaged, and awaits a peer's copy");

  private static final EnqueueResult HELD_BY_DAMAGED =
      EnqueueResult.failed(
          Status.INVALID, "id belongs to a job whose only copy is damaged; cancel that job first");

  private record Waiting(
      Call call,
      Enqueue request,
      List<ScopedId> ids,
      SqsCalls.@Nullable Lookup sqsCalls,
      long sinceMillis) {
    boolean isReady() {
      return sqsCalls == null || sqsCalls.isReady();
    }
  }

  private final ShardLeader leader;
  private final Proposals proposals;
  private final QueueQuotas queueQuotas;
  private final Resends resends;
  private final SqsRetries sqsRetries;
  private final Histogram times;
  private final int batchBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private int lookups;
  private long refusingUntilMillis = Long.MIN_VALUE;
  private long warnAtMillis = Long.MIN_VALUE;

  Admission(ShardLeader leader, Histogram times, int batchBytes) {
    this.times = times;
    this.leader = leader;
    this.batchBytes = batchBytes;
    proposals = leader.proposals;
    queueQuotas = new QueueQuotas(leader);
    resends = leader.resends;
    sqsRetries = leader.sqsRetries;
  }

  boolean isRefusing() {
    return leader.group.majorityRoom() == Room.EXHAUSTED
        || leader.clock.monotonicMillis() < refusingUntilMillis;
  }

  private EnqueueResult refuse() {
    refusingUntilMillis = leader.clock.monotonicMillis() + REFUSING_MILLIS;
    return NO_ROOM;
  }

  List<String> fullQueues() {
    return queueQuotas.fullQueues();
  }

  void receive(Call call, Enqueue request) {
    List<ScopedId> ids = new ArrayList<>(request.jobs().size());
    request.jobs().forEach(job -> ids.add(ScopedId.of(job.queue(), job.id())));
    waiting.add(
        new Waiting(
            call, request, ids, sqsRetries.lookUp(request), leader.clock.monotonicMillis()));
  }

  /** Requests that must wait stay here, and the server then stops reading their sockets. */
  void flush() {
    while (hasReady()
        && (lookups == 0 || (lookups < LOOKUPS_MAX && waiting.size() > JOBS_PER_LOOKUP / 8))
        && mayDecide()) {
      lookUpNextBatch(leader.majorityHasRoom());
    }
  }

  private boolean hasReady() {
    return !waiting.isEmpty() && waiting.element().isReady();
  }

  /** Whether a new job can be taken or refused now. */
  boolean mayDecide() {
    Room room = leader.group.majorityRoom();
    return proposals.hasRoomForJobs() && room != Room.RECLAIMING && room != Room.OVERRUN;
  }

  /** For a job that comes by no enqueue. Says which quota refuses it, or null. */
  @Nullable String admitCopy(NewJob job) {
    if (leader.group.majorityRoom() == Room.EXHAUSTED) {
      return refuse().message();
    }
    queueQuotas.recountIfDue();
    if (!queueQuotas.tryAdmit(job)) {
      return NO_ROOM_IN_QUEUE.message();
    }
    leader.counters.of(new TypeName(job.queue(), job.type())).countEnqueued();
    return null;
  }

  void tick() {
    queueQuotas.tick();
    long now = leader.clock.monotonicMillis();
    if (!waiting.isEmpty()
        && now - waiting.element().sinceMillis() > HELD_BACK_MILLIS
        && now >= warnAtMillis) {
      warnAtMillis = now + WARN_EVERY_MILLIS;
      String cause =
          lookups > 0 || !hasReady()
              ? "ID look-ups are slow"
              : leader.group.majorityRoom() == Room.RECLAIMING
                  ? "a majority is spilling or reclaiming space"
                  : "the log is being written as fast as it can be";
      LOG.info("shard {} is holding enqueues back: {}", leader.shard(), cause);
    }
  }

  private void lookUpNextBatch(boolean hasRoom) {
    List<Waiting> batch = new ArrayList<>();

    List<ScopedId> ids = new ArrayList<>();
    for (long bytes = 0; hasReady() && bytes < batchBytes && ids.size() < JOBS_PER_LOOKUP; ) {
      Waiting next = waiting.remove();
      batch.add(next);
      ids.addAll(next.ids());
      for (NewJob job : next.request().jobs()) {
        bytes += job.payload().length;
      }
    }
    lookups++;
    leader.reads.findIds(
        ids,
        jobsWithId -> {
          lookups--;
          batch.forEach(request -> decide(request, jobsWithId, hasRoom));
          proposals.flushIfFull();
        });
  }

  private void decide(Waiting next, IdMatches jobsWithId, boolean hasRoom) {
    for (ScopedId id : next.ids()) {
      if (!leader.owns(id.hash())) {
        next.call().redirect();
        return;
      }
      leader.removals.guard(next.call(), id.hash());
    }
    queueQuotas.recountIfDue();
    List<EnqueueResult> results = new ArrayList<>(next.ids().size());
    // A job that is left open will come again, and must not then follow a later one with its ID.
    Map<ScopedId, EnqueueResult> open = new HashMap<>();
    for (int i = 0; i < next.ids().size(); i++) {
      ScopedId id = next.ids().get(i);
      EnqueueResult result = open.isEmpty() ? null : open.get(id);
      if (result == null) {
        result = decide(next, i, jobsWithId, hasRoom);
      }
      if (result.status() == Status.UNKNOWN) {
        open.put(id, result);
      }
      results.add(result);
    }
    proposals.afterCommit(() -> {
      times.add(leader.clock.monotonicMillis() - next.sinceMillis(), results.size());
      next.call().reply(new ShardReply.Enqueued(next.call().id(), results));
    });
  }

  private EnqueueResult decide(Waiting next, int i, IdMatches jobsWithId, boolean hasRoom) {
    Enqueue request = next.request();
    NewJob job = request.jobs().get(i);
    String problem = Limits.check(job);
    if (problem != null) {
      return EnqueueResult.failed(Status.INVALID, problem);
    }

    if (next.sqsCalls() != null && sqsRetries.isSaved(request.originOf(i), next.sqsCalls())) {
      return EnqueueResult.SAVED;
    }
    EnqueueResult earlier = resends.recognise(request, i);
    if (earlier != null) {
      LOG.debug("shard {} recognised a resend", leader.shard());
      if (job.runsAgain()) {
        answerAfterDrops(next);
      }
      return earlier;
    }
    long now = leader.clock.wallMillis();
    if (job.dueAtMillis() > now + Limits.DELAY_MILLIS_MAX) {
      return EnqueueResult.failed(
          Status.INVALID, "due_at_ms must be within ten years, got " + job.dueAtMillis());
    }
    ScopedId id = next.ids().get(i);
    List<JobRef> sameId = proposals.withId(id, jobsWithId.of(id));
    JobRef replaced =
        job.runsAgain()
            ? sameId.stream().filter(JobRef::isUnfinished).findAny().orElse(null)
            : null;
    if (replaced != null && !replaced.name().type().equals(job.type())) {
      String why =
          "if_running cannot change a job's type, and this ID's is " + replaced.name().type();
      return resends.turnedDown(request, i, EnqueueResult.failed(Status.INVALID, why));
    }
    JobRef existing = job.runsAgain() ? null : leader.idHolders.among(sameId);
    List<JobRef> damaged = jobsWithId.damagedWith(id);
    boolean inDoubt =
        !damaged.isEmpty() && leader.idHolders.among(proposals.withId(id, damaged)) != null;
    if (existing != null || inDoubt || !hasRoom || !queueQuotas.tryAdmit(job)) {
      if (inDoubt && leader.isOnlyCopy()) {
        return resends.turnedDown(request, i, HELD_BY_DAMAGED);
      }
      return resends.turnedDown(
          request,
          i,
          existing != null
              ? EnqueueResult.duplicateOf(job.queue(), existing.name().type())
              : inDoubt ? IN_DOUBT : hasRoom ? NO_ROOM_IN_QUEUE : refuse());
    }
    // The clock rounds down, so a delay gains a millisecond in order never to end early.
    long dueAt =
        Math.max(job.delayMillis() == 0 ? now : now + job.delayMillis() + 1, job.dueAtMillis());
    if (replaced == null) {
      add(job, dueAt, sameId);
    } else {
      // Salvage tells the newer of two records by this time.
      long enqueuedAt = Math.max(now, replaced.enqueuedAtMillis() + 1);
      Job payload = Job.of(job, enqueuedAt, dueAt);
      leader.transitions.apply(replaced, new Replace(payload, proposals.nextSequence()));
    }
    if (job.runsAgain()) {
      answerAfterDrops(next);
    }
    sqsRetries.saved(request.originOf(i));
    return resends.stored(
        request,
        i,
        replaced == null
            ? EnqueueResult.SAVED
            : EnqueueResult.duplicateOf(job.queue(), job.type()));
  }

  /** A dispatcher may have an older payload in its buffer, even one that has been cancelled. */
  private void answerAfterDrops(Waiting next) {
    next.call().answeredThrough(leader.relay()::afterDrops);
  }

  /**
   * Makes a tick's job, unless a producer has used its ID. Nobody could retry it, so no queue's
   * quota refuses it.
   */
  void admitScheduled(NewJob job, long tickMillis, ScopedId id, IdMatches jobsWithId) {
    List<JobRef> sameId = proposals.withId(id, jobsWithId.of(id));
    if (leader.idHolders.among(sameId) == null) {
      add(job, tickMillis + job.delayMillis(), sameId);
    }
  }

  private void add(NewJob job, long dueAtMillis, List<JobRef> sameId) {
    long now = leader.clock.wallMillis();
    proposals.add(Job.of(job, now, Math.max(now, dueAtMillis)));
    leader.idHolders.forgetStandIns(sameId);
    leader.counters.of(new TypeName(job.queue(), job.type())).countEnqueued();
  }
}
