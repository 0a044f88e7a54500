package io.tidewater.server.net;

import java.util.function.IntSupplier;

/**
 * What the network may make a node hold.
 *
 * @param socketBytes all buffers of partial frames and unsent messages
 * @param unansweredEnqueueBytes beyond this, connections that carry enqueues are not read
 * @param descriptors for how many clients the process has some at present
 */
public record NetLimits(
    int connectionsMax, long socketBytes, long unansweredEnqueueBytes, IntSupplier descriptors) {
  private static final int PEER_CONNECTIONS_MAX = 4_096;

  /**
   * The clients of each port, while the other has few.
   *
   * @param asked 0 for as many as the memory allows
   */
  public static int connectionsFor(int asked, long memoryBytes, long descriptors) {
    long wanted = asked > 0 ? asked : Math.min(memoryBytes / (128 << 10), 100_000);
    return (int) Math.min(wanted, new PortShares(descriptors).nativeMax());
  }

  int connectionsNow() {
    return Math.min(connectionsMax, descriptors.getAsInt());
  }

  static int peerConnectionsFor(long descriptors) {
    return (int) Math.min(descriptors / 8, PEER_CONNECTIONS_MAX);
  }

  /** A buffer may be twice the size of the frame that grows in it. */
  long partialFrameBytes() {
    return socketBytes / 6;
  }

  /** A connection that waits keeps its last read, so reads get smaller as clients get more. */
  int readBytesAmong(int clients) {
    return Math.clamp(socketBytes / 8 / (clients + 1), 16 << 10, 64 << 10);
  }

  /** What members have sent to clients through this node, and those have yet to read. */
  long proxiedBytes() {
    return socketBytes / 8;
  }

  long unsentToPeersBytes() {
    return socketBytes / 4;
  }

  /** Each may be a few megabytes. */
  int largeReplies() {
    return Math.clamp(socketBytes >> 23, 8, 256);
  }
}
