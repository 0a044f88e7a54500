package io.tidewater.client.core;

import java.util.HashSet;
import java.util.Set;

/**
 * Bounds a client's connections, so that it works in a cluster of any size. At the bound, the one
 * that has been idle longest makes way. Only requests to shards wait for that: the few connections
 * to dispatchers, and probes, may go past it.
 */
final class ChannelPool {
  private final Set<Channel> dialled = new HashSet<>();
  private final Chain<Channel> idleLongestFirst = new Chain<>();
  private int channelsMax = ClientCore.CONNECTIONS_DEFAULT;

  void limit(int count) {
    channelsMax = count;
  }

  void dialled(Channel channel) {
    dialled.add(channel);
  }

  void busy(Channel channel) {
    idleLongestFirst.remove(channel);
  }

  void idle(Channel channel) {
    if (!idleLongestFirst.contains(channel)) {
      idleLongestFirst.add(channel);
    }
  }

  void ended(Channel channel) {
    dialled.remove(channel);
    idleLongestFirst.remove(channel);
  }

  boolean isFull() {
    return dialled.size() >= channelsMax;
  }

  /** Returns whether another connection now fits. */
  boolean makeRoom() {
    while (isFull()) {
      Channel idle = idleLongestFirst.oldest();
      if (idle == null) {
        return false;
      }
      idle.close();
    }
    return true;
  }
}
