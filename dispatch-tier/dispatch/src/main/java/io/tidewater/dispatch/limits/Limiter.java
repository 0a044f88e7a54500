package io.tidewater.dispatch.limits;

import io.tidewater.platform.Network;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Gets one dispatcher its permits. A queue that has no limited job here costs nothing. */
public final class Limiter {
  private final Network network;
  private final RandomGenerator random;
  private final Map<String, QueuePermits> queues = new HashMap<>();

  /** Those that hold or want permits. */
  private final Set<QueuePermits> active = new LinkedHashSet<>();

  /** Those whose next request should not wait for a tick. */
  private final List<QueuePermits> urgent = new ArrayList<>();

  private Topology topology = new Topology(ClusterMap.NONE);

  public Limiter(Network network, RandomGenerator random) {
    this.network = network;
    this.random = random;
  }

  /** The caller then binds every throttle again, if policies or shared limits have changed. */
  public void topologyChanged(Topology next) {
    topology = next;
  }

  /** Puts a type under the limits that its policy now gives it. */
  public void bind(Throttle throttle, TypeName lane) {
    bind(throttle, lane.queue(), topology.limitsOf(lane));
  }

  void bind(Throttle throttle, String queue, List<Limit.Name> names) {
    if (names.isEmpty()) {
      unbind(throttle);
      return;
    }
    QueuePermits permits =
        queues.computeIfAbsent(queue, _ -> new QueuePermits(this, queue, random.nextLong()));
    List<Gate> gates = names.stream().map(permits::gate).toList();
    gates.forEach(gate -> gate.setLimit(topology.limitOf(queue, gate.name()), random));
    throttle.bind(permits, gates);
  }

  /** For a type that is being forgotten. */
  public void unbind(Throttle throttle) {
    QueuePermits permits = throttle.permits();
    if (permits != null) {
      throttle.bind(null, List.of());
      forgetIfUnused(permits);
    }
  }

  public void receive(int from, PermitsGranted granted, long now) {
    QueuePermits permits = queues.get(granted.queue());
    if (permits != null) {
      permits.receive(from, granted, now);
    }
  }

  public void tick(long now) {
    if (active.isEmpty()) {
      return;
    }
    for (QueuePermits permits : List.copyOf(active)) {
      if (permits.isSettled()) {
        active.remove(permits);
        forgetIfUnused(permits);
      } else {
        permits.wakeAll(now);
        urgent.add(permits);
      }
    }
  }

  /** Follows the scheduler, which shows what types are held back. */
  public void flush(long now) {
    for (int i = 0; i < urgent.size(); i++) {
      urgent.get(i).askIfDue(network, topology, now);
    }
    urgent.clear();
  }

  /** Whether the queue has jobs that may well start once the issuer has answered. */
  public boolean awaitsPermits(String queue) {
    QueuePermits permits = queues.get(queue);
    return permits != null && permits.isUndecided();
  }

  public boolean isAtRest() {
    return active.isEmpty();
  }

  void hasNews(QueuePermits permits) {
    active.add(permits);
    urgent.add(permits);
  }

  private void forgetIfUnused(QueuePermits permits) {
    if (!active.contains(permits) && permits.hasNoGates()) {
      queues.remove(permits.queue());
    }
  }
}
