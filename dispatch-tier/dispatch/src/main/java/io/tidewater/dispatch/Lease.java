package io.tidewater.dispatch;

import io.tidewater.dispatch.policy.Run;
import io.tidewater.protocol.LeaseToken;
import org.jspecify.annotations.Nullable;

/** A job from its start until its shard has recorded how it ended. It holds no payload. */
final class Lease extends HeldJob {
  /** The part of a job's weight that stays behind when its payload leaves. */
  static final int BYTES = 256;

  final LeaseToken token;
  final Claim claim;

  /** The number of the subscription or poll that was sent the job. */
  final long sentTo;

  final long startedAt;
  final long lengthMillis;
  final int sharedLosses;
  Taker taker;
  long deadline;
  boolean running = true;

  /** Whether it still counts against its type's limits. */
  boolean counts = true;

  /** Whether its shard has confirmed an extension. */
  boolean recorded;

  /** Whether it is ordered by deadline, as opposed to waiting to be a second old. */
  boolean timed;

  private boolean inGroup;

  final Run<Claim> run;

  @Nullable PendingReport extension;
  @Nullable PendingReport ending;

  Lease(
      BufferedJob job,
      LeaseToken token,
      Claim claim,
      Run<Claim> run,
      Taker taker,
      long lengthMillis,
      long now) {
    super(job.session, job.type, job.key);
    this.token = token;
    this.claim = claim;
    this.run = run;
    this.taker = taker;
    sentTo = taker.id;
    this.lengthMillis = lengthMillis;
    sharedLosses = job.relayed.sharedLosses();
    this.startedAt = now;
    this.deadline = now + lengthMillis * Nanos.MILLI;
  }

  /** From now on it is ordered by this deadline. */
  void endAt(long time) {
    timed = true;
    deadline = time;
  }

  void moveTo(Taker other) {
    taker = other;
  }

  void stop() {
    running = false;
  }

  /** It is a crash suspect's, and has other suspects for company. */
  void markInGroup() {
    inGroup = true;
  }

  boolean isInGroup() {
    return inGroup;
  }

  void markRecorded() {
    recorded = true;
  }

  /** Returns whether it still counted. */
  boolean uncount() {
    boolean was = counts;
    counts = false;
    return was;
  }

  void awaitExtension(PendingReport report) {
    extension = report;
  }

  void awaitEnding(PendingReport report) {
    ending = report;
  }

  void forget(PendingReport report) {
    if (report == ending) {
      ending = null;
    } else {
      extension = null;
    }
  }
}
