package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.NEVER;

/**
 * Whether a pool is clogged or has slow types waiting, and since when. A slow downstream serves its
 * calls in line, so a job that passes those that clog the pool is not part of the trouble.
 */
final class Slowdown {
  private final Shares shares;
  private final RunningJobs<?> running;
  private long calmAt = NEVER;
  private boolean wasOn;
  private boolean harms;

  // An incident is a slowdown together with the drain of the backlog that it leaves.
  private long incidentBeganAt = NEVER;
  private long incidentSeenAt = NEVER;

  Slowdown(Shares shares, RunningJobs<?> running) {
    this.shares = shares;
    this.running = running;
  }

  void review(boolean slowTypesWait, long now) {
    harms = slowTypesWait;
    calmAt = wasOn ? calmAt : now;
    wasOn = slowTypesWait || isClogged(now);
  }

  boolean isOn(long now) {
    return wasOn || isClogged(now);
  }

  /** Whether slow types are being refused slots. */
  boolean harms() {
    return harms;
  }

  boolean isClogged(long now) {
    return shares.busy() >= shares.assured() && !running.areFlowing(now);
  }

  /** Whether a further job of each type that runs one would take half of the free slots. */
  boolean isCrowded() {
    return shares.slots().free() <= 2 * running.flows();
  }

  void noteIncident(long now) {
    incidentBeganAt = now - incidentSeenAt > Times.MEMORY ? now : incidentBeganAt;
    incidentSeenAt = now;
  }

  /** Whether it has run well beside the types that are slow now, or whose backlog is draining. */
  boolean isBystander(Flow<?> flow, long now) {
    return flow.parole().ranWellAt() >= incidentBeganAt && now - incidentSeenAt <= Times.MEMORY;
  }

  /** The last time at which there was none. */
  long calmAt() {
    return calmAt;
  }

  /** A type is proven by a job that started after this and came back on time. */
  long onset(long now) {
    return isClogged(now) ? running.mostStartedAt(now) : wasOn ? calmAt : NEVER;
  }

  /** Whether a job that started then and came back on time has overtaken the late ones. */
  boolean isOvertakenFrom(long startedAt, long now) {
    return startedAt > running.mostStartedAt(now) || (isOn(now) && startedAt >= onset(now));
  }

  /** About how long a job behind the slow downstream takes. */
  long lineLength(long now) {
    return now - running.mostStartedAt(now);
  }

  /** Whether a job of this length has passed those that clog the pool. */
  boolean overtook(long run, long now) {
    return isClogged(now) && run < lineLength(now);
  }

  /** Whether a job of this length is too short to have stood in line. */
  boolean dwarfs(long run, long now) {
    return isClogged(now) && run < lineLength(now) / 2;
  }
}
