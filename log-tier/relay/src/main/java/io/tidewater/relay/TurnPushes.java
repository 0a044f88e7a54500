package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sends on the jobs that have just got their keys' turns, as fresh ones are. To be announced and
 * pulled would add a round trip to every job of a busy key.
 */
final class TurnPushes {
  private record Push(JobRef job, Dispatched out, long round) {}

  private final ShardLeader leader;
  private final Lanes lanes;
  private final InFlight inFlight;
  private final Clock clock;
  private final LongArrayList noted = new LongArrayList();
  private long loadingBytes;

  TurnPushes(ShardLeader leader, Lanes lanes, InFlight inFlight, Clock clock) {
    this.leader = leader;
    this.lanes = lanes;
    this.inFlight = inFlight;
    this.clock = clock;
  }

  /** For a job that has just been put in its lane, if it belongs in one. */
  void note(JobRef job) {
    if (job.keyed() != null && mayStart(job)) {
      noted.addLong(job.sequence());
    }
  }

  private boolean mayStart(JobRef job) {
    return job.isInLane() && !job.isLeased() && job.isDue(clock.wallMillis());
  }

  /** Precedes the review of the lanes, which would announce these jobs. */
  void flush(BooleanSupplier isStopped) {
    if (noted.isEmpty()) {
      return;
    }
    List<Push> pushes = new ArrayList<>();
    noted.forEachOrderedLong(sequence -> {
      JobRef job = leader.store().resident(sequence);
      if (job != null && mayStart(job) && !inFlight.contains(sequence)) {
        choose(job, pushes);
      }
    });
    noted.clear();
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

  private void choose(JobRef job, List<Push> pushes) {
    Lane lane = lanes.lane(job.name());
    Session target = lane.isHeld() || lane.isDue() ? null : lane.queue().target();
    if (target != null
        && lane.queue().feeds(target)
        && target.hasCreditFor(loadingBytes + job.length())
        && leader.mayRelay(job)
        && !leader.expiry().isOverdue(job)) {
      lane.remove(job);
      Dispatched out = inFlight.add(target, lane.queue(), job);
      out.setLoading(true);
      loadingBytes += job.length();
      pushes.add(new Push(job, out, target.round()));
    }
  }

  @SuppressWarnings("ReferenceEquality") // A changed job has a new JobRef.
  private void send(Push push, @Nullable Job record) {
    loadingBytes -= push.job.length();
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
