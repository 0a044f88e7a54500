package io.tidewater.server.net;

/**
 * What the network may make a node hold.
 *
 * @param socketBytes all buffers of partial frames and unsent messages
 * @param unansweredEnqueueBytes beyond this, connections that carry enqueues are not read
 */
public record NetLimits(int connectionsMax, long socketBytes, long unansweredEnqueueBytes) {
  private static final int PEER_CONNECTIONS_MAX = 4_096;

  /**
   * The clients of each port. Crowds at both must leave descriptors for the node's files and peers.
   *
   * @param asked 0 for as many as the memory allows
   */
  public static int connectionsFor(int asked, long memoryBytes, long descriptors) {
    long spare = descriptors - descriptors / 4 - peerConnectionsFor(descriptors);
    long wanted = asked > 0 ? asked : Math.min(memoryBytes / (128 << 10), 100_000);
    return (int) Math.min(wanted, spare / 2);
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
