package io.tidewater.client.core;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One request for jobs. It asks the likelier of the queue's two dispatchers, and the other too if
 * that has nothing soon. The first to deliver wins, and whatever else arrives is given back.
 */
public final class Poll {
  private static final long HEAD_START_MILLIS = 100;

  /** How long past its wait a poll allows for answers. */
  private static final long GRACE_MILLIS = 500;

  /** How long past its wait a poll goes on if no dispatcher has answered at all. */
  private static final long OUTAGE_MILLIS = 5_000;

  private final Polls polls;
  private final Cluster cluster;
  private final Demand demand;
  private final int spread;
  private final CompletableFuture<List<WorkerReply.Delivery>> result = new CompletableFuture<>();
  private final List<Leg> legs = new ArrayList<>(2);
  private final Scheduler.Alarm alarm;
  private long endMillis;
  private boolean widened;
  private boolean answered;
  private boolean done;

  Poll(Polls polls, Cluster cluster, Demand demand, long waitMillis) {
    this.polls = polls;
    this.cluster = cluster;
    this.demand = demand;
    spread = cluster.random.nextInt();
    endMillis = cluster.scheduler.now() + waitMillis;
    alarm = cluster.scheduler.alarm(this::ring);
    alarm.ringWithin(HEAD_START_MILLIS);
  }

  /** The jobs, or none after the wait. If the caller completes it first, they are given back. */
  public CompletableFuture<List<WorkerReply.Delivery>> jobs() {
    return result;
  }

  /** Ends the wait now. Jobs that are already on their way still make up the result. */
  public void end() {
    if (!done) {
      endMillis = Math.min(endMillis, cluster.scheduler.now());
      answered = true;
      endLegs();
      alarm.ringWithin(GRACE_MILLIS);
      if (legs.stream().noneMatch(leg -> leg.open)) {
        finish(List.of());
      }
    }
  }

  void begin() {
    List<Peer> live = done ? List.of() : cluster.liveDispatchersOf(demand.queue(), spread);
    if (!live.isEmpty()) {
      Polls.Choice choice = polls.choose(demand.queue(), live);
      addLeg(choice.dispatcher(), choice.glance() ? 0 : remainingMillis());
    }
  }

  /** Has every live dispatcher asked, or ends the poll if they all have been. */
  void advance() {
    if (done) {
      return;
    }
    if (legs.isEmpty() && !widened) {
      begin();
      return;
    }
    boolean waiting = false;
    for (Peer dispatcher : cluster.liveDispatchersOf(demand.queue(), spread)) {
      Leg leg = legs.stream().filter(l -> l.peer.equals(dispatcher)).findAny().orElse(null);
      if (leg == null && (widened || legs.stream().noneMatch(Leg::isAwaited))) {
        leg = addLeg(dispatcher, remainingMillis());
      }
      waiting |= leg != null && leg.open;
    }
    if (!waiting && answered && remainingMillis() == 0) {
      finish(List.of());
    }
  }

  void fail(Failure failure) {
    if (close()) {
      cluster.scheduler.fail(result, failure);
    }
  }

  private void ring() {
    widened = true;
    long now = cluster.scheduler.now();
    if (now >= endMillis + GRACE_MILLIS && answered) {
      finish(List.of());
    } else if (now >= endMillis + OUTAGE_MILLIS) {
      fail(new Failure(Failure.UNAVAILABLE, "no dispatcher answers" + cluster.problems(), false));
    } else {
      // Those that answered early, such as by a glance, are asked again for the rest of the wait.
      legs.removeIf(leg -> !leg.open && (remainingMillis() > 0 || !answered));
      legs.forEach(leg -> leg.peer.probeIfQuiet());
      alarm.ringBy(Math.max(endMillis + GRACE_MILLIS, now + HEAD_START_MILLIS));
      advance();
    }
  }

  private Leg addLeg(Peer dispatcher, long waitMillis) {
    Leg leg = new Leg(dispatcher, waitMillis);
    legs.add(leg);
    dispatcher.start(leg);
    return leg;
  }

  private long remainingMillis() {
    return Math.max(0, endMillis - cluster.scheduler.now());
  }

  private void finish(List<WorkerReply.Delivery> jobs) {
    if (close()) {
      cluster.scheduler.defer(() -> {
        if (!result.complete(jobs)) {
          polls.release(jobs);
        }
      });
    }
  }

  private boolean close() {
    if (done) {
      return false;
    }
    done = true;
    alarm.cancel();
    polls.remove(this);
    endLegs();
    // What they still deliver is unclaimed, and so given back.
    legs.forEach(Leg::forget);
    return true;
  }

  private void endLegs() {
    for (Leg leg : legs) {
      if (leg.open) {
        leg.followUp(new WorkerRequest.EndPoll(leg.id()));
      }
    }
  }

  private final class Leg extends Call {
    private final Peer peer;
    private final long waitMillis;
    private boolean open = true;

    Leg(Peer peer, long waitMillis) {
      super(Kind.PATIENT);
      this.peer = peer;
      this.waitMillis = waitMillis;
    }

    boolean isAwaited() {
      return open && peer.health() == Peer.Health.UP;
    }

    @Override
    Message request(long requestId) {
      return new WorkerRequest.Poll(
          requestId,
          demand.queue(),
          demand.types(),
          demand.count(),
          waitMillis,
          demand.leaseMillis());
    }

    @Override
    void answered(Reply reply) {
      open = false;
      if (reply instanceof Refusal.Rejected rejected) {
        fail(new Failure(rejected.code(), rejected.message(), false));
      } else if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
        polls.delivered(demand.queue(), peer);
        finish(got.jobs());
      } else {
        answered |= reply instanceof WorkerReply.Deliveries;
        alarm.ringWithin(HEAD_START_MILLIS);
        advance();
      }
    }

    @Override
    void lost(boolean mayHaveArrived) {
      legs.remove(this);
    }
  }
}
