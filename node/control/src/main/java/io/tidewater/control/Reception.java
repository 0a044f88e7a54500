package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Unwelcome;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Answers heartbeats, as any node may get one from a node that is looking for the leader. */
final class Reception {
  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final Heartbeats heartbeats;
  private final long boot;

  /** Nodes that asked to join before this one knew of a cluster. */
  private final Set<Integer> uninvited = new TreeSet<>();

  Reception(Platform platform, AddressBook book, MapCache cache, Heartbeats heartbeats, long boot) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.heartbeats = heartbeats;
    this.boot = boot;
  }

  void inviteLater(int node) {
    uninvited.add(node);
  }

  void tick(@Nullable Controller leading) {
    if (cache.isKept() && !uninvited.isEmpty()) {
      uninvited.forEach(node ->
          heartbeats.update(
              node, cache.version(), knownLeader(leading), /* wantsHeartbeat= */ true));
      uninvited.clear();
    }
  }

  void answer(Heartbeat heartbeat, @Nullable Controller leading) {
    ClusterMap.Member sender = heartbeat.member();
    int leader = knownLeader(leading);
    if (book.isForeign(heartbeat.clusterId())) {
      if (leader != 0) {
        turnAway(heartbeat, whyForeign(heartbeat));
      }
      return;
    }
    if (heartbeat.formatVersionMax() < cache.map().formatVersion()) {
      // The map would tell it too, but may hold what it cannot decode.
      turnAway(
          heartbeat,
          StoredFile.tooNew(
              "the cluster", cache.map().formatVersion(), heartbeat.formatVersionMax()));
    }
    if (leading != null) {
      leading.receive(heartbeat);
    } else if (heartbeat.boot() != boot) {
      int route = book.routeTo(sender.id(), sender.address());
      if (!cache.isKept()) {
        inviteLater(route);
      } else {
        heartbeats.update(route, heartbeat.mapVersion(), leader, /* wantsHeartbeat= */ false);
      }
    }
    if (heartbeat.mapVersion() > cache.version()) {
      heartbeats.sendTo(book.routeTo(sender.id(), sender.address()));
    }
  }

  private String whyForeign(Heartbeat stranger) {
    return "the data directory belongs to cluster "
        + Long.toHexString(stranger.clusterId())
        + ", but the node at "
        + book.ownAddress()
        + " belongs to cluster "
        + Long.toHexString(book.clusterId());
  }

  private void turnAway(Heartbeat stranger, String reason) {
    platform
        .network()
        .send(
            book.aliasOf(stranger.member().address()),
            new Unwelcome(stranger.boot(), reason, null, null));
  }

  private int knownLeader(@Nullable Controller leading) {
    if (leading != null) {
      return platform.self();
    }
    return heartbeats.leader() == platform.self() ? 0 : heartbeats.leader();
  }
}
