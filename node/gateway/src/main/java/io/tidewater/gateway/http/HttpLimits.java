package io.tidewater.gateway.http;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What one server allows.
 *
 * @param bufferBytes for enqueues' bodies, for what they become, and for replies that sockets have
 *     not yet taken; each other kind of request has a quarter as much
 * @param patience for a request's head, for each {@link #PROGRESS_BYTES} of its body, and for a
 *     reader to take any of its reply
 * @param idle how long a connection may go without a request
 * @param descriptors for how many connections the process has some at present
 */
public record HttpLimits(
    int connections, long bufferBytes, Duration patience, Duration idle, IntSupplier descriptors) {
  public static final int BODY_BYTES_MAX = 16 << 20;
  public static final int LINE_BYTES_MAX = 8 << 10;
  public static final int HEADER_BYTES_MAX = 16 << 10;
  public static final int PROGRESS_BYTES = 16 << 10;

  /**
   * For the bodies of slow senders in the temporary file, and as much again for strangers' bodies,
   * and for replies.
   */
  static final long SPOOL_BYTES = 256 << 20;

  /** A sender that has taken this long over a body gives up its memory to those that wait. */
  static final long SLOW_MILLIS = 100;

  static final int READ_BYTES_MIN = 8 << 10;
  static final int READ_BYTES_MAX = 64 << 10;

  public HttpLimits(int connections, long bufferBytes, Duration patience, Duration idle) {
    this(connections, bufferBytes, patience, idle, () -> Integer.MAX_VALUE);
  }

  public static HttpLimits forHeap(long heapBytes) {
    return new HttpLimits(
        Math.clamp(heapBytes / READ_BYTES_MAX, 256, 20_000),
        Math.clamp(heapBytes / 16, 4L << 20, 128L << 20),
        Duration.ofSeconds(10),
        Duration.ofMinutes(5));
  }

  public HttpLimits withConnections(int most, IntSupplier descriptors) {
    return new HttpLimits(most, bufferBytes, patience, idle, descriptors);
  }

  int connectionsNow() {
    return Math.min(connections, descriptors.getAsInt());
  }

  /** What one read takes from a socket, and so what each waiting connection can hold uncounted. */
  int readBytes() {
    return Math.clamp(4 * bufferBytes / connections, READ_BYTES_MIN, READ_BYTES_MAX);
  }
}
