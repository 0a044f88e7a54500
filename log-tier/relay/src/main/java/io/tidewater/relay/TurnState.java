package io.tidewater.relay;

import io.tidewater.log.store.TenantReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.index.TenantWalk;
import io.tidewater.log.store.index.TimedLines;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a lane with tenants keeps from one pull's {@link Turns} to the next. */
final class TurnState {
  /** Past so many in one walk, the timed jobs are looked for anew. */
  private static final int RETURNED_MAX = 256;

  private final ResidentTurns residents;

  /** Among the plain cold jobs that have no tenant. */
  private final Cursor untenanted = new Cursor();

  private @Nullable TimedLines timed;

  /** While a walk has the timed lines: the jobs that are to join them. */
  private @Nullable List<JobRef> returned;

  /** Whether the last walk gave the timed jobs their turns, so that they need no share. */
  private boolean reachesTimed;

  private long lastTenant;
  private long lastResidentTenant;
  private int takenCold;

  TurnState(ResidentTurns residents) {
    this.residents = residents;
    untenanted.rewind(Position.START);
  }

  ResidentTurns residents() {
    return residents;
  }

  void addCold(JobRef job) {
    if (job.status() == null) {
      rewindPlain(job.tenantIfAny() == null ? Position.of(job) : Position.END);
    } else if (returned == null && timed != null) {
      timed.add(job.tenant(), Position.of(job));
    } else if (returned != null && returned.size() < RETURNED_MAX) {
      returned.add(job);
    } else {
      forgetTimed();
    }
  }

  void rewindPlain(Position to) {
    untenanted.rewind(to);
  }

  void forgetTimed() {
    timed = null;
    reachesTimed = false;
  }

  /** Its callback must call {@link #endWalk}. */
  TenantWalk.Start beginWalk(Position plainFrom, long coldBelow, LongPredicate isApart) {
    return new TenantWalk.Start(
        lastTenant, plainFrom.sequence(), untenanted.beginRead().sequence(), coldBelow, isApart);
  }

  TenantReads.Timed lendTimed(Position from) {
    timed = timed != null ? timed : new TimedLines();
    returned = new ArrayList<>();
    return new TenantReads.Timed(timed, from);
  }

  /**
   * @param left of each tenant's timed jobs, the first that the walk gave in vain
   */
  void endWalk(TenantWalk.Lap lap, long untenantedFrom, List<TenantWalk.Found> left) {
    untenanted.endRead(new Position(0, untenantedFrom));
    List<JobRef> back = returned == null ? List.of() : returned;
    reachesTimed = returned != null && timed != null && timed.isWhole() && lap.isWhole();
    returned = null;
    for (TenantWalk.Found job : left) {
      if (timed != null) {
        timed.putBack(job.job().slot().tenant(), TimedLines.positionOf(job.job()));
      }
    }
    back.forEach(this::addCold);
  }

  boolean reachesTimed() {
    return reachesTimed;
  }

  /** The one that had the last turn. */
  long lastTenant() {
    return lastTenant;
  }

  void setLastTenant(long tenant) {
    lastTenant = tenant;
  }

  long lastResidentTenant() {
    return lastResidentTenant;
  }

  void setLastResidentTenant(long tenant) {
    lastResidentTenant = tenant;
  }

  /** About how many cold jobs have had turns since the lane's cursors were last moved. */
  int takenCold() {
    return takenCold;
  }

  void setTakenCold(int jobs) {
    takenCold = jobs;
  }
}
