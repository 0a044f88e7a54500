package io.tidewater.control;

import io.tidewater.control.ControlMessage.Beat;
import io.tidewater.control.ControlMessage.Via;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Carries heartbeats and their answers by way of the first node of each circle, so that the control
 * group of a large cluster needs connections to those alone. A deputy keeps no state: to both ends
 * it is a part of the network. A node that gets no answer tries the next of its circle.
 */
final class HeartbeatProxies {
  /** Stands for every node of the control group, which are all reached the same way. */
  private static final int CONTROL = 0;

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final int circles;

  /** The deputy to use for each other end; this node itself where there is none. */
  private final Map<Integer, Integer> paths = new HashMap<>();

  HeartbeatProxies(Platform platform, AddressBook book, MapCache cache, int circles) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.circles = circles;
  }

  void send(int node, Beat beat) {
    int deputy = areNeededFor(node) ? pathTo(node) : platform.self();
    if (deputy == platform.self() || deputy == node) {
      platform.network().send(node, beat);
    } else {
      platform.network().send(deputy, new Via(platform.self(), node, beat));
    }
  }

  /** Answers go back the way that the other end's last word came. */
  void heard(int origin, int from) {
    if (areNeededFor(origin)) {
      paths.put(endOf(origin), from == origin ? platform.self() : from);
    }
  }

  /** Starting from the first each time keeps a circle to one deputy. */
  void choose(int misses) {
    if (areInUse()) {
      paths.put(CONTROL, candidate(platform.self(), misses));
    }
  }

  private int pathTo(int node) {
    Integer deputy = paths.get(endOf(node));
    return deputy != null && (deputy == platform.self() || isFit(deputy))
        ? deputy
        : candidate(isControl(node) ? platform.self() : node, 0);
  }

  private int candidate(int member, int turn) {
    List<Integer> candidates = new ArrayList<>(cache.topology().circleOf(member, circles));
    candidates.removeIf(node -> !isFit(node));
    candidates.add(platform.self());
    return candidates.get(turn % candidates.size());
  }

  private boolean isFit(int deputy) {
    ClusterMap.Member member = cache.topology().member(deputy);
    return member != null && !member.down() && !platform.network().isBroken(deputy);
  }

  private boolean areInUse() {
    return cache.map().members().size() > 2 * circles;
  }

  private boolean areNeededFor(int node) {
    return areInUse()
        && isControl(node) != isControl(platform.self())
        && isListed(node)
        && isListed(platform.self());
  }

  /** A deputy knows only the addresses in the map. */
  private boolean isListed(int node) {
    ClusterMap.Member member = cache.topology().member(node);
    return member != null && Objects.equals(member.address(), book.addressOf(node));
  }

  private int endOf(int node) {
    return isControl(node) ? CONTROL : node;
  }

  private boolean isControl(int node) {
    return cache.map().controlNodes().contains(node);
  }
}
