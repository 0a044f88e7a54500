package io.tidewater.server.net;

/**
 * What the network may make a node hold.
 *
 * @param socketBytes all buffers of partial frames and unsent messages
 * @param unansweredEnqueueBytes beyond this, connections that carry enqueues are not read
 */
public record NetLimits(int connectionsMax, long socketBytes, long unansweredEnqueueBytes) {
  static final int PEER_CONNECTIONS_MAX = 4_096;

  /** A crowd at one port must leave descriptors for the node's files and its peers. */
  public static int connectionsFor(long memoryBytes, long descriptors) {
    long spare = Math.max(descriptors / 2, descriptors - descriptors / 8 - PEER_CONNECTIONS_MAX);
    return (int) Math.min(Math.min(memoryBytes / (128 << 10), spare), 100_000);
  }

  /** A buffer may be twice the size of the frame that grows in it. */
  long partialFrameBytes() {
    return socketBytes / 6;
  }

  /** A connection that waits keeps its last read, so reads get smaller as clients get more. */
  int readBytesAmong(int clients) {
    return Math.clamp(socketBytes / 8 / (clients + 1), 16 << 10, 64 << 10);
  }

  long unsentToPeersBytes() {
    return socketBytes / 4;
  }

  /** Each may be a few megabytes. */
  int largeReplies() {
    return Math.clamp(socketBytes >> 23, 8, 256);
  }
}
