package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Briefing;
import io.tidewater.protocol.message.DispatchMessage.BriefingOffered;
import io.tidewater.protocol.message.DispatchMessage.BriefingWanted;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a dispatcher that has no jobs, such as a standby or a node that has just started, ready to
 * take a shard in a slowdown. Left to try each type, it would fill its slots with the slow ones.
 *
 * <p>One whose jobs wait offers its peers a briefing in turn, so nothing is said while all is well.
 */
public final class Briefings {
  private static final int TYPES_MAX = 8_192;
  private static final long OFFER_EVERY = 250 * Nanos.MILLI;
  private static final long ASK_EVERY = 2 * Nanos.SECOND;

  /** By then a newcomer has the map too, and its first workers. */
  private static final long WELCOME_AFTER = 100 * Nanos.MILLI;

  /** After so many, a dispatcher's own knowledge is as good. */
  private static final int BUSY_SECONDS = 2;

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private long offersAt;
  private int turn;

  public Briefings(int self, Network network, Catalog catalog) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
  }

  public void topologyChanged(long now) {
    offersAt = now + WELCOME_AFTER;
  }

  public void tick(long now) {
    if (now >= offersAt) {
      offersAt = now + OFFER_EVERY;
      turn++;
      catalog.queues().forEach(this::offer);
    }
  }

  private void offer(JobQueue queue) {
    boolean welcomes = queue.takePeersChange() && queue.peers().firstTwo().contains(self);
    if (queue.busySeconds() < BUSY_SECONDS
        || queue.pools().values().stream()
            .noneMatch(pool -> pool.running() > 0 && pool.controller().hasWaiters())) {
      return;
    }
    List<Integer> others = queue.peers().nodes().stream().filter(node -> node != self).toList();
    for (int i = 0; i < others.size(); i++) {
      if (welcomes || i == Math.floorMod(self + turn, others.size())) {
        network.send(others.get(i), new BriefingOffered(queue.name()));
      }
    }
  }

  public void receive(int from, BriefingOffered offer, long now) {
    JobQueue queue = catalog.find(offer.queue());
    if (queue != null
        && !queue.pools().isEmpty()
        && queue.busySeconds() < BUSY_SECONDS
        && now - queue.briefingAskedAt() >= ASK_EVERY) {
      queue.askedForBriefing(now);
      network.send(from, new BriefingWanted(queue.name()));
    }
  }

  public void receive(int from, BriefingWanted wish, long now) {
    JobQueue queue = catalog.find(wish.queue());
    if (queue == null) {
      return;
    }
    Map<String, Integer> strikes = new LinkedHashMap<>();
    Set<String> withoutHabit = new LinkedHashSet<>();
    for (JobType type : queue.types().values()) {
      for (Claim claim : type.claims()) {
        if (claim.flow().strikes(now) > 0 && strikes.size() < TYPES_MAX) {
          strikes.merge(type.name(), claim.flow().strikes(now), Math::max);
          if (!claim.flow().hasHabitAnywhere()) {
            withoutHabit.add(type.name());
          }
        }
      }
    }
    network.send(from, new Briefing(queue.name(), strikes, List.copyOf(withoutHabit)));
  }

  public void receive(Briefing briefing, long now) {
    JobQueue queue = catalog.find(briefing.queue());
    if (queue == null) {
      return;
    }
    Set<String> withoutHabit = new LinkedHashSet<>(briefing.withoutHabit());
    briefing.strikes().keySet().forEach(name -> catalog.spareType(queue, name, now));
    for (JobType type : queue.types().values()) {
      int strikes = briefing.strikes().getOrDefault(type.name(), 0);
      if (strikes > 0) {
        type.markActive(now);
        if (!withoutHabit.contains(type.name())) {
          type.claims().forEach(claim -> claim.flow().markHabitElsewhere());
        }
      }
      if (strikes > 0 || type.running() == 0) {
        type.claims().forEach(claim -> claim.pool().controller().hear(claim.flow(), strikes, now));
      }
    }
  }
}
