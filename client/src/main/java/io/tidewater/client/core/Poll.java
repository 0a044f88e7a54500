package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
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

  /** How long past its wait a poll allows for answers; a dispatcher may be fetching for 500 ms. */
  private static final long GRACE_MILLIS = 700;

  /** How long past its wait a poll goes on if no dispatcher has answered at all. */
  private static final long OUTAGE_MILLIS = 5_000;

  private static final int LISTS_REFUSED_MAX = 3;

  private final Polls polls;
  private final Cluster cluster;
  private final Demand demand;
  private final long lot;

  /** 0 if the list is always sent. */
  private long typesDigest;

  private int listsRefused;
  private final CompletableFuture<List<Delivery>> result = new CompletableFuture<>();
  private final List<Leg> legs = new ArrayList<>(2);
  private final Scheduler.Alarm alarm;
  private final long startedAtMillis;
  private long waitedMillis;
  private long endMillis;
  private int referral;
  private boolean widened;
  private boolean answered;
  private boolean ending;
  private boolean done;

  Poll(Polls polls, Cluster cluster, Demand demand, long waitMillis) {
    this.polls = polls;
    this.cluster = cluster;
    this.demand = demand;
    typesDigest =
        demand.types().size() < SentLists.TYPES_MIN
            ? 0
            : WorkerRequest.Poll.digestOf(demand.types());
    lot = cluster.drawLot();
    startedAtMillis = cluster.scheduler.now();
    endMillis = startedAtMillis + waitMillis;
    alarm = cluster.scheduler.alarm(this::ring);
    alarm.ringWithin(HEAD_START_MILLIS);
  }

  /** The jobs, or none after the wait. If the caller completes it first, they are given back. */
  public CompletableFuture<List<Delivery>> jobs() {
    return result;
  }

  /** Once it has jobs: their leases were granted no sooner than this after its start. */
  public long waitedMillis() {
    return waitedMillis;
  }

  /** Ends the wait now. Jobs that are already on their way still make up the result. */
  public void end() {
    if (done) {
      ending = true;
    } else if (!ending) {
      ending = true;
      answered = true;
      endMillis = Math.min(endMillis, cluster.scheduler.now());
      alarm.ringWithin(GRACE_MILLIS);
      endLegs();
      advance();
    }
  }

  /** Asks the dispatchers that are due to be asked, or ends the poll if all have answered. */
  void advance() {
    if (done) {
      return;
    }
    if (!ending) {
      List<Peer> live = cluster.liveDispatchersOf(demand.queue(), lot, referral);
      if (legs.isEmpty() && live.size() > 1) {
        widened |= polls.isTimeToAskBoth(demand.queue());
        ask(polls.favourite(demand.queue(), live));
      }
      for (Peer dispatcher : live) {
        if (widened || legs.stream().noneMatch(Leg::isAwaited)) {
          ask(dispatcher);
        }
      }
    }
    if (answered && remainingMillis() == 0 && legs.stream().noneMatch(Leg::isAwaited)) {
      finish(List.of(), startedAtMillis);
    }
  }

  void probeQuietDispatchers() {
    legs.forEach(leg -> leg.peer.probeIfQuiet());
  }

  void fail(Failure failure) {
    if (close()) {
      cluster.scheduler.fail(result, failure);
    }
  }

  private void ring() {
    widened = true;
    // Jobs may come to the usual dispatchers again, which would not call the poll back.
    referral = 0;
    long now = cluster.scheduler.now();
    if (now >= endMillis + GRACE_MILLIS && answered) {
      finish(List.of(), startedAtMillis);
    } else if (now >= endMillis + OUTAGE_MILLIS) {
      fail(new Failure(Failure.UNAVAILABLE, "no dispatcher answers" + cluster.problems(), false));
    } else {
      // One that turned the poll away is asked again for the rest of the wait.
      legs.removeIf(leg -> !leg.open && (remainingMillis() > 0 || !answered));
      probeQuietDispatchers();
      alarm.ringBy(Math.max(endMillis + GRACE_MILLIS, now + HEAD_START_MILLIS));
      advance();
    }
  }

  private void ask(Peer dispatcher) {
    for (Leg leg : legs) {
      if (leg.peer.equals(dispatcher)) {
        return;
      }
    }
    long now = cluster.scheduler.now();
    int names = demand.types().size();
    if (typesDigest != 0
        && !polls.sentLists.admits(dispatcher.id, demand.queue(), typesDigest, names, now)) {
      alarm.ringWithin(1 + cluster.random.nextLong(HEAD_START_MILLIS));
      return;
    }
    Leg leg = new Leg(dispatcher);
    legs.add(leg);
    polls.beginErrand();
    dispatcher.start(leg);
  }

  private long remainingMillis() {
    return Math.max(0, endMillis - cluster.scheduler.now());
  }

  private void finish(List<Delivery> jobs, long sentAtMillis) {
    if (close()) {
      polls.awaitChecks(jobs, Freshness.ofDelivery(sentAtMillis), this::handOver);
    }
  }

  /** If every job had to be given back, the rest of the wait is still owed. */
  private void handOver(List<Delivery> ready, long grantedAtMillis) {
    waitedMillis = grantedAtMillis - startedAtMillis;
    if (ready.isEmpty() && !ending && !result.isDone() && remainingMillis() > 0) {
      done = false;
      polls.add(this);
      alarm.ringWithin(HEAD_START_MILLIS);
    } else if (!result.complete(ready)) {
      polls.giveBack(ready);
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
    // The legs stay open, so that jobs on their way are given back whether or not they arrive.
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
    private boolean open = true;

    Leg(Peer peer) {
      super(Kind.PATIENT);
      this.peer = peer;
    }

    boolean isAwaited() {
      return open && peer.health() == Peer.Health.UP;
    }

    @Override
    Message request(long requestId) {
      boolean whole =
          typesDigest == 0
              || polls.sentLists.claim(peer.id, demand.queue(), typesDigest, requestId);
      return new WorkerRequest.Poll(
          requestId,
          demand.queue(),
          whole ? demand.types() : List.of(),
          demand.count(),
          remainingMillis(),
          demand.leaseMillis(),
          demand.visibilityTimeouts(),
          whole ? 0 : typesDigest,
          demand.tag());
    }

    @Override
    void answered(Reply reply) {
      open = false;
      if (done) {
        cluster.unclaimed(reply);
      } else if (reply instanceof Refusal.Rejected rejected
          && rejected.code().equals(WorkerRequest.Poll.UNKNOWN_TYPES)) {
        polls.sentLists.refused(peer.id, demand.queue(), typesDigest, id());
        // The poll that carries the list may itself be refused, and then each must hear why.
        typesDigest = ++listsRefused > LISTS_REFUSED_MAX ? 0 : typesDigest;
        legs.remove(this);
        advance();
      } else if (reply instanceof Refusal.Rejected rejected) {
        fail(new Failure(rejected.code(), rejected.message(), false));
      } else if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
        polls.favour(got.jobs());
        finish(got.jobs(), replySentAtMillis());
      } else {
        if (reply instanceof Refusal.Redirect redirect) {
          referral = redirect.leader();
        } else {
          answered = true;
        }
        alarm.ringWithin(HEAD_START_MILLIS);
        advance();
      }
      polls.endErrand();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      polls.endErrand();
      legs.remove(this);
      if (mayHaveArrived) {
        peer.tellOfLoss(this, demand.queue(), List.of());
      }
    }
  }
}
