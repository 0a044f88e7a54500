package io.tidewater.client.core;

import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets the first map, and keeps it fresh for workers. A producer hears of changes by redirect, but
 * nothing else would tell an idle worker that its queue has moved.
 */
final class MapWatch implements Part {
  private static final long WAIT_MILLIS = 60_000;

  /** The node spaces its answers, as it knows which changes cannot wait. */
  private static final long PAUSE_MILLIS = 20;

  private static final long PAUSE_AFTER_REFUSAL_MILLIS = 1_000;

  private final class Waiter extends PendingRequest {
    private final CompletableFuture<Topology> result = new CompletableFuture<>();
    private final boolean waitsForCluster;

    Waiter(boolean waitsForCluster) {
      this.waitsForCluster = waitsForCluster;
    }

    @Override
    void failed(Failure failure) {
      cluster.scheduler.fail(result, failure);
    }
  }

  private final Cluster cluster;
  private final InFlight<Waiter> inFlight;
  private final Scheduler.Alarm pause;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean watching;
  private @Nullable Fetch fetch;

  MapWatch(Cluster cluster, long timeoutMillis) {
    this.cluster = cluster;
    inFlight = new InFlight<>(cluster, timeoutMillis);
    // Ringing is enough, since a flush follows.
    pause = cluster.scheduler.alarm(() -> {});
  }

  void keepFresh() {
    if (!watching) {
      watching = true;
      cluster.noteFirstUse();
    }
  }

  @Nullable Topology ifFresh() {
    return (watching && cluster.hasMap()) ? cluster.topology() : null;
  }

  /** Unless it waits for a cluster that is down, it fails as soon as every seed has. */
  CompletableFuture<Topology> first(boolean waitsForCluster) {
    Waiter waiter = new Waiter(waitsForCluster);
    inFlight.add(waiter);
    waiters.add(waiter);
    return waiter.result;
  }

  @Override
  public void reconsider() {
    Failure failure = waiters.isEmpty() ? null : cluster.seedFailure();
    if (failure != null) {
      boolean mayPass = failure.code().equals(Failure.UNAVAILABLE);
      waiters.stream()
          .filter(waiter -> !(mayPass && waiter.waitsForCluster))
          .forEach(waiter -> inFlight.fail(waiter, failure.code(), failure.reason()));
    }
    waiters.removeIf(waiter -> waiter.isDone());
    if (fetch != null && (fetch.peer.health() != Peer.Health.UP || hasWorkerMoved(fetch.peer))) {
      fetch.forget();
      fetch = null;
    }
  }

  @Override
  public boolean hasBeenUsed() {
    return watching || inFlight.hasBeenUsed();
  }

  @Override
  public void flush() {
    if (waiters.isEmpty() && (!watching || fetch != null)) {
      return;
    }
    if (!cluster.hasMap()) {
      if (!waiters.isEmpty()) {
        cluster.seekMap();
      }
      return;
    }
    for (Waiter waiter : waiters) {
      if (inFlight.finish(waiter)) {
        cluster.scheduler.complete(waiter.result, cluster.topology());
      }
    }
    waiters.clear();
    if (watching && fetch == null && !pause.isSet()) {
      Peer peer = subscribedPeer().orElseGet(cluster::anyPeer);
      if (peer != null) {
        fetch = new Fetch(peer);
        peer.start(fetch);
      }
    }
  }

  @Override
  public void abandon(String code, String reason) {
    inFlight.abandon(code, reason);
    waiters.clear();
  }

  /** A worker keeps no connection for the map alone. */
  private boolean hasWorkerMoved(Peer from) {
    return !from.hasSubscription() && subscribedPeer().isPresent();
  }

  private Optional<Peer> subscribedPeer() {
    return cluster.peers().stream()
        .filter(peer -> peer.health() == Peer.Health.UP && peer.hasSubscription())
        .findFirst();
  }

  private final class Fetch extends Call {
    private final Peer peer;

    Fetch(Peer peer) {
      super(Kind.PATIENT);
      this.peer = peer;
    }

    @Override
    Message request(long requestId) {
      return cluster.mapRequest(requestId, WAIT_MILLIS);
    }

    @Override
    boolean isIncidental() {
      return true;
    }

    @Override
    void answered(Reply reply) {
      fetch = null;
      pause.ringWithin(reply instanceof ControlReply ? PAUSE_MILLIS : PAUSE_AFTER_REFUSAL_MILLIS);
      cluster.learn(reply);
      if (!(reply instanceof ControlReply)) {
        // A node that is cut off hears of no change, not even that its queues have moved.
        cluster.seekMap();
      }
    }

    @Override
    void lost(boolean mayHaveArrived) {
      fetch = null;
    }
  }
}
