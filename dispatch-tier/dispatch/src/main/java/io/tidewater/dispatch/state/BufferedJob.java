package io.tidewater.dispatch.state;

import io.tidewater.protocol.message.RelayMessage.Relayed;
import org.jspecify.annotations.Nullable;

/** A job that waits here for a slot. */
public final class BufferedJob extends HeldJob {
  public static final long NEVER = Long.MAX_VALUE;

  /** How it came here. A scout was pulled from the end of a failing type's line, for a probe. */
  public enum Way {
    PUSHED,
    PULLED,
    AS_SCOUT
  }

  private final Relayed relayed;
  private final @Nullable String tenant;
  private final int weightBytes;
  private final Way way;
  private final long arrivedAt;

  /** When its wait began, which for a pulled job was in the log. */
  private long dueAt;

  /** See {@link Rounds}. */
  private long round;

  private @Nullable BufferedJob older;
  private @Nullable BufferedJob newer;

  public BufferedJob(
      Session session,
      JobType type,
      Relayed relayed,
      int weightBytes,
      Way way,
      long arrivedAt,
      long dueAt) {
    super(session, type.lane(relayed.job().priority()), relayed.key());
    this.relayed = relayed;
    tenant = relayed.job().tenant();
    this.weightBytes = weightBytes;
    this.way = way;
    this.arrivedAt = arrivedAt;
    this.dueAt = dueAt;
  }

  public Relayed relayed() {
    return relayed;
  }

  public @Nullable String tenant() {
    return tenant;
  }

  long round() {
    return round;
  }

  void setRound(long number) {
    round = number;
  }

  public int weightBytes() {
    return weightBytes;
  }

  boolean pulled() {
    return way == Way.PULLED;
  }

  public boolean isScout() {
    return way == Way.AS_SCOUT;
  }

  public long arrivedAt() {
    return arrivedAt;
  }

  long dueAt() {
    return dueAt;
  }

  /** A type is judged by the wait of its first job, which must not hide that of the next. */
  void standBefore(BufferedJob next) {
    dueAt = Math.min(dueAt, next.dueAt);
  }

  boolean hasReturned() {
    return relayed.hasReturned() != null;
  }

  @Nullable BufferedJob older() {
    return older;
  }

  @Nullable BufferedJob newer() {
    return newer;
  }

  /** When it is too late to start it, or {@link #NEVER}. */
  public long expiresAtMillis() {
    Long own = relayed.job().expiresInMillis();
    long millis = own != null ? own : type().policy().expiresInMillis();
    if (millis == 0 || relayed.attempts() > 0) {
      return NEVER;
    }
    Long from = relayed.expiresFromMillis();
    return (from != null ? from : relayed.dueAtMillis()) + millis;
  }

  public boolean isRetry() {
    return relayed.attempts() > 0;
  }

  void linkBetween(@Nullable BufferedJob before, @Nullable BufferedJob after) {
    join(before, this);
    join(this, after);
  }

  void unlink() {
    join(older, newer);
    older = null;
    newer = null;
  }

  private static void join(@Nullable BufferedJob first, @Nullable BufferedJob second) {
    if (first != null) {
      first.newer = second;
    }
    if (second != null) {
      second.older = first;
    }
  }
}
