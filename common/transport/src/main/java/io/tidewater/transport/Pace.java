package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * How often an I/O thread reads its clients. Waking a thread costs more than handling a message, so
 * a busy one reads them only on a beat. Under a light load nothing waits.
 */
public interface Pace {
  /** The present time between beats, or 0 while there are none. For any thread. */
  long beatNanos();

  /** Counts a read of messages from a client. Null stands for a request over HTTP. */
  default void heard(Visitor client, @Nullable Message latest) {}

  /** Counts a beat for which the thread came so much too late, or 0. */
  default void cameLate(long nanos) {}

  /** Follows each look at the sockets, and returns when the next is due. */
  long nextBeat(long startNanos, int events, long nowNanos);
}
