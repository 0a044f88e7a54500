package io.tidewater.gateway.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.EventLoop;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import io.tidewater.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client for each token and event loop that have been used, so that a request stays on the
 * thread that read it. Only the jobs of small enqueues leave it, for one client of their token, so
 * that they share batches. Thread-safe.
 */
public final class Clusters implements AutoCloseable {
  private static final String CUT_OFF =
      "this node is cut off from a majority of every shard; try another node";

  /** The secret is empty if none is needed. */
  private record Key(String secret, EventLoop loop) {}

  private final Supplier<Tokens> tokens;
  private final Transport transport;
  private final List<EventLoop> loops = new ArrayList<>();
  private final TypeLists typeLists = new TypeLists(Runtime.getRuntime().maxMemory() / 16);
  private final Semaphore moveBytes =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 16, 4 << 20, 128 << 20));
  private final Supplier<Tidewater.Builder> builders;
  private final BooleanSupplier cutOff;
  private final LongSupplier clock;
  private final Map<Key, Tidewater> clients = new ConcurrentHashMap<>();

  public Clusters(
      Supplier<Tokens> tokens,
      Transport transport,
      Supplier<Tidewater.Builder> builders,
      BooleanSupplier cutOff,
      LongSupplier clock) {
    this.cutOff = cutOff;
    this.clock = clock;
    this.tokens = tokens;
    this.transport = transport;
    this.builders = builders;
    transport.group().forEach(loop -> loops.add((EventLoop) loop));
  }

  public Tokens tokens() {
    return tokens.get();
  }

  /** The token is one of {@link #tokens}, or null if they are open. */
  public Cluster of(@Nullable Token token, Request request) {
    String secret = token == null ? "" : token.secret();
    EventLoop loop = nearestLoop();
    Tidewater nearest = clientOf(secret, loop);
    // The jobs leave after the loop's reads, which show a hang-up that came with the request.
    Enqueuer gathered =
        (jobs, origins, caller) ->
            completedFuture(clientOf(secret, gatheringLoopOf(token)))
                .thenComposeAsync(client -> client.passOn(jobs, origins, caller), loop);
    return new Cluster(
        nearest,
        request.mayBeOvertaken() ? gathered : nearest::passOn,
        token,
        new HttpCaller(request),
        clock,
        typeLists,
        moveBytes);
  }

  /** Cluster time. */
  public long nowMillis() {
    return clock.getAsLong();
  }

  /** Whether this node reaches a majority of no shard. */
  public boolean isCutOff() {
    return cutOff.getAsBoolean();
  }

  /** A cut-off node can change nothing, and what it knows of policies may be out of date. */
  public void refuseIfCutOff() {
    if (cutOff.getAsBoolean()) {
      throw new HttpError(503, "unavailable", CUT_OFF);
    }
  }

  /** Callers stay with a node until it fails them, and another may be able to serve them now. */
  public void giveUpIfCutOff() {
    if (cutOff.getAsBoolean()) {
      clients.values().forEach(client -> client.giveUp("unavailable", CUT_OFF));
    }
  }

  /** Their calls would otherwise wait out their time, and then seem worth another try. */
  public void closeClientsOfRemovedTokens() {
    clients.forEach((key, client) -> {
      if (!key.secret.isEmpty()
          && tokens().bySecret(key.secret) == null
          && clients.remove(key, client)) {
        client.giveUp("unauthenticated", "the token is no longer valid");
        client.abort();
      }
    });
  }

  /** For when the polls have ended. Completes once the jobs that came too late are given back. */
  public CompletableFuture<?> settled() {
    return CompletableFuture.allOf(
        clients.values().stream()
            .map(client -> client.leases().settled())
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    clients.values().forEach(Tidewater::abort);
  }

  private Tidewater clientOf(String secret, EventLoop loop) {
    Key key = new Key(secret, loop);
    Tidewater known = clients.get(key);
    return known != null ? known : clients.computeIfAbsent(key, this::connect);
  }

  /** It never changes, as pipelined enqueues keep their order only within one client. */
  EventLoop gatheringLoopOf(@Nullable Token token) {
    return loops.get(
        loops.size()
            - 1
            - (token == null ? 0 : Math.floorMod(token.name().hashCode(), loops.size())));
  }

  private EventLoop nearestLoop() {
    for (EventLoop loop : loops) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    return transport.group().next();
  }

  private Tidewater connect(Key key) {
    Tidewater client = builders.get().token(key.secret).transport(transport, key.loop).build();
    // From here on it follows the map, so no request meets an old one, and all clients share one.
    var _ = client.admin().async().cachedTopology();
    return client;
  }
}
