package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends one round's dispatcher, against its credit, the jobs of {@linkplain Lane#isYoung young}
 * lanes: those that missed their push in a pause or a failover, and those that have just fallen
 * due. They go in the shard's order, whatever their types, so one read serves thousands of lanes
 * and none of them waits among a backlog's pulls.
 *
 * <p>A job stays in its lane until there is credit for it. A lane that the stream cannot serve is
 * announced and pulled.
 */
final class JobStream {
  /** Enqueues wait while they are chosen, and again while they are sent. */
  private static final int JOBS_PER_READ_MAX = 1_024;

  private static final long LOADING_BYTES_MAX = 8 << 20;

  /** The dispatcher does not know what waits here, so it cannot put higher priorities first. */
  private static final Comparator<JobRef> ORDER =
      Comparator.<JobRef>comparingInt(job -> job.name().priority().position())
          .thenComparing(JobRef.BY_DUE_TIME);

  /** {@code first} was the lane's next job when it took this place. */
  private record Place(Lane lane, JobRef first) {}

  private record Chosen(JobRef job, Dispatched out) {}

  /** A read of chosen jobs that is under way. */
  private static final class Load {
    final List<Runnable> waiters = new ArrayList<>(0);
  }

  private final Relay relay;
  private final ShardLeader leader;
  private final InFlight inFlight;
  private final Session session;
  private final Credit credit;
  private final long round;
  private final PriorityQueue<Place> places =
      new PriorityQueue<>(Comparator.comparing(Place::first, ORDER));
  private final Set<Lane> lanes = new HashSet<>();
  private final Set<Load> loads = new LinkedHashSet<>();
  private long loadingBytes;

  JobStream(Relay relay, Session session, Credit credit) {
    this.relay = relay;
    this.session = session;
    this.credit = credit;
    leader = relay.leader();
    inFlight = relay.inFlight();
    round = session.round();
  }

  boolean has(Lane lane) {
    return !lanes.isEmpty() && lanes.contains(lane);
  }

  /** Returns whether the lane's due resident jobs are now the stream's to send. */
  boolean offer(Lane lane, long nowMillis) {
    JobRef first = next(lane, nowMillis);
    if (first != null && lanes.add(lane)) {
      places.add(new Place(lane, first));
    }
    return first != null;
  }

  /** Returns whether it took up any lane, which then needs a review. */
  boolean flush() {
    if (places.isEmpty() || !session.hasStartLease()) {
      return false;
    }
    long now = relay.platform().clock().wallMillis();
    List<Chosen> chosen = new ArrayList<>();
    int steps = 0;
    for (; steps < JOBS_PER_READ_MAX && mayChoose(); steps++) {
      Lane lane = places.remove().lane();
      lanes.remove(lane);
      JobRef job = next(lane, now);
      if (job != null) {
        choose(lane, job, chosen);
        offer(lane, now);
      }
      if (!lane.isForgotten()) {
        lane.changed();
      }
    }
    if (!chosen.isEmpty()) {
      List<JobRef> jobs = chosen.stream().map(Chosen::job).toList();
      Load load = new Load();
      loads.add(load);
      leader
          .reads()
          .promptly()
          .load(
              jobs,
              loaded -> {
                loads.remove(load);
                send(chosen, loaded);
                load.waiters.forEach(Runnable::run);
              });
    }
    return steps > 0;
  }

  /** Runs the action once the jobs that are being read now have been sent. */
  void afterLoads(Runnable action) {
    int[] awaited = {loads.size() + 1};
    Runnable countDown =
        () -> {
          if (--awaited[0] == 0) {
            action.run();
          }
        };
    loads.forEach(load -> load.waiters.add(countDown));
    countDown.run();
  }

  private boolean mayChoose() {
    return !places.isEmpty() && loadingBytes < LOADING_BYTES_MAX && !credit.isAwaited();
  }

  private @Nullable JobRef next(Lane lane, long nowMillis) {
    if (!lane.isYoung() || lane.isForgotten() || !session.equals(lane.queue().target())) {
      return null;
    }
    // Until a new leader knows what its predecessor sent, only its own jobs can be nowhere else.
    return lane.queue().feeds(session)
        ? lane.firstResidentDue(nowMillis)
        : lane.firstResidentPlainFrom(relay.firstOwnSequence());
  }

  private void choose(Lane lane, JobRef job, List<Chosen> chosen) {
    Picks.Result dismissed = Picks.dismiss(job, leader, inFlight);
    int bytes = Picks.estimatedWeight(job);
    if (dismissed == Picks.Result.PASSED_OVER || relay.lanes().handsOver(lane, job)) {
      lane.take(job);
    } else if (dismissed != null || needsPull(job)) {
      lane.leaveToPulls();
    } else if (credit.trySpend(bytes)) {
      lane.take(job);
      Dispatched out = inFlight.add(session, lane.queue(), job);
      out.setLoading(true);
      loadingBytes += bytes;
      chosen.add(new Chosen(job, out));
    } else if (!credit.awaitMoreFor(bytes)) {
      lane.leaveToPulls();
    }
  }

  /**
   * Only a pull finds a replaced payload, and follows further edits while it reads. And crash
   * suspects start so slowly that a dispatcher must get only as many as it asks for.
   */
  private static boolean needsPull(JobRef job) {
    return job.version() != null
        || (job.status() != null
            && job.state() instanceof Whole state
            && state.past().losses() >= Relayed.LOSSES_OF_A_SUSPECT);
  }

  private void send(List<Chosen> chosen, Map<Long, Job> loaded) {
    if (relay.isStopped() || !session.isInRound(round)) {
      return;
    }
    for (Chosen each : chosen) {
      int estimate = Picks.estimatedWeight(each.job());
      loadingBytes -= estimate;
      credit.refund(estimate);
      if (each.out().equals(inFlight.get(each.job().sequence()))) {
        each.out().setLoading(false);
        send(each, loaded.get(each.job().sequence()));
      }
    }
  }

  /** {@code record} is null if it is damaged. */
  @SuppressWarnings("ReferenceEquality") // A changed job has a new JobRef.
  private void send(Chosen chosen, @Nullable Job record) {
    JobRef job = chosen.job();
    boolean hasChanged = chosen.out().job() != job;
    Relayed relayed = record == null || hasChanged ? null : Puller.relayed(job, record);
    if (relayed != null && session.tryPush(relayed)) {
      return;
    }
    inFlight.takeBack(session, job.sequence());
    if (!hasChanged && (record == null || !credit.awaitMoreFor(record.weightBytes()))) {
      relay.lanes().lane(relay.lanes().tenants().nameOf(job)).leaveToPulls();
    }
  }
}
