package io.tidewater.gateway.http;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** The connections on which no valid token has been shown, oldest first. Thread-safe. */
final class Strangers {
  /** Time enough to show a token. Past it, a stranger gives way to whoever needs what it holds. */
  static final long GRACE_MILLIS = 2_000;

  private final SequencedMap<Channel, Long> sinceNanos = new LinkedHashMap<>();

  private long stallEndsNanos = System.nanoTime();
  private long movesUntilNanos = stallEndsNanos;

  /** Notes that a stranger has stalled in its body while others waited. */
  synchronized void noteStall() {
    stallEndsNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GRACE_MILLIS);
  }

  /** Notes that a body from the line has turned out to have a valid signature. */
  synchronized void noteProof() {
    movesUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GRACE_MILLIS);
  }

  /**
   * Whether stalls hold up the line. Those in it may be the same, and would each take their time.
   */
  synchronized boolean haveStalled() {
    long now = System.nanoTime();
    return now - stallEndsNanos < 0 && now - movesUntilNanos >= 0;
  }

  synchronized void add(Channel channel) {
    sinceNanos.put(channel, System.nanoTime());
  }

  synchronized void remove(Channel channel) {
    sinceNanos.remove(channel);
  }

  /** Closes the oldest if its grace is over, and returns whether it did. */
  boolean evictOne() {
    Map.Entry<Channel, Long> oldest;
    synchronized (this) {
      oldest = sinceNanos.firstEntry();
      if (oldest == null
          || System.nanoTime() - oldest.getValue() < TimeUnit.MILLISECONDS.toNanos(GRACE_MILLIS)) {
        return false;
      }
      sinceNanos.remove(oldest.getKey());
    }
    var _ = oldest.getKey().close();
    return true;
  }
}
