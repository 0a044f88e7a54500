package io.tidewater.transport;

/**
 * How often an I/O thread reads its clients. Waking a thread costs more than handling a message, so
 * a busy one reads them only on a beat. Under a light load nothing waits.
 */
public interface Pace {
  /** The present time between beats, or 0 while there are none. For any thread. */
  long beatNanos();

  /** Counts a read of messages from a client. {@code mark} is what its last read returned. */
  default int heard(int mark) {
    return mark;
  }

  /** Follows each look at the sockets, and returns when the next is due. */
  long nextBeat(long startNanos, int events, long nowNanos);
}
