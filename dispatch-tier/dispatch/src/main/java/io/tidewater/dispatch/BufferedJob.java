package io.tidewater.dispatch;

import io.tidewater.protocol.message.RelayMessage.Relayed;
import org.jspecify.annotations.Nullable;

/** A job that waits here for a slot. */
final class BufferedJob extends HeldJob {
  final Relayed relayed;
  final int weightBytes;
  final boolean pulled;
  final long arrivedAt;

  /** When its wait began, which for a pulled job was in the log. */
  final long dueAt;

  @Nullable BufferedJob older;
  @Nullable BufferedJob newer;

  BufferedJob(
      Session session,
      JobType type,
      Relayed relayed,
      int weightBytes,
      boolean pulled,
      long arrivedAt,
      long dueAt) {
    super(session, type, relayed.key());
    this.relayed = relayed;
    this.weightBytes = weightBytes;
    this.pulled = pulled;
    this.arrivedAt = arrivedAt;
    this.dueAt = dueAt;
  }

  boolean isRetry() {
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
