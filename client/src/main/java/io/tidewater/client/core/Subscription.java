package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's slots: it starts delivered jobs, renews their leases and reports their outcomes. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle failure themselves.
public final class Subscription implements Part {
  /** Two dispatchers may each fill the slots. What cannot start within this goes back. */
  private static final long EXCESS_MILLIS = 100;

  /** A handler gets this long to end after its longest run, and its outcome as long to arrive. */
  static final long UNWIND_MILLIS = 1_000;

  /** Runs the jobs. It may call the core from its methods. */
  public interface Listener {
    /**
     * A slot is taken until {@link Subscription#finish}. If the lease is then to {@link
     * Lease#awaitThread}, its start is told only by {@link Subscription#tellOfStart}. A handler
     * that does not begin at once must first ask {@link Subscription#isFresh}.
     */
    void start(Lease lease);

    /** The policy's longest run is over. */
    default void overran(Lease lease) {}

    /** The job has not ended since it overran, and its lease is no longer renewed. */
    default void stuck(Lease lease) {}

    /** A dispatcher has no room for this worker, and will be asked again. */
    default void putOff(String reason) {}

    /** The outcome is durable ({@code OK}), or came too late ({@code STALE}). */
    default void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {}
  }

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Settlements renewals;
  private final Settlements settlements;
  private final RunningSuspects suspects;
  private final int slots;
  private final Listener listener;
  private final Feeds feeds;
  private final Scheduler.Alarm upkeep;
  private final HeldOutcomes held;
  private final Chain<Lease> running = new Chain<>();

  /** Those whose outcomes are not yet confirmed. They may be waiting behind results. */
  private final Chain<Lease> finished = new Chain<>();

  private final ArrayDeque<Lease> excess = new ArrayDeque<>();
  private final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
  private int unconfirmed;
  private boolean stopping;
  private @Nullable Failure stopCause;
  private boolean ended;

  Subscription(
      Cluster cluster,
      Settlements renewals,
      Settlements settlements,
      RunningSuspects suspects,
      Demand demand,
      Listener listener) {
    this.cluster = cluster;
    this.suspects = suspects;
    this.renewals = renewals;
    this.settlements = settlements;
    this.listener = listener;
    scheduler = cluster.scheduler;
    slots = demand.count();
    upkeep = scheduler.alarm(this::upkeep);
    held = new HeldOutcomes(scheduler, this::settle);
    feeds = new Feeds(cluster, demand, new Intake());
  }

  /** Completes once a dispatcher has taken the subscription in. */
  public CompletableFuture<@Nullable Void> ready() {
    return ready;
  }

  /** Completes after {@link #stop}, or fails if the cluster turns the worker away. */
  public CompletableFuture<@Nullable Void> stopped() {
    return stopped;
  }

  /** Whether its handler may begin now, with no {@link #check}. Safe on any thread. */
  public boolean isFresh(Lease lease) {
    long now = scheduler.now();
    return lease.freshness().holdsAt(now) && !lease.hasExpired(now);
  }

  /** Asks the cluster whether a job may still start. If not, the caller gives it back. */
  public void check(Lease lease, Consumer<Boolean> mayStart) {
    lease.startCheck();
    renewals.check(
        lease.delivery(),
        lease.freshness(),
        found -> {
          lease.answered();
          if (found == null || lease.hasExpired(scheduler.now()) || !running.contains(lease)) {
            mayStart.accept(false);
          } else {
            lease.checked(found, scheduler.now());
            upkeep.ringBy(lease.renewAtMillis());
            mayStart.accept(true);
          }
        });
  }

  /** Renews a lease whose job could expire, as nothing else shows the cluster that it has begun. */
  public void tellOfStart(Lease lease) {
    if (lease.owesStart() && running.contains(lease)) {
      lease.markStartTold();
      renew(lease, scheduler.now());
    }
  }

  /** Frees the slot and reports the outcome, as often as it takes. Repeats are ignored. */
  public void finish(Lease lease, Outcome.Action action, String error, long millis) {
    finish(lease, new Outcome(lease.delivery().lease(), action, error, millis));
  }

  /** Likewise, for a job that no handler has seen. It has not begun, even if its start was told. */
  public void giveBack(Lease lease) {
    finish(lease, Outcome.givingBack(lease.delivery().lease()));
  }

  /** Likewise, for a completion. */
  public void complete(Lease lease, byte @Nullable [] result) {
    finish(lease, Outcome.of(lease.delivery().lease(), Outcome.Action.COMPLETE).withResult(result));
  }

  private void finish(Lease lease, Outcome outcome) {
    if (running.remove(lease)) {
      suspects.ended(lease);
      if (!lease.isStale() && !lease.isStuck() && !outcome.isGivingBack()) {
        lease.markFinished(scheduler.now());
        finished.add(lease);
        upkeep.ringBy(lease.renewAtMillis());
      }
      held.add(lease, outcome, running);
      startExcess();
      feeds.slotFreed(lease);
    }
  }

  /** Like {@link #finish}, for a job that runs on. What its handler does then is not reported. */
  public void writeOff(Lease lease, Outcome.Action action, String error) {
    lease.lose();
    finish(lease, action, error, Outcome.BY_POLICY);
  }

  /** Like {@link #stop()}, but {@link #stopped} then fails with the cause. */
  public void stop(Failure cause) {
    stopCause = cause;
    stop();
  }

  /** Takes no more jobs, gives back those not started, and sees the others through. */
  public void stop() {
    if (!stopping) {
      stopping = true;
      held.release();
      feeds.stop();
      while (!excess.isEmpty()) {
        release(excess.remove());
      }
    }
  }

  /** Stops renewing and waiting. The leases of running jobs expire. */
  @Override
  public void abandon(String code, String reason) {
    if (!ended) {
      stop();
      running.forEach(Lease::lose);
      running.forEach(suspects::ended);
      running.clear();
      finished.clear();
      end(new Failure(code, reason, false));
    }
  }

  @Override
  public void reconsider() {
    if (!ended) {
      feeds.reconcile();
    }
  }

  @Override
  public void flush() {
    if (stopping
        && !ended
        && running.isEmpty()
        && held.isEmpty()
        && unconfirmed == 0
        && feeds.haveEnded()) {
      end(stopCause);
    }
  }

  boolean hasEnded() {
    return ended;
  }

  private void end(@Nullable Failure failure) {
    ended = true;
    feeds.forget();
    upkeep.cancel();
    if (failure == null) {
      scheduler.fail(ready, new Failure(Failure.CLOSED, "the worker has stopped", false));
      scheduler.defer(() -> stopped.complete(null));
    } else {
      scheduler.fail(ready, failure);
      scheduler.fail(stopped, failure);
    }
  }

  private void startExcess() {
    while (running.size() < slots && !excess.isEmpty()) {
      Lease lease = excess.remove();
      if (!suspects.admit(lease, scheduler.now())) {
        release(lease);
        continue;
      }
      running.add(lease);
      if (lease.delivery().lease().epoch() == null && isFresh(lease)) {
        start(lease);
      } else {
        startOnceChecked(lease);
      }
    }
    if (!excess.isEmpty()) {
      upkeep.ringBy(excess.element().receivedAtMillis() + EXCESS_MILLIS);
    }
  }

  private void start(Lease lease) {
    lease.startAt(scheduler.now());
    upkeep.ringBy(Math.min(lease.renewAtMillis(), lease.runEndsAtMillis()));
    scheduler.defer(() -> {
      listener.start(lease);
      if (lease.canExpire() && !lease.awaitsThread()) {
        tellOfStart(lease);
      }
    });
  }

  private void startOnceChecked(Lease lease) {
    check(
        lease,
        mayStart -> {
          if (mayStart && !stopping) {
            start(lease);
          } else {
            giveBack(lease);
          }
        });
  }

  private void release(Lease lease) {
    settle(lease, Outcome.givingBack(lease.delivery().lease()));
  }

  private void settle(Lease lease, Outcome outcome) {
    unconfirmed++;
    settlements
        .report(outcome)
        .whenComplete((status, failure) -> {
          unconfirmed--;
          finished.remove(lease);
          if (failure == null) {
            listener.confirmed(lease, outcome, status);
          }
        });
  }

  private void upkeep() {
    long now = scheduler.now();
    boolean overfed = false;
    while (!excess.isEmpty() && excess.element().receivedAtMillis() + EXCESS_MILLIS <= now) {
      feeds.ration(excess.element().dispatcher());
      release(excess.remove());
      overfed = true;
    }
    if (overfed) {
      feeds.reconcile();
    }
    startExcess();
    running.forEach(lease -> keepAlive(lease, now));
    keepFinishedAlive(now);
  }

  /** Renewals would not help an outcome that waits for the cluster, and would add to its load. */
  private void keepFinishedAlive(long now) {
    if (finished.isEmpty()) {
      return;
    }
    if (cluster.peers().stream().anyMatch(Peer::isBusyWithResults)) {
      finished.forEach(lease -> renewIfDue(lease, now));
    } else {
      upkeep.ringBy(now + UNWIND_MILLIS / 2);
    }
  }

  private void keepAlive(Lease lease, long now) {
    boolean overruns = lease.overrunsAt(now);
    long stuckAt = lease.runEndsAtMillis() + UNWIND_MILLIS;
    if (overruns) {
      scheduler.defer(() -> listener.overran(lease));
    } else if (!lease.isStuck() && now >= stuckAt) {
      lease.markStuck();
      scheduler.defer(() -> listener.stuck(lease));
    }
    if (lease.isStuck()) {
      return;
    }
    upkeep.ringBy(lease.hasOverrun() ? stuckAt : lease.runEndsAtMillis());
    lease.checkEnd(now);
    if (now < lease.endsAtMillis()) {
      upkeep.ringBy(lease.endsAtMillis());
    }
    renewIfDue(lease, now);
  }

  private void renewIfDue(Lease lease, long now) {
    if (lease.isRenewing() || lease.isStale()) {
      return;
    }
    // Renewing a little early lets many leases share one wake-up and one message.
    if (lease.renewAtMillis() - lease.renewalMillis() / 4 > now) {
      upkeep.ringBy(lease.renewAtMillis());
    } else {
      renew(lease, now);
    }
  }

  private void renew(Lease lease, long now) {
    long neededMillis =
        lease.awaitsThread() || lease.isFinished()
            ? Long.MAX_VALUE
            : lease.runEndsAtMillis() + 2 * UNWIND_MILLIS - now;
    long millis = Math.min(lease.lengthMillis(), Math.max(0, neededMillis));
    lease.startRenewal(now);
    Boolean precedesStart = lease.owesStart() ? true : null;
    renewals
        .report(
            new Outcome(lease.delivery().lease(), Outcome.Action.EXTEND, "", millis, precedesStart))
        .whenComplete((status, failure) -> {
          lease.answered();
          if (status == Outcome.Status.STALE) {
            lease.lose();
          } else if (running.contains(lease) || finished.contains(lease)) {
            if (status == Outcome.Status.OK) {
              lease.extendTo(now + millis);
              lease.checkEnd(scheduler.now());
            }
            upkeep.ringBy(lease.renewAtMillis());
          }
        });
  }

  private final class Intake implements Feeds.Owner {
    @Override
    public void delivered(WorkerReply.Deliveries deliveries, Freshness freshness) {
      long now = scheduler.now();
      for (Delivery job : deliveries.jobs()) {
        Lease lease = new Lease(job, freshness.of(job), now, deliveries.slackMillis());
        if (stopping) {
          release(lease);
        } else {
          excess.add(lease);
        }
      }
      startExcess();
    }

    @Override
    public void accepted() {
      scheduler.defer(() -> ready.complete(null));
    }

    @Override
    public void rejected(Failure failure) {
      abandon(failure.code(), failure.reason());
    }

    @Override
    public void putOff(String reason) {
      scheduler.defer(() -> listener.putOff(reason));
    }

    @Override
    public List<LeaseToken> busyAt(int dispatcher) {
      return Stream.concat(running.stream(), excess.stream())
          .filter(lease -> lease.dispatcher() == dispatcher)
          .map(lease -> lease.delivery().lease())
          .toList();
    }

    @Override
    public int busyUnknownTo(int dispatcher) {
      return (int) running.stream().filter(lease -> lease.dispatcher() != dispatcher).count();
    }

    @Override
    public LongRuns longRuns() {
      long now = scheduler.now();
      return new LongRuns(running.stream().takeWhile(lease -> lease.isLong(now)).toList());
    }
  }
}
