package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Suspects;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a wide queue's other dispatchers which trials are taking long. Each has only its share of
 * the slots, and would otherwise spend one on every slow type, ahead of untried healthy ones.
 */
final class Hearsay {
  private static final int TYPES_TOLD_MAX = 1_024;

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Map<JobQueue, List<String>> slowTypes = new LinkedHashMap<>();

  Hearsay(int self, Network network, Catalog catalog) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
  }

  void lastedASecond(Lease lease, long now) {
    JobQueue queue = lease.type.queue;
    if (lease.lane == Lane.TRIAL
        && queue.peers.wide()
        && !queue.peers.mayBeOld()
        && lease.claim.pool.diagnosis.shortFor(now) > 0) {
      List<String> types = slowTypes.computeIfAbsent(queue, _ -> new ArrayList<>());
      if (types.size() < TYPES_TOLD_MAX) {
        types.add(lease.type.name);
      }
    }
  }

  void tell() {
    slowTypes.forEach((queue, types) ->
        queue.peers.nodes().stream()
            .filter(node -> node != self)
            .forEach(node -> network.send(node, new Suspects(queue.name, types))));
    slowTypes.clear();
  }

  void receive(Suspects suspects, long now) {
    JobQueue queue = catalog.find(suspects.queue());
    if (queue == null || queue.sessions.isEmpty()) {
      return;
    }
    for (String name : suspects.types()) {
      JobType type = catalog.spareType(queue, name, now);
      if (type != null) {
        type.suspectedAt = now;
      }
    }
  }
}
