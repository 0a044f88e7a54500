package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The jobs that one pull has chosen, which count as in flight from then on. */
final class Picks {
  enum Result {
    CHOSEN,
    /** It returns to the lane when whatever has it lets go. */
    PASSED_OVER,
    /** It waits on, and so must those behind it. */
    LEFT
  }

  private final ShardLeader leader;
  private final InFlight inFlight;
  private final Lanes lanes;
  private final Lane lane;
  private final @Nullable Session session;
  private final List<JobRef> jobs = new ArrayList<>();
  private final Map<Long, Job> edits = new HashMap<>();
  private long editBytesLeft;
  private long bytesLeft;
  private int nextBytes;
  private boolean outOfRoom;
  private int handedOver;

  Picks(Relay relay, Lane lane, @Nullable Session session, long bytesMax) {
    this.lane = lane;
    lanes = relay.lanes();
    this.session = session;
    leader = relay.leader();
    inFlight = relay.inFlight();
    bytesLeft = bytesMax;
    editBytesLeft = bytesMax;
  }

  List<JobRef> jobs() {
    return jobs;
  }

  /** The weight of a job that was left because it alone is too much; else 0. */
  int nextBytes() {
    return nextBytes;
  }

  /** How many jobs it has left to limited tenants' lanes. */
  int handedOver() {
    return handedOver;
  }

  boolean isOutOfRoom() {
    return outOfRoom;
  }

  /** Keeps the payload that a chosen job is being given, as edits may come faster than reads. */
  void edited(JobRef job) {
    Job older = edits.remove(job.sequence());
    editBytesLeft += older == null ? 0 : older.weightBytes();
    Job payload = leader.applying(job.newestSequence());
    if (payload != null && payload.weightBytes() <= editBytesLeft) {
      editBytesLeft -= payload.weightBytes();
      edits.put(job.sequence(), payload);
    }
  }

  /** Null unless it was given its newest payload since it was chosen, and may start. */
  @Nullable Job editOf(JobRef job, long nowMillis) {
    return job.state() instanceof JobState.Waiting && job.isDue(nowMillis)
        ? edits.get(job.sequence())
        : null;
  }

  /** Chooses a due job, unless there are {@code jobsMax} already. */
  Result offer(JobRef job, int jobsMax) {
    Result result = dismiss(job);
    if (result != null) {
      return result;
    }
    // A later payload's size may be known only when it is loaded.
    int bytes = job.version() == null ? estimatedWeight(job) : 0;
    if (jobs.size() >= jobsMax || bytes > bytesLeft) {
      nextBytes = jobs.isEmpty() && jobsMax > 0 ? bytes : 0;
      outOfRoom |= jobs.size() < jobsMax;
      return Result.LEFT;
    }
    bytesLeft -= bytes;
    jobs.add(job);
    inFlight.add(Objects.requireNonNull(session), lane.queue(), job).loadFor(this);
    return Result.CHOSEN;
  }

  /** Ends a lease or a job whose time is up. Null if the job may be chosen. */
  @Nullable Result dismiss(JobRef job) {
    Result result = dismiss(job, leader, inFlight);
    if (result != Result.PASSED_OVER && lanes.handsOver(lane, job)) {
      handedOver++;
      return Result.PASSED_OVER;
    }
    return result;
  }

  static @Nullable Result dismiss(JobRef job, ShardLeader leader, InFlight inFlight) {
    if (inFlight.contains(job.sequence()) || !leader.mayRelay(job)) {
      return Result.PASSED_OVER;
    }
    if (job.isLeased()) {
      leader.expiry().endLeaseIfOver(job);
      return Result.PASSED_OVER;
    }
    if (leader.expiry().isOverdue(job)) {
      return leader.expiry().tryExpire(job) ? Result.PASSED_OVER : Result.LEFT;
    }
    return null;
  }

  /** Near {@link Job#weightBytes}, which is known only once the job is read. */
  static int estimatedWeight(JobRef job) {
    return job.length()
        + (job.tenantIfAny() == null ? 256 : 448)
        + job.name().queue().length()
        + job.name().type().length();
  }
}
