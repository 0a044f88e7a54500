package io.tidewater.client.core;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds a client's connections, so that it works in a cluster of any size. At the bound, the one
 * that has been idle longest makes way. Only requests to shards wait for that: the few connections
 * to dispatchers, and probes, may go past it.
 */
final class ChannelPool {
  private final Set<Channel> byLastUse = new LinkedHashSet<>();
  private int channelsMax = ClientCore.CONNECTIONS_DEFAULT;

  void limit(int count) {
    channelsMax = count;
  }

  void used(Channel channel) {
    byLastUse.remove(channel);
    byLastUse.add(channel);
  }

  void ended(Channel channel) {
    byLastUse.remove(channel);
  }

  boolean isFull() {
    return byLastUse.size() >= channelsMax;
  }

  /** Returns whether another connection now fits. */
  boolean makeRoom() {
    while (isFull()) {
      Optional<Channel> idle = byLastUse.stream().filter(Channel::isIdle).findFirst();
      if (idle.isEmpty()) {
        return false;
      }
      idle.get().close();
    }
    return true;
  }
}
