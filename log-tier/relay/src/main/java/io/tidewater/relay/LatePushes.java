package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Pushes two kinds of job that could not go out with their commit, and should not wait for a pull.
 * One has just got its order key's turn, and a pull would add a round trip to every job of a busy
 * key. The other came to a new leader, which serves no pull until it knows where the older jobs
 * are.
 */
final class LatePushes {
  private record Push(JobRef job, Dispatched out, long round) {}

  private final ShardLeader leader;
  private final Lanes lanes;
  private final InFlight inFlight;
  private final Clock clock;
  private final LongArrayList noted = new LongArrayList();
  private final LongArrayQueue fresh = new LongArrayQueue();
  private long loadingBytes;

  LatePushes(ShardLeader leader, Lanes lanes, InFlight inFlight, Clock clock) {
    this.leader = leader;
    this.lanes = lanes;
    this.inFlight = inFlight;
    this.clock = clock;
  }

  /** For a job that has just been put in its lane, if it belongs in one. */
  void noteTurn(JobRef job) {
    if (job.keyed() != null && mayStart(job)) {
      noted.addLong(job.sequence());
    }
  }

  /** For a job of this term that found no session or no credit. It is kept until there are. */
  void noteFresh(JobRef job) {
    fresh.addLong(job.sequence());
  }

  /** Pulls will find them from now on. */
  void forgetFresh() {
    fresh.clear();
  }

  private boolean mayStart(JobRef job) {
    return job.isInLane() && !job.isLeased() && job.isDue(clock.wallMillis());
  }

  /** Precedes the review of the lanes, which would announce these jobs. */
  void flush(BooleanSupplier isStopped) {
    if (noted.isEmpty() && fresh.isEmpty()) {
      return;
    }
    List<Push> pushes = new ArrayList<>();
    noted.forEachOrderedLong(sequence -> {
      JobRef job = waiting(sequence);
      if (job != null) {
        chooseTurn(job, pushes);
      }
    });
    noted.clear();
    chooseFresh(pushes);
    if (pushes.isEmpty()) {
      return;
    }
    leader
        .reads()
        .promptly()
        .load(
            pushes.stream().map(Push::job).toList(),
            loaded -> {
              if (!isStopped.getAsBoolean()) {
                pushes.forEach(push -> send(push, loaded.get(push.job.sequence())));
              }
            });
  }

  private @Nullable JobRef waiting(long sequence) {
    JobRef job = leader.store().resident(sequence);
    return job != null
            && mayStart(job)
            && !inFlight.contains(sequence)
            && leader.mayRelay(job)
            && !leader.expiry().isOverdue(job)
        ? job
        : null;
  }

  private void chooseTurn(JobRef job, List<Push> pushes) {
    Lane lane = lanes.lane(job.name());
    Session target = lane.isHeld() || lane.isDue() ? null : lane.queue().target();
    if (target != null && lane.queue().feeds(target) && hasCredit(target, job)) {
      pushes.add(choose(job, lane, target));
    }
  }

  private void chooseFresh(List<Push> pushes) {
    for (; !fresh.isEmpty(); fresh.pollLong()) {
      JobRef job = waiting(fresh.peekLong());
      Lane lane = job == null ? null : lanes.lane(job.name());
      if (job != null && lane != null && !lane.isHeld()) {
        Session target = lane.queue().target();
        if (target == null || !hasCredit(target, job)) {
          return;
        }
        pushes.add(choose(job, lane, target));
      }
    }
  }

  private boolean hasCredit(Session target, JobRef job) {
    return target.hasCreditFor(loadingBytes + Picks.estimatedWeight(job));
  }

  private Push choose(JobRef job, Lane lane, Session target) {
    lane.remove(job);
    Dispatched out = inFlight.add(target, lane.queue(), job);
    out.setLoading(true);
    loadingBytes += Picks.estimatedWeight(job);
    return new Push(job, out, target.round());
  }

  @SuppressWarnings("ReferenceEquality") // A changed job has a new JobRef.
  private void send(Push push, @Nullable Job record) {
    loadingBytes -= Picks.estimatedWeight(push.job);
    Session session = push.out.session();
    if (session.isInRound(push.round) && inFlight.get(push.job.sequence()) == push.out) {
      push.out.setLoading(false);
      if (record == null
          || push.out.job() != push.job
          || !session.tryPush(push.out, Puller.relayed(push.job, record))) {
        inFlight.takeBack(session, push.job.sequence());
      }
    }
  }
}
