package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Probe;
import io.tidewater.control.ControlMessage.Probed;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a founder that returns as the control group's only voter from leading until the nodes that
 * it knows of have shown that the cluster did not go on without it. No job waits meanwhile, since
 * no shard opens before the control group has grown.
 */
final class Witnesses {
  private static final long PROBE_MILLIS = 200;

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final String address;
  private final long boot;

  /** What each seed that has answered calls itself. */
  private final Map<Integer, String> seedAddresses = new HashMap<>();

  /** The addresses of nodes that know of no later map than this one. */
  private final Set<String> unaware = new HashSet<>();

  private boolean needed;
  private long probeAtMillis = Long.MIN_VALUE;

  Witnesses(Platform platform, AddressBook book, MapCache cache, String address, long boot) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.address = address;
    this.boot = boot;
  }

  void receive(Heartbeat heartbeat) {
    if (needed && heartbeat.mapVersion() <= cache.version()) {
      unaware.add(heartbeat.member().address());
    }
  }

  void receive(Probed answer) {
    if (answer.attempt() == boot) {
      seedAddresses.put(answer.seed(), answer.address());
      if (!answer.taken()) {
        unaware.add(answer.address());
      }
    }
  }

  void tick(ControlMachine control) {
    ClusterMap map = cache.map();
    // A cluster of one copy makes no promise about an old disk, and has nobody to wait for.
    needed = control.group().leader() == 0 && map.copies() > 1 && map.controlNodes().size() == 1;
    control.group().doubtIfAlone(needed ? doubt() : null);
    long nowMillis = platform.clock().monotonicMillis();
    if (needed && nowMillis >= probeAtMillis) {
      probeAtMillis = nowMillis + PROBE_MILLIS;
      book.seeds().forEach(seed -> platform.network().send(seed, new Probe(boot, seed, address)));
    }
  }

  private @Nullable String doubt() {
    SortedSet<String> others = new TreeSet<>();
    cache.map().members().forEach(member -> others.add(member.address()));
    book.seeds()
        .forEach(seed -> others.add(seedAddresses.getOrDefault(seed, book.addressOf(seed))));
    others.remove(address);
    if (others.isEmpty()) {
      return "it has no other seed to ask. If no node has ever joined, run: tidewater node accept-risk 0 --yes";
    }
    others.removeAll(unaware);
    return others.isEmpty() ? null : "waiting to hear from " + String.join(", ", others);
  }
}
