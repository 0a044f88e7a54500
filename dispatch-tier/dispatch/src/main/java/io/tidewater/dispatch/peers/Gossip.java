package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.policy.Backoff;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.DispatchMessage.Strikes;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a wide queue's dispatchers act as one. Each has only its part of the slots, and would
 * otherwise spend them on trying every slow type for itself. And each would find that it gains by
 * sending more to an overloaded downstream, at the others' cost.
 */
public final class Gossip {
  private static final int TYPES_TOLD_MAX = 8_192;
  private static final long TELL_EVERY = 10 * Nanos.MILLI;

  private final int self;
  private final Network network;
  private final Catalog catalog;
  private final Agenda agenda;
  private long tellsAt;

  public Gossip(int self, Network network, Catalog catalog, Agenda agenda) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
    this.agenda = agenda;
  }

  public void tick(long now) {
    if (now >= tellsAt) {
      tellsAt = now + TELL_EVERY;
      tellStrikes();
      for (Pool pool : agenda.backingOff()) {
        Backoff backoff = pool.controller().backoff();
        if (backoff != null) {
          tell(
              pool.queue(),
              new DispatchMessage.Backoff(
                  pool.queue().name(), idOf(pool), backoff.share(), backoff.overloaded()));
        }
      }
      agenda.backingOff().clear();
    }
  }

  public void receive(int from, DispatchMessage.Backoff message, long now) {
    JobQueue queue = catalog.find(message.queue());
    if (queue != null && from < self) {
      for (Pool pool : queue.pools().values()) {
        if (idOf(pool) == message.pool()) {
          pool.controller().follow(new Backoff(message.share(), message.overloaded()), now);
        }
      }
    }
  }

  public void receive(Strikes message, long now) {
    JobQueue queue = catalog.find(message.queue());
    if (queue == null) {
      return;
    }
    message
        .byType()
        .forEach((name, strikes) -> {
          JobType type =
              strikes > 0 ? catalog.spareType(queue, name, now) : queue.types().get(name);
          if (type != null) {
            type.claims()
                .forEach(claim -> claim.pool().controller().hear(claim.flow(), strikes, now));
            agenda.offer(type);
            if (queue.peers().first() == self) {
              agenda
                  .strikes()
                  .merge(type, strikes, (own, heard) -> heard == 0 ? 0 : Math.max(own, heard));
            }
          }
        });
  }

  private void tellStrikes() {
    Map<JobQueue, Map<String, Integer>> byQueue = new LinkedHashMap<>();
    var news = agenda.strikes().entrySet().iterator();
    for (int told = 0; told < TYPES_TOLD_MAX && news.hasNext(); told++) {
      var next = news.next();
      byQueue
          .computeIfAbsent(next.getKey().queue(), _ -> new LinkedHashMap<>())
          .put(next.getKey().name(), next.getValue());
      news.remove();
    }
    // The first dispatcher passes on what the others say, so messages grow only with the width.
    byQueue.forEach((queue, types) -> {
      var strikes = new Strikes(queue.name(), types);
      if (queue.peers().first() == self) {
        tell(queue, strikes);
      } else if (queue.peers().wide()) {
        network.send(queue.peers().first(), strikes);
      }
    });
  }

  private void tell(JobQueue queue, DispatchMessage message) {
    queue.peers().nodes().stream()
        .filter(node -> node != self)
        .forEach(node -> network.send(node, message));
  }

  private static int idOf(Pool pool) {
    return pool.key().hashCode();
  }
}
