package io.tidewater.dispatch.limits;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Priority;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One type's way through its limits, which stand in this order: a tenant's, its own, a shared one.
 */
public final class Throttle {
  /** The type. */
  public interface Owner {
    boolean hasJobs();

    boolean hasTakers();

    /** That of its next job. */
    Priority priority();

    /** Whether it has a job that may start, and a worker with room for it. */
    boolean needsOnlyAPermit(long now);

    /** It was held back, and may now be able to start a job. */
    void offer();
  }

  /** A type that a limit has held back this lately is still said to be held by it. */
  private static final long HELD_FOR = TimeUnit.SECONDS.toNanos(1);

  private static final long SPACED_HERE = TimeUnit.SECONDS.toNanos(1);

  private final Owner owner;
  private @Nullable QueuePermits permits;
  private List<Gate> gates = List.of();

  /** Its leases that count here. Those of earlier epochs count at the issuer instead. */
  private int counted;

  private @Nullable Epoch epoch;
  private int countedInEpoch;
  private boolean lostInEpoch;

  /** Counted leases from before the concurrency that were dropped in this epoch. */
  private int earlierLost;

  private Cause heldBy = Cause.NONE;
  private long heldAt;
  private long allowedSince = Long.MAX_VALUE;
  private long turn;

  public Throttle(Owner owner) {
    this.owner = owner;
  }

  Owner owner() {
    return owner;
  }

  public boolean isLimited() {
    return !gates.isEmpty();
  }

  public boolean limitsConcurrency() {
    return gates.stream().anyMatch(Gate::limitsConcurrency);
  }

  /** Has the issuer count again, and says when it knows of every lease that is recorded by now. */
  public void afterNextCount(LongConsumer action) {
    if (permits != null) {
      gates.forEach(permits::use);
      permits.afterNextCount(action);
    }
  }

  /** Whether a job may start now. If not, the type is offered once one may. */
  public boolean allows(long now) {
    if (gates.isEmpty()) {
      return true;
    }
    if (isOpen(now) && gates.stream().allMatch(gate -> gate.letsPass(this, now))) {
      allowedSince = Math.min(allowedSince, now);
      return true;
    }
    gates.forEach(gate -> gate.await(this));
    Gate first = gates.getFirst();
    if (first.name().isOfTenant() && !first.isOpen(now)) {
      heldBy = Cause.TENANT_LIMIT;
    } else {
      heldBy = gates.stream().anyMatch(Gate::isFull) ? Cause.CONCURRENCY_LIMIT : Cause.RATE_LIMIT;
    }
    heldAt = now;
    return false;
  }

  /** The kind of limit that holds the type back, or did a moment ago. */
  public Cause cause(long now) {
    return !gates.isEmpty() && (now - heldAt < HELD_FOR || !isOpen(now)) ? heldBy : Cause.NONE;
  }

  /** Whether a job was allowed a while ago, and none has started since. */
  public boolean hasLeftAStartUnused(long now) {
    return allowedSince <= now - HELD_FOR;
  }

  /** A lease that has left this dispatcher does too, until the issuer has counted again. */
  public boolean fillsSlots() {
    return counted > 0 && limitsConcurrency();
  }

  /** Whether forgetting the type now would leave its next start to the issuer's memory alone. */
  public boolean remembersAStart(long now) {
    return remembersAStart(Long.MAX_VALUE, now);
  }

  /** Whether that start is too recent for the issuer to space the next one evenly. */
  public boolean hasJustStarted(long now) {
    return remembersAStart(SPACED_HERE, now);
  }

  private boolean remembersAStart(long within, long now) {
    return !gates.isEmpty() && gates.stream().anyMatch(gate -> gate.needsItsMember(within, now));
  }

  /** For a job that is being leased. Null unless it has a rate, and its lease must be recorded. */
  public @Nullable StartClaim claimStart(long now) {
    if (gates.isEmpty()) {
      return null;
    }
    List<Gate> rates = gates.stream().filter(Gate::limitsRate).toList();
    if (rates.isEmpty() || !(limitsConcurrency() || rates.stream().anyMatch(Gate::isSlow))) {
      return null;
    }
    var claim = new StartClaim(rates, now);
    rates.forEach(gate -> gate.openClaim(claim, now));
    return claim;
  }

  /** Returns the epoch in which the lease must be recorded, if its concurrency is limited. */
  public @Nullable Epoch started(long now) {
    count(1);
    if (gates.isEmpty()) {
      return null;
    }
    allowedSince = Long.MAX_VALUE;
    gates.forEach(gate -> gate.started(this, now));
    turn = Objects.requireNonNull(permits).nextTurn();
    if (!limitsConcurrency()) {
      return null;
    }
    countedInEpoch++;
    return epoch;
  }

  /** The job of a lease with that epoch is known not to run, or now counts at the issuer. */
  public void ended(@Nullable Epoch leaseEpoch, long now) {
    if (leaseEpoch == null || leaseEpoch.equals(epoch)) {
      countedInEpoch -= leaseEpoch == null ? 0 : 1;
      count(-1);
      // Under a shared limit it must wait its turn, though its own limit would let it go on.
      boolean shares = !gates.isEmpty() && gates.stream().anyMatch(gate -> gate.name().shared());
      for (int i = 0; i < gates.size(); i++) {
        if (gates.get(i).name().shared() == shares || gates.get(i).name().isOfTenant()) {
          gates.get(i).wake(now);
        }
      }
    }
  }

  /** The lease may be open at its shard. It holds its slot until the leases are counted again. */
  public void lost(Epoch leaseEpoch) {
    if (leaseEpoch.equals(epoch)) {
      lostInEpoch = true;
      askForCountIfLost();
    }
  }

  /**
   * The same for a lease with no epoch. It awaits two counts, as the next may have begun already.
   */
  public void lostEarlier() {
    earlierLost++;
    lostInEpoch = true;
    askForCountIfLost();
  }

  /** Like {@link #allows}, for a caller that has no job to start. */
  public boolean isOpen(long now) {
    return gates.isEmpty() || gates.stream().allMatch(gate -> gate.isOpen(now));
  }

  /** Also true of limits that have yet to be asked, which takes a job that is here. */
  public boolean mayOpen(long now) {
    return gates.isEmpty()
        || gates.stream()
            .allMatch(gate ->
                gate.isOpen(now) || (!gate.isInUse() && !(gate.isSlow() && heldBy != Cause.NONE)));
  }

  /** Its place among those that wait for a limit. It changes only while it waits for none. */
  long turn() {
    return turn;
  }

  /** A limit's slots are of no use to it until it has some of each earlier limit. */
  boolean hasSlotsBefore(Gate later) {
    return gates.stream().takeWhile(gate -> gate != later).allMatch(Gate::hasSlots);
  }

  @Nullable QueuePermits permits() {
    return permits;
  }

  void bind(@Nullable QueuePermits newPermits, List<Gate> newGates) {
    newGates.forEach(gate -> gate.join(this, counted));
    gates.stream()
        .filter(gate -> !newGates.contains(gate))
        .forEach(gate -> gate.leave(this, counted));
    turn = permits == null && newPermits != null ? newPermits.nextTurn() : turn;
    permits = newPermits;
    gates = newGates;
    Epoch current = newPermits == null ? null : newPermits.epoch();
    if (current != null) {
      enter(current);
    }
  }

  void enter(Epoch next) {
    if (!next.equals(epoch)) {
      epoch = next;
      count(-countedInEpoch);
      countedInEpoch = earlierLost;
      lostInEpoch = earlierLost > 0;
      earlierLost = 0;
    }
    askForCountIfLost();
  }

  private void askForCountIfLost() {
    if (lostInEpoch && permits != null) {
      permits.loseTrack();
    }
  }

  void count(int change) {
    counted += change;
    for (int i = 0; i < gates.size(); i++) {
      gates.get(i).count(change);
    }
  }
}
