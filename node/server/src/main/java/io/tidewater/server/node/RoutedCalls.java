package io.tidewater.server.node;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.node.load.EnqueueTurns;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The requests that other nodes' {@link Router}s have brought to the shards here. */
final class RoutedCalls {
  private static final int ROUTERS_REMEMBERED = 4_096;

  private record Key(long boot, long number) {}

  private final Platform platform;
  private final BiConsumer<Link, ShardRequest> shards;
  private final EnqueueTurns turns;
  private final long bytesMax;
  private final Set<Key> open = new HashSet<>();

  /** By boot. A request that the network repeats must not cancel a later job of the same ID. */
  private final Map<Long, Long> lastNumbers = new HashMap<>();

  /** A router takes turns as one sender, for all of its clients. */
  private final Map<Integer, EnqueueTurns.Sender> senders = new HashMap<>();

  private long epoch;
  private long openBytes;

  /** Enqueues beyond {@code bytesMax} go back, since no socket can hold back just their senders. */
  RoutedCalls(
      Platform platform, EnqueueTurns turns, BiConsumer<Link, ShardRequest> shards, long bytesMax) {
    this.turns = turns;
    this.platform = platform;
    this.shards = shards;
    this.bytesMax = bytesMax;
    startEpoch();
  }

  private void startEpoch() {
    lastNumbers.clear();
    epoch = platform.random().nextLong(1, Long.MAX_VALUE);
  }

  void receive(int from, RouteMessage.Ask ask) {
    if (ask.epoch() != epoch) {
      platform.network().send(from, new RouteMessage.WrongEpoch(ask.boot(), ask.number(), epoch));
      return;
    }
    if (ask.number() <= lastNumbers.getOrDefault(ask.boot(), 0L)) {
      return;
    }
    lastNumbers.put(ask.boot(), ask.number());
    if (lastNumbers.size() > ROUTERS_REMEMBERED) {
      startEpoch();
    }
    long bytes = ask.request() instanceof ShardRequest.Enqueue enqueue ? enqueue.heapBytes() : 0;
    boolean hasRoom = bytes == 0 || openBytes < bytesMax;
    Caller caller = new Caller(from, new Key(ask.boot(), ask.number()), bytes);
    if (hasRoom && ask.request() instanceof ShardRequest.Enqueue enqueue) {
      caller.queue(enqueue);
    } else if (hasRoom) {
      shards.accept(caller, ask.request());
    } else {
      caller.send(new Refusal.Redirect(ask.request().requestId(), platform.self(), 0));
    }
  }

  void receive(int from, RouteMessage.Check check) {
    List<Long> held =
        check.numbers().stream()
            .filter(number -> open.contains(new Key(check.boot(), number)))
            .toList();
    platform.network().send(from, new RouteMessage.Holding(check.boot(), held));
  }

  /** A connection that lasts for one request. */
  private final class Caller implements Link {
    private final int node;
    private final Key key;
    private final long bytes;
    private EnqueueTurns.@Nullable Ticket ticket;

    Caller(int node, Key key, long bytes) {
      this.node = node;
      this.key = key;
      this.bytes = bytes;
      open.add(key);
      openBytes += bytes;
    }

    void queue(ShardRequest.Enqueue request) {
      EnqueueTurns.Sender router = senders.computeIfAbsent(node, _ -> turns.new Sender());
      ticket = router.ticketFor(request, bytes, each -> shards.accept(this, each));
      ticket.queue();
    }

    @Override
    public void send(Message reply) {
      end(reply);
      platform.network().send(node, RouteMessage.Answer.of(key.boot(), key.number(), reply));
    }

    @Override
    public void send(Message reply, Runnable gone) {
      send(reply);
      gone.run();
    }

    @Override
    public void close() {
      end(null);
    }

    private void end(@Nullable Message reply) {
      if (ticket != null) {
        ticket.end(reply);
      }
      if (open.remove(key)) {
        openBytes -= bytes;
      }
    }
  }
}
