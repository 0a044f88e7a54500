package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** One copy of a map for all of a process's clients, of which a gateway has several a token. */
final class Topologies {
  private static final Map<ClusterMap, WeakReference<Topology>> IN_USE = new WeakHashMap<>();

  private Topologies() {}

  static synchronized Topology shared(ClusterMap map) {
    WeakReference<Topology> known = IN_USE.get(map);
    Topology topology = known == null ? null : known.get();
    if (topology == null) {
      topology = new Topology(map);
      // The entry must last as long as this copy, and not as an equal one.
      IN_USE.remove(map);
      IN_USE.put(map, new WeakReference<>(topology));
    }
    return topology;
  }
}
