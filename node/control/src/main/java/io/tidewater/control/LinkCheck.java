package io.tidewater.control;

import io.tidewater.control.ControlMessage.Echo;
import io.tidewater.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Finds out which peers this node reaches now. Two followers otherwise exchange nothing. */
final class LinkCheck {
  private static final long PATIENCE_MILLIS = 1_500;
  private static final long ASK_MILLIS = 100;

  private record Asker(
      Consumer<List<Integer>> answer, Set<Integer> silent, long sinceNanos, long deadlineMillis) {}

  private final Platform platform;
  private final MapCache cache;
  private final List<Asker> askers = new ArrayList<>();
  private long askAtMillis = Long.MIN_VALUE;

  LinkCheck(Platform platform, MapCache cache) {
    this.platform = platform;
    this.cache = cache;
  }

  /** Later names the nodes that share a group with this one, and have not answered it. */
  void ask(Consumer<List<Integer>> answer) {
    Set<Integer> peers = new TreeSet<>();
    cache.map().groups().stream()
        .filter(group -> group.replicas().contains(platform.self()))
        .forEach(group -> peers.addAll(group.replicas()));
    peers.remove(platform.self());
    long deadlineMillis = platform.clock().monotonicMillis() + PATIENCE_MILLIS;
    askers.add(new Asker(answer, peers, platform.clock().monotonicNanos(), deadlineMillis));
  }

  void receive(int from, Echo echo) {
    for (Asker asker : askers) {
      if (echo.returning() && echo.sentAtNanos() >= asker.sinceNanos()) {
        asker.silent().remove(from);
      }
    }
  }

  void tick() {
    long nowMillis = platform.clock().monotonicMillis();
    while (!askers.isEmpty()
        && (askers.getFirst().silent().isEmpty()
            || askers.getFirst().deadlineMillis() <= nowMillis)) {
      Asker asker = askers.removeFirst();
      asker.answer().accept(List.copyOf(asker.silent()));
    }
    if (!askers.isEmpty() && nowMillis >= askAtMillis) {
      askAtMillis = nowMillis + ASK_MILLIS;
      Echo probe = new Echo(platform.clock().monotonicNanos(), /* returning= */ false);
      askers.getLast().silent().forEach(node -> platform.network().send(node, probe));
    }
  }
}
