package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Suspects;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a wide queue's other dispatchers which types are slow. Each has only its share of the
 * slots, and would otherwise spend one on every slow type, ahead of untried healthy ones.
 */
final class Hearsay {
  private static final int TYPES_TOLD_MAX = 4_096;

  /** By then a newcomer has the map too, and its first workers. */
  private static final long BRIEFS_AFTER = 100 * Nanos.MILLI;

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Map<JobQueue, List<String>> slowTypes = new LinkedHashMap<>();
  private long briefsAt = Long.MAX_VALUE;

  Hearsay(int self, Network network, Catalog catalog) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
  }

  void lastedASecond(Lease lease, long now) {
    if (lease.lane == Lane.TRIAL && lease.claim.pool.diagnosis.shortFor(now) > 0) {
      report(lease.type);
    }
  }

  void topologyChanged(long now) {
    briefsAt = Math.min(briefsAt, now + BRIEFS_AFTER);
  }

  void tell(long now) {
    if (now >= briefsAt) {
      briefsAt = Long.MAX_VALUE;
      catalog.queues().forEach(queue -> briefNewcomers(queue, now));
    }
    slowTypes.forEach((queue, types) ->
        queue.peers.nodes().stream()
            .filter(node -> node != self)
            .forEach(node -> network.send(node, new Suspects(queue.name, types))));
    slowTypes.clear();
  }

  void receive(Suspects suspects, long now) {
    JobQueue queue = catalog.find(suspects.queue());
    if (queue == null) {
      return;
    }
    for (String name : suspects.types()) {
      JobType type = catalog.spareType(queue, name, now);
      if (type != null) {
        type.suspectedAt = now;
      }
    }
  }

  /** Only two speak, of which one may be the newcomer. All have seen the same mix. */
  private void briefNewcomers(JobQueue queue, long now) {
    if (queue.peers.equals(queue.briefed)) {
      return;
    }
    queue.briefed = queue.peers;
    boolean speaks = queue.peers.firstTwo().contains(self);
    for (JobType type : queue.types.values()) {
      for (Claim claim : type.claims) {
        if (claim.pool.diagnosis.isCulprit(claim, now)) {
          claim.pool.reserve.backlogChangesHands(now);
          if (speaks) {
            report(type);
          }
        }
      }
    }
  }

  private void report(JobType type) {
    if (type.queue.peers.wide() && !type.queue.peers.mayBeOld()) {
      List<String> types = slowTypes.computeIfAbsent(type.queue, _ -> new ArrayList<>());
      if (types.size() < TYPES_TOLD_MAX) {
        types.add(type.name);
      }
    }
  }
}
