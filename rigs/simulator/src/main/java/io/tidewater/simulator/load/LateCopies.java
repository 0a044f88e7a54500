package io.tidewater.simulator.load;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps every try of a client's extensions, and delivers them again when it hurts most: once a
 * later one is confirmed. A kernel does that with the tries on a connection that was given up.
 */
final class LateCopies {
  private record Try(Host<?> server, Message request) {}

  private final World world;
  private final Host<?> client;
  private final Map<LeaseToken, List<Try>> tries = new HashMap<>();

  LateCopies(World world, Host<?> client) {
    this.world = world;
    this.client = client;
  }

  Link watch(Link link, Host<?> server) {
    return new Link() {
      @Override
      public void send(Message message) {
        if (message instanceof WorkerRequest.Report report) {
          keep(server, report.outcomes(), alone -> new WorkerRequest.Report(1, alone));
        } else if (message instanceof ShardRequest.Settle settle) {
          keep(
              server,
              settle.outcomes(),
              alone -> new ShardRequest.Settle(1, settle.shard(), settle.resent(), alone));
        }
        link.send(message);
      }

      @Override
      public void send(Message message, Runnable gone) {
        link.send(message, gone);
      }

      @Override
      public void close() {
        link.close();
      }
    };
  }

  private void keep(
      Host<?> server, List<Outcome> outcomes, Function<List<Outcome>, Message> request) {
    for (Outcome outcome : outcomes) {
      if (outcome.action() == Outcome.Action.EXTEND) {
        tries
            .computeIfAbsent(outcome.lease(), _ -> new ArrayList<>())
            .add(new Try(server, request.apply(List.of(outcome))));
      }
    }
  }

  /** The newest goes first, so that the oldest would have the last word. */
  void deliver(LeaseToken lease) {
    for (Try late : tries.getOrDefault(lease, List.of()).reversed()) {
      world.count("late copy of an extension");
      Link[] link = new Link[1];
      link[0] =
          client.dial(
              late.server(), () -> link[0].send(late.request()), _ -> link[0].close(), _ -> {});
    }
  }
}
