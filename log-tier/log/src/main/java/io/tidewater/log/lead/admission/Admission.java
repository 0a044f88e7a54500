package io.tidewater.log.lead.admission;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.IdHolders;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.RowReceipts;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.stats.Counters;
import io.tidewater.log.life.Edits;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides enqueues: recognises resends and repeated IDs, and admits new jobs against the quota. */
public final class Admission {
  /**
   * While jobs finish, room comes and goes many times a second, so a refusal is reported this long.
   */
  static final long REFUSING_MILLIS = 2_000;

  /** About what the disk quota counts for a job's rows and status. */
  private static final int DISK_BYTES_PER_JOB = 256;

  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final String TICK_IN_DOUBT =
      "salvaged: its shard lost every copy, and may have made this tick's job before";
  private static final EnqueueResult NO_ROOM =
      EnqueueResult.failed(
          Status.QUOTA_EXHAUSTED, "the disk quota is exhausted; enqueue resumes as jobs finish");
  private static final EnqueueResult NO_ROOM_IN_QUEUE =
      EnqueueResult.failed(
          Status.QUOTA_EXHAUSTED,
          "the queue's disk quota is exhausted; enqueue resumes as its jobs finish");

  private static final EnqueueResult BEHIND_ANOTHER_ROW =
      EnqueueResult.failed(Status.QUOTA_EXHAUSTED, "an earlier row of its key or ID is not saved");

  private static final EnqueueResult FORBIDDEN =
      EnqueueResult.failed(Status.FORBIDDEN, "its token had no produce right for it");

  private static final EnqueueResult IN_DOUBT =
      EnqueueResult.failed(
          Status.UNKNOWN, "a job that may have this ID is damaged, and awaits a peer's copy");

  private static final EnqueueResult HELD_BY_DAMAGED =
      EnqueueResult.failed(
          Status.INVALID, "id belongs to a job whose only copy is damaged; cancel that job first");

  private static final EnqueueResult QUOTA_IN_DOUBT =
      EnqueueResult.failed(
          Status.UNKNOWN,
          "the queue may be at its quota, and some shard does not say what it holds");

  /**
   * No answer, and nothing is recorded. The job is to be decided again after {@link #awaitQuota}.
   */
  public static final EnqueueResult AWAITS_QUOTA =
      EnqueueResult.failed(Status.UNKNOWN, "it awaits its queue's quota");

  /** Likewise, until {@link RepeatedMessages#read}. */
  static final EnqueueResult AWAITS_NAME =
      EnqueueResult.failed(Status.UNKNOWN, "it awaits the message that it repeats");

  /**
   * A request, with the hashes of its IDs and what the index knows of its SQS calls.
   *
   * @param receipts by their places, the IDs of the receipts of jobs that are an outbox's rows.
   *     Under the complement of a place is that of the row which its job follows
   */
  record Arrival(
      Call call,
      Enqueue request,
      List<ScopedId> ids,
      Map<Integer, ScopedId> receipts,
      SqsCalls.@Nullable Lookup sqsCalls,
      RepeatedMessages repeated) {}

  private final Group group;
  private final Proposals proposals;
  private final Transitions transitions;
  private final IdHolders idHolders;
  private final QueueQuotas queueQuotas;
  private final Resends resends;
  private final SqsRetries sqsRetries;
  private final RowReceipts receipts;
  private final Counters counters;
  private final Supplier<ShardLeader.Listener> relay;
  private final BooleanSupplier isOnlyCopy;
  private final Clock clock;
  private long refusingUntilMillis = Long.MIN_VALUE;

  public Admission(
      Group group,
      Proposals proposals,
      Transitions transitions,
      IdHolders idHolders,
      QueueQuotas queueQuotas,
      Resends resends,
      SqsRetries sqsRetries,
      RowReceipts receipts,
      Counters counters,
      Supplier<ShardLeader.Listener> relay,
      BooleanSupplier isOnlyCopy,
      Clock clock) {
    this.group = group;
    this.proposals = proposals;
    this.transitions = transitions;
    this.idHolders = idHolders;
    this.queueQuotas = queueQuotas;
    this.resends = resends;
    this.sqsRetries = sqsRetries;
    this.receipts = receipts;
    this.counters = counters;
    this.relay = relay;
    this.isOnlyCopy = isOnlyCopy;
    this.clock = clock;
  }

  public boolean isRefusing() {
    return group.majorityRoom() == Room.EXHAUSTED || clock.monotonicMillis() < refusingUntilMillis;
  }

  private EnqueueResult refuse() {
    refusingUntilMillis = clock.monotonicMillis() + REFUSING_MILLIS;
    return NO_ROOM;
  }

  /** Whether a new job can be taken or refused now. */
  public boolean mayDecide() {
    Room room = group.majorityRoom();
    return proposals.hasRoomForJobs() && room != Room.RECLAIMING && room != Room.OVERRUN;
  }

  /** Takes room for the copy of a job that is moved, or else says why not. */
  public @Nullable EnqueueResult admitCopy(CurrentJob moved, NewJob job) {
    long now = clock.wallMillis();
    Job copy = Job.of(job, now, now);
    Obstacle obstacle = obstacleToExchange(moved, List.of(copy));
    if (obstacle != null) {
      return obstacle.result();
    }
    queueQuotas.admit(copy);
    counters.uses().log(job.queue());
    counters.of(new TypeName(job.queue(), job.type())).countEnqueued();
    return null;
  }

  /** Why some jobs cannot be added now, and the queue that it concerns. */
  public record Obstacle(String queue, EnqueueResult result) {}

  /** For jobs that are added all or none, as another ends. See {@link Exchange}. */
  public @Nullable Obstacle obstacleToExchange(CurrentJob ended, List<Job> jobs) {
    if (group.majorityRoom() == Room.EXHAUSTED) {
      Exchange onDisk = Exchange.of(ended.job().length(), jobs, DISK_BYTES_PER_JOB);
      double used = group.majorityReserveUsed();
      if (onDisk.grows() ? used >= onDisk.reserveShare() : used > 1) {
        return new Obstacle("", refuse());
      }
    }
    for (List<Job> ofQueue :
        jobs.stream()
            .collect(Collectors.groupingBy(Job::queue, TreeMap::new, Collectors.toList()))
            .values()) {
      EnqueueResult result = resultOf(queueQuotas.consider(ended, ofQueue));
      if (result != null) {
        return new Obstacle(ofQueue.getFirst().queue(), result);
      }
    }
    return null;
  }

  /** It commits with its parent's end. */
  public void addFollowUp(JobRef parent, Job job, boolean isForBackup) {
    queueQuotas.admit(job);
    proposals.addFollowUp(parent, job, isForBackup);
    noteAdded(job);
  }

  private @Nullable EnqueueResult takeQueueRoom(Job job) {
    return resultOf(queueQuotas.take(job));
  }

  private static @Nullable EnqueueResult resultOf(QueueQuotas.Verdict verdict) {
    return switch (verdict) {
      case ADMITTED -> null;
      case REFUSED -> NO_ROOM_IN_QUEUE;
      case WAITS -> AWAITS_QUOTA;
      case UNKNOWN -> QUOTA_IN_DOUBT;
    };
  }

  /** See {@link QueueQuotas#await}. */
  public void awaitQuota(String queue, Runnable retry) {
    queueQuotas.await(queue, retry);
  }

  /** For an {@link Arrival}. */
  Map<Integer, ScopedId> receiptsOf(Enqueue request, List<ScopedId> ids) {
    if (request.origins() == null) {
      return Map.of();
    }
    Map<Integer, ScopedId> found = new HashMap<>();
    for (int i = 0; i < ids.size(); i++) {
      Origin.Row row = request.originOf(i).row();
      if (row != null) {
        ScopedId job = ids.get(i);
        found.put(i, receipts.idOf(new RowReceipt(job.queue(), job.hash(), row.identity())));
        Long follows = row.follows();
        if (follows != null) {
          found.put(~i, receipts.idOf(new RowReceipt(job.queue(), job.hash(), follows)));
        }
      }
    }
    return found;
  }

  /**
   * Decides one of a request's jobs.
   *
   * @param refusal that of an earlier job of the request with the same ID. This one must not be
   *     stored then, or a resend could store the earlier one over it
   */
  EnqueueResult decide(
      Arrival next, int i, IdMatches jobsWithId, boolean hasRoom, @Nullable EnqueueResult refusal) {
    Enqueue request = next.request();
    NewJob job = request.jobs().get(i);
    String problem = Limits.check(job);

    if (problem != null) {
      return EnqueueResult.failed(Status.INVALID, problem);
    }

    EnqueueResult ofOtherTry = sqsRetries.recognise(request, i, next.sqsCalls());
    EnqueueResult earlier = ofOtherTry != null ? ofOtherTry : resends.recognise(request, i);
    Origin.Row row = request.originOf(i).row();
    ScopedId receipt = row == null ? null : next.receipts().get(i);
    if (earlier == null && row != null && receipt != null) {
      earlier = receipts.recognise(row, receipt, jobsWithId);
    }
    if (earlier != null) {
      LOG.debug("shard {} recognised a resend", request.shard());
      if (job.runsAgain()) {
        answerAfterDrops(next);
      }
      return earlier;
    }
    if (request.isForbidden(i)) {
      return resends.turnedDown(request, i, FORBIDDEN);
    }
    if (receipt == null) {
      return decideNew(next, i, jobsWithId, hasRoom, refusal);
    }
    ScopedId before = next.receipts().get(~i);
    if (before != null && !receipts.has(before, jobsWithId)) {
      return resends.turnedDown(request, i, BEHIND_ANOTHER_ROW);
    }
    // Even a duplicate leaves a receipt, so every row needs room.
    long now = clock.wallMillis();
    EnqueueResult obstacle =
        hasRoom ? resultOf(queueQuotas.consider(Job.of(job, now, now))) : refuse();
    if (obstacle != null) {
      return obstacle.equals(AWAITS_QUOTA) ? obstacle : resends.turnedDown(request, i, obstacle);
    }
    EnqueueResult result = decideNew(next, i, jobsWithId, hasRoom, refusal);
    receipts.issue(receipt, job.type(), result, queueQuotas::admit);
    return result;
  }

  /** For a job that is no copy of one which was decided before. */
  private EnqueueResult decideNew(
      Arrival next, int i, IdMatches jobsWithId, boolean hasRoom, @Nullable EnqueueResult refusal) {
    Enqueue request = next.request();
    NewJob job = request.jobs().get(i);
    long now = clock.wallMillis();
    String objection = objectionTo(job);
    if (objection != null) {
      return resends.turnedDown(request, i, EnqueueResult.failed(Status.INVALID, objection));
    }
    ScopedId id = next.ids().get(i);
    List<JobRef> sameId = proposals.withId(id, jobsWithId.of(id));
    JobRef replaced =
        job.runsAgain()
            ? sameId.stream().filter(JobRef::isUnfinished).findAny().orElse(null)
            : null;
    String why = replaced == null ? null : whyNotReplace(replaced, job);
    if (why != null) {
      return resends.turnedDown(request, i, EnqueueResult.failed(Status.INVALID, why));
    }
    JobRef existing = job.runsAgain() ? null : idHolders.among(sameId);
    List<JobRef> damaged = jobsWithId.damagedWith(id);
    boolean inDoubt = !damaged.isEmpty() && idHolders.among(proposals.withId(id, damaged)) != null;
    if (inDoubt && isOnlyCopy.getAsBoolean()) {
      return resends.turnedDown(request, i, HELD_BY_DAMAGED);
    }
    if (existing != null) {
      if (hasRoom) {
        repeatEndOfPart(job, existing, now);
      }
      return duplicate(next, i, CurrentJob.among(proposals, existing, sameId));
    }
    // A dead letter holds no ID, but must hear that it has passed on.
    if (jobsWithId.hasUnreadable(id)) {
      inDoubt |= !isOnlyCopy.getAsBoolean();
      sameId = proposals.withId(id, jobsWithId.withUnreadable(id));
    }
    if (inDoubt || !hasRoom) {
      return resends.turnedDown(request, i, inDoubt ? IN_DOUBT : refuse());
    }
    long dueAt = dueAtMillis(job, now);
    Long bound = job.maxDelayMillis();
    Edits edits = null;
    if (bound != null) {
      edits = editsOf(replaced, sameId, dueAt, bound, now);
      dueAt = edits.bound(dueAt, bound, now);
    }
    // Salvage tells the newer of two records by this time.
    long enqueuedAt = replaced == null ? now : Math.max(now, replaced.enqueuedAtMillis() + 1);
    Job stored = transitions.finalJobs().withBatch(Job.of(job, enqueuedAt, dueAt), job.awaits());
    EnqueueResult obstacle =
        refusal != null
            ? refusal
            : takeQueueRoom(replaced == null ? stored : stored.asVersion(proposals.nextSequence()));
    if (obstacle != null) {
      return obstacle.equals(AWAITS_QUOTA) ? obstacle : resends.turnedDown(request, i, obstacle);
    }
    if (replaced == null) {
      add(stored, sameId);
    } else {
      transitions.apply(replaced, new Replace(stored, proposals.nextSequence(), edits));
    }
    if (job.runsAgain()) {
      idHolders.followLetters(sameId, Sequel.REPLACEMENT);
      answerAfterDrops(next);
    }
    sqsRetries.saved(request, i);
    return resends.stored(
        request,
        i,
        replaced == null
            ? EnqueueResult.SAVED.withBatch(stored.handle())
            : EnqueueResult.duplicateOf(job.queue(), job.type()));
  }

  /** What is wrong with a job by this shard's time and policies, or null. */
  public @Nullable String objectionTo(NewJob job) {
    return job.dueAtMillis() != 0
            && job.dueAtMillis() > clock.wallMillis() + Limits.DELAY_MILLIS_MAX
        ? "due_at_ms must be within ten years, got " + job.dueAtMillis()
        : transitions.policies().objectionTo(job);
  }

  public long dueAtMillis(NewJob job, long nowMillis) {
    long delayMillis = transitions.policies().delayMillis(job);
    // The clock rounds down, so a delay gains a millisecond in order never to end early.
    return Math.max(delayMillis == 0 ? nowMillis : nowMillis + delayMillis + 1, job.dueAtMillis());
  }

  private Edits editsOf(
      @Nullable JobRef replaced,
      List<JobRef> sameId,
      long dueAtMillis,
      long maxDelayMillis,
      long nowMillis) {
    return replaced == null
        ? new Edits(nowMillis, null)
        : Edits.after(
            replaced.state(),
            CurrentJob.among(proposals, replaced, sameId).enqueuedAtMillis(),
            atDispatcher(replaced),
            dueAtMillis,
            maxDelayMillis,
            nowMillis);
  }

  private Edits.AtDispatcher atDispatcher(JobRef job) {
    if (!relay.get().mayBeDispatched(job.sequence())) {
      return Edits.AtDispatcher.NONE;
    }
    return relay.get().hasSentNewest(job) ? Edits.AtDispatcher.NEWEST : Edits.AtDispatcher.ANY;
  }

  private EnqueueResult duplicate(Arrival next, int i, CurrentJob holder) {
    NewJob job = next.request().jobs().get(i);
    SqsMessage.Name name = job.sqs() == null ? null : next.repeated().nameOf(holder);
    if (job.sqs() != null && name == null) {
      return AWAITS_NAME;
    }
    BatchState batch = job.awaits() == null ? null : holder.job().facts().state();
    BatchHandle handle =
        batch == null ? null : batch.batch().handle(job.queue(), holder.job().hash());
    // An entry may end before the answer, but not between that and the note of its call.
    EnqueueResult result =
        resends.turnedDown(
            next.request(),
            i,
            EnqueueResult.duplicateOf(job.queue(), holder.job().name().type()).withBatch(handle));
    sqsRetries.answered(next.request(), i, name);
    return name == null ? result : result.named(name);
  }

  /**
   * A promoted standby or a merge may hold a part's ID, while its batch lacks its end. The part
   * cannot run again, so its duplicate has the batch count it, or ask. Twice does no harm.
   */
  private void repeatEndOfPart(NewJob job, JobRef holder, long now) {
    boolean isCompleted =
        holder.state() instanceof Remembered(_, Remembered.After after)
            && after == Remembered.After.COMPLETION;
    if ((isCompleted || (!holder.isUnfinished() && transitions.finalJobs().callsRoll()))
        && PartId.parse(job.id()) != null
        // An unapplied record of the ID has a debt already, and a later one would hide it.
        && proposals.addedWithId(job.queue(), job.id()) == null) {
      var bare = new Job(job.id(), job.queue(), job.type(), now, now, Map.of(), new byte[0]);
      transitions.addDebt(bare, isCompleted ? PartEnd.COMPLETED : PartEnd.PENDING);
    }
  }

  /** A job keeps its place in line. */
  private static @Nullable String whyNotReplace(JobRef old, NewJob job) {
    String cannot = "if_running cannot change a job's ";
    if (!old.name().type().equals(job.type())) {
      return cannot + "type, and this ID's is " + old.name().type();
    }
    if (old.facts().state() != null) {
      return "if_running cannot change a job that has parts";
    }
    if (old.name().priority() != job.priority()) {
      return cannot + "priority, and this ID's is " + old.name().priority().word();
    }
    return old.tenant() == Tenants.numberOf(job.tenant()) ? null : cannot + "tenant";
  }

  /** A dispatcher may have an older payload in its buffer, even one that has been cancelled. */
  private void answerAfterDrops(Arrival next) {
    next.call().answeredThrough(relay.get()::afterDrops);
  }

  /**
   * Makes a tick's job, unless a producer has used its ID. Nobody could retry it, so no queue's
   * quota refuses it. One that is {@code inDoubt} may have run, and becomes a salvaged dead letter.
   */
  void admitScheduled(
      NewJob job, long tickMillis, boolean inDoubt, ScopedId id, IdMatches jobsWithId) {
    List<JobRef> sameId = proposals.withId(id, jobsWithId.withUnreadable(id));
    if (idHolders.among(sameId) == null) {
      long now = clock.wallMillis();
      Job made = Job.of(job, now, Math.max(now, tickMillis + job.delayMillis()));
      if (!inDoubt) {
        add(made, sameId);
      } else if (sameId.isEmpty()) {
        proposals.restore(made, Dead.of(Waiting.of(made), Cause.SALVAGED, TICK_IN_DOUBT, now));
      }
    }
  }

  private void add(Job job, List<JobRef> sameId) {
    proposals.add(job);
    noteAdded(job);
    idHolders.followLetters(sameId, Sequel.ANOTHER_JOB);
    idHolders.forgetStandIns(sameId);
  }

  private void noteAdded(Job job) {
    transitions.finalJobs().begin(job);
    relay.get().expectJobOf(job.queue());
    counters.uses().log(job.queue());
    counters.of(new TypeName(job.queue(), job.type())).countEnqueued();
  }
}
