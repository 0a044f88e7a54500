package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The few nodes that a client turns to about the others. They are the ones that it is connected to,
 * and then always the same three, so no amount of trouble makes it dial the whole cluster.
 */
final class Helpers implements Proxies {
  private static final int CONNECTED_MAX = 2;
  private static final int SPARES = 3;

  private record Proxy(Peer peer, int detours) {}

  private final Cluster cluster;
  private final int home;
  private final Map<Integer, Proxy> proxiesByShard = new HashMap<>();
  private long keptUntilMillis = Long.MIN_VALUE;

  Helpers(Cluster cluster, int home) {
    this.cluster = cluster;
    this.home = home;
  }

  @Override
  public boolean areInUse() {
    return true;
  }

  /** It keeps to one until that has failed, since a change sends every open request again. */
  @Override
  public @Nullable Peer of(int shard, int detours) {
    Proxy last = proxiesByShard.get(shard);
    if (last != null
        && last.detours == detours
        && last.peer.equals(cluster.peer(last.peer.id))
        && last.peer.isUsable()
        && !last.peer.isCutOff()) {
      return last.peer;
    }
    Peer next = pick(null, detours % (CONNECTED_MAX + SPARES));
    if (next != null) {
      proxiesByShard.put(shard, new Proxy(next, detours));
    }
    return next;
  }

  /** Whether idle connections to them stay. An overload that needs one again soon needs all. */
  boolean areKept() {
    return cluster.scheduler.now() < keptUntilMillis;
  }

  void keepFor(long millis) {
    keptUntilMillis = cluster.scheduler.now() + millis;
  }

  /** A higher {@code turn} gives the next one. Null if every other node is known to have failed. */
  @Nullable Peer pick(@Nullable Peer except, int turn) {
    List<Peer> helpers = new ArrayList<>();
    for (Peer peer : cluster.peers()) {
      if (helpers.size() < CONNECTED_MAX
          && !peer.equals(except)
          && peer.hasChannelFor(Call.Kind.PROMPT)
          && peer.isSound()
          && !peer.isCutOff()) {
        helpers.add(peer);
      }
    }
    if (turn >= helpers.size()) {
      spares(except).stream().filter(spare -> !helpers.contains(spare)).forEach(helpers::add);
    }
    return helpers.isEmpty() ? null : helpers.get(turn % helpers.size());
  }

  /** Nodes in other zones go first, as a zone fails together. */
  private List<Peer> spares(@Nullable Peer except) {
    List<ClusterMap.Member> members = new ArrayList<>(cluster.topology().map().members());
    Collections.rotate(members, home);
    ClusterMap.Member doubted = except == null ? null : cluster.topology().member(except.id);
    if (doubted != null) {
      members.remove(doubted);
      members.sort(Comparator.comparing(member -> member.zone().equals(doubted.zone())));
    }
    return members.stream()
        .filter(member -> !member.down())
        .map(member -> Objects.requireNonNull(cluster.peer(member.id())))
        .filter(Peer::isUsable)
        .limit(SPARES)
        .sorted(Comparator.comparing(Peer::isCutOff))
        .toList();
  }
}
