package io.tidewater.client.core;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A worker's subscriptions at dispatchers: the first two that are up. Each may fill all its slots,
 * since as a rule only one of them has jobs.
 */
final class Feeds {
  private static final long RETRY_MILLIS = 200;

  interface Owner {
    void delivered(List<WorkerReply.Delivery> jobs);

    /** A dispatcher has taken the subscription in. */
    void accepted();

    void rejected(Failure failure);

    /** The leases from this dispatcher that it will count as slots in use. */
    List<LeaseToken> busyAt(int dispatcher);

    /** The slots in use that this dispatcher knows nothing of. */
    int busyUnknownTo(int dispatcher);
  }

  private final Cluster cluster;
  private final Demand demand;
  private final Owner owner;
  private final int spread;
  private final Scheduler.Alarm review;
  private final List<Feed> feeds = new ArrayList<>();

  /** Dispatchers that sent more than could start, and are offered only what is really free. */
  private final Set<Integer> rationed = new HashSet<>();

  private final Set<Integer> refusing = new HashSet<>();
  private boolean stopping;

  Feeds(Cluster cluster, Demand demand, Owner owner) {
    this.cluster = cluster;
    this.demand = demand;
    this.owner = owner;
    spread = cluster.random.nextInt();
    review =
        cluster.scheduler.alarm(() -> {
          refusing.clear();
          reconcile();
        });
  }

  void reconcile() {
    List<Peer> wanted = stopping ? List.of() : cluster.liveDispatchersOf(demand.queue(), spread);
    for (Feed feed : feeds) {
      // A silent dispatcher keeps its subscription: it is most likely just pausing.
      if (!wanted.contains(feed.peer) && (stopping || feed.peer.health() == Peer.Health.UP)) {
        feed.resize(0);
      }
    }
    rationed.removeIf(node -> owner.busyUnknownTo(node) == 0);
    for (Peer peer : wanted) {
      int slots = demand.count() - (rationed.contains(peer.id) ? owner.busyUnknownTo(peer.id) : 0);
      Feed feed =
          feeds.stream().filter(f -> f.slots > 0 && f.peer.equals(peer)).findAny().orElse(null);
      if (feed != null) {
        feed.resize(Math.max(slots, 0));
      } else if (slots > 0 && !refusing.contains(peer.id)) {
        open(peer, slots);
      }
    }
  }

  void ration(int dispatcher) {
    rationed.add(dispatcher);
  }

  void slotFreed() {
    if (!rationed.isEmpty()) {
      review.ringWithin(RETRY_MILLIS / 10);
    }
  }

  void stop() {
    stopping = true;
    review.cancel();
    reconcile();
    feeds.forEach(feed -> feed.peer.probe());
  }

  /** Whether no dispatcher that responds may still deliver. */
  boolean haveEnded() {
    return feeds.stream().noneMatch(feed -> feed.peer.health() == Peer.Health.UP);
  }

  /** Whatever still comes is unclaimed, and so given back. */
  void forget() {
    feeds.forEach(Feed::forget);
    feeds.clear();
  }

  private void open(Peer peer, int slots) {
    Feed feed = new Feed(peer, slots);
    feeds.add(feed);
    peer.start(feed);
    // A subscription has no reply, but one to the next request shows that it has been read.
    peer.start(
        new Call(Call.Kind.PROMPT) {
          @Override
          Message request(long requestId) {
            return new ControlRequest.FetchMap(requestId, cluster.topology().map().version(), 0);
          }

          @Override
          void answered(Reply reply) {
            if (feeds.contains(feed)) {
              owner.accepted();
            }
            cluster.learn(reply);
          }

          @Override
          void lost(boolean mayHaveArrived) {}
        });
  }

  private final class Feed extends Call {
    private final Peer peer;
    private int slots;

    Feed(Peer peer, int slots) {
      super(Kind.STREAM);
      this.peer = peer;
      this.slots = slots;
    }

    void resize(int newSlots) {
      if (slots != 0 && slots != newSlots) {
        slots = newSlots;
        followUp(subscribe(id(), List.of()));
      }
    }

    @Override
    Message request(long requestId) {
      return subscribe(requestId, owner.busyAt(peer.id));
    }

    @Override
    void answered(Reply reply) {
      if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
        owner.delivered(got.jobs());
        return;
      }
      forget();
      feeds.remove(this);
      if (reply instanceof Refusal.Rejected rejected) {
        owner.rejected(new Failure(rejected.code(), rejected.message(), false));
      } else if (slots > 0) {
        refusing.add(peer.id);
        review.ringWithin(RETRY_MILLIS);
        peer.probe();
      }
    }

    @Override
    void lost(boolean mayHaveArrived) {
      feeds.remove(this);
    }

    private Message subscribe(long number, List<LeaseToken> busy) {
      return new WorkerRequest.Subscribe(
          number,
          demand.queue(),
          slots == 0 ? List.of() : demand.types(),
          slots,
          demand.leaseMillis(),
          busy);
    }
  }
}
