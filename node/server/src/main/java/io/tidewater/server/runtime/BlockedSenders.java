package io.tidewater.server.runtime;

import io.tidewater.protocol.message.ShardRequest;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps the beat short while nearly all enqueues come from senders that do nothing but wait for
 * each answer. Their visits to one node are rare only because they wait at the others. Thread-safe.
 */
public final class BlockedSenders {
  private static final long BEAT_NANOS = 1 << 20;

  /** Two of the longest beats. A sender with more time between its jobs has other things to do. */
  private static final long JOB_NANOS_MAX = 1 << 24;

  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicInteger blocked = new AtomicInteger();

  /** For one connection's thread. */
  public final class Sender {
    private long lastSerial;
    private long lastNanos;

    public void heard(ShardRequest.Enqueue request, long nowNanos) {
      if (request.serials().length == 0) {
        return;
      }
      // Serials count its jobs to every node, and the floor is the first that has no answer.
      long serial = request.serials()[0];
      requests.incrementAndGet();
      if (serial == request.floor()
          && serial > lastSerial
          && (nowNanos - lastNanos) / (serial - lastSerial) < JOB_NANOS_MAX) {
        blocked.incrementAndGet();
      }
      lastSerial = serial;
      lastNanos = nowNanos;
    }
  }

  /** The longest beat that suits the senders since the last call. */
  long takeLongestBeatNanos() {
    return blocked.getAndSet(0) > requests.getAndSet(0) * 0.9 ? BEAT_NANOS : Long.MAX_VALUE;
  }
}
