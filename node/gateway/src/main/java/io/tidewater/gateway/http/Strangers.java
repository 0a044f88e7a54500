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

  /** Notes that a stranger has stalled in its body while others waited. */
  synchronized void noteStall() {
    stallEndsNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GRACE_MILLIS);
  }

  /** Whether one just has. Those in line may be the same, and would each take their time. */
  synchronized boolean haveStalled() {
    return System.nanoTime() - stallEndsNanos < 0;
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
