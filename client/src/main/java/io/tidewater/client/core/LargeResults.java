package io.tidewater.client.core;

import io.tidewater.protocol.Outcome;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Lets a worker's large results out as fast as they are confirmed. Renewals share their connection,
 * and cannot pass what has been written to it.
 */
final class LargeResults {
  private static final int RESULT_BYTES_MIN = 1_000;
  private static final int WINDOW_BYTES_MIN = 128 << 10;

  /** The window is what was confirmed in a period. */
  private static final long PERIOD_MILLIS = 1_000;

  /** One that takes longer may be for a stopped shard, which must not hold up the others. */
  private static final long STRAGGLER_MILLIS = 4_000;

  interface Sender {
    void send(Lease lease, Outcome outcome, Runnable ended);
  }

  /** {@code end} counts all bytes sent up to its last. */
  private record Sent(long end, long atMillis) {}

  private final Scheduler scheduler;
  private final Sender sender;
  private final Scheduler.Alarm alarm;
  private final Map<Lease, Outcome> waiting = new LinkedHashMap<>();
  private final ArrayDeque<Sent> open = new ArrayDeque<>();
  private long sentBytes;
  private long passedBytes;
  private long period;
  private long confirmedBytes;
  private long confirmedBytesBefore;

  LargeResults(Scheduler scheduler, Sender sender) {
    this.scheduler = scheduler;
    this.sender = sender;
    alarm = scheduler.alarm(this::sendWhatFits);
  }

  static boolean isLarge(Outcome outcome) {
    return outcome.resultBytes() >= RESULT_BYTES_MIN;
  }

  void add(Lease lease, Outcome outcome) {
    waiting.put(lease, outcome);
    sendWhatFits();
  }

  /** To the cluster these still run. */
  Stream<Lease> waiting() {
    return waiting.keySet().stream();
  }

  boolean isWaiting(Lease lease) {
    return waiting.containsKey(lease);
  }

  void sendAll() {
    while (!waiting.isEmpty()) {
      sendNext();
    }
  }

  private void sendWhatFits() {
    long now = scheduler.now();
    turnPeriod();
    while (!open.isEmpty() && open.element().atMillis + STRAGGLER_MILLIS <= now) {
      passedBytes = open.remove().end;
    }
    long window = Math.max(WINDOW_BYTES_MIN, Math.max(confirmedBytes, confirmedBytesBefore));
    while (!waiting.isEmpty() && sentBytes - passedBytes < window) {
      sendNext();
    }
    if (!waiting.isEmpty()) {
      alarm.ringBy(open.element().atMillis + STRAGGLER_MILLIS);
    }
  }

  private void sendNext() {
    Lease lease = waiting.keySet().iterator().next();
    Outcome outcome = Objects.requireNonNull(waiting.remove(lease));
    int bytes = outcome.resultBytes();
    sentBytes += bytes;
    Sent sent = new Sent(sentBytes, scheduler.now());
    open.add(sent);
    sender.send(lease, outcome, () -> ended(sent, bytes));
  }

  /** Those before it have left too, even if their shards have yet to answer. */
  private void ended(Sent sent, int bytes) {
    while (!open.isEmpty() && open.element().end <= sent.end) {
      passedBytes = open.remove().end;
    }
    turnPeriod();
    confirmedBytes += bytes;
    sendWhatFits();
  }

  private void turnPeriod() {
    long current = Math.floorDiv(scheduler.now(), PERIOD_MILLIS);
    if (current != period) {
      confirmedBytesBefore = current == period + 1 ? confirmedBytes : 0;
      confirmedBytes = 0;
      period = current;
    }
  }
}
