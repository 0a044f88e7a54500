package io.tidewater.client.core;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A worker's subscriptions at dispatchers. Each may fill all its slots, since as a rule only one of
 * them has jobs. In a wide queue all have, so a large worker gives each a share.
 */
final class Feeds {
  private static final long RETRY_MILLIS = 200;
  private static final long RETRY_WHEN_FULL_MILLIS = 5_000;
  private static final long RATION_MILLIS = 1_000;
  private static final long RATION_REVIEW_MILLIS = 10;
  private static final long IDLE_AFTER_MILLIS = 10_000;
  private static final int SHARE_SLOTS_MIN = 16;
  private static final int SHARES_A_SPARE = 4;
  private static final String MEMORY_FULL = "dispatch_memory_full";

  interface Owner {
    void delivered(WorkerReply.Deliveries deliveries);

    /** A dispatcher has taken the subscription in. */
    void accepted();

    void rejected(Failure failure);

    /** A dispatcher has no room for the subscription, and will be asked again. */
    void putOff(String reason);

    /** The leases from this dispatcher that it will count as slots in use. */
    List<LeaseToken> busyAt(int dispatcher);

    /** The slots in use that this dispatcher knows nothing of. */
    int busyUnknownTo(int dispatcher);
  }

  private final Cluster cluster;
  private final Demand demand;
  private final Owner owner;
  private final int lot;
  private final Scheduler.Alarm retry;
  private final Scheduler.Alarm rationReview;
  private final List<Feed> feeds = new ArrayList<>();

  /**
   * Dispatchers that sent more than could start, and until when they are offered only what is free.
   */
  private final Map<Integer, Long> rationed = new HashMap<>();

  private final Set<Integer> refusing = new HashSet<>();
  private List<Integer> ranking = List.of();
  private List<Peer> lastWanted = List.of();
  private boolean shared;
  private boolean shrinking;
  private int referral;
  private int source;
  private long busyUntilMillis = Long.MIN_VALUE;
  private boolean lingering;
  private boolean stopping;

  Feeds(Cluster cluster, Demand demand, Owner owner) {
    this.cluster = cluster;
    this.demand = demand;
    this.owner = owner;
    lot = cluster.random.nextInt();
    retry =
        cluster.scheduler.alarm(() -> {
          refusing.clear();
          reconcile();
        });
    rationReview =
        cluster.scheduler.alarm(() -> {
          rationed.values().removeIf(until -> until <= cluster.scheduler.now());
          reconcile();
        });
  }

  void reconcile() {
    int place = cluster.topology().placeOf(demand.queue(), lot);
    List<Integer> present = cluster.dispatchersOf(demand.queue(), place);
    int width = cluster.topology().widthOf(demand.queue());
    // A dispatcher with an older map may have named a node from which nobody would call it back.
    List<Integer> peers = cluster.peersOf(demand.queue());
    if (!present.equals(ranking) || width == 1 || !peers.contains(referral)) {
      ranking = present;
      referral = 0;
    }
    boolean large = width > 1 && demand.count() >= SHARE_SLOTS_MIN * width;
    List<Peer> kept = stopping || (large && shared) ? List.of() : keptWhileIdle(width, peers);
    lingering = !kept.isEmpty();
    boolean shares = large && !stopping && !lingering;
    List<Peer> wanted;
    if (shares) {
      wanted = cluster.fedDispatchersOf(demand.queue());
    } else if (stopping || lingering) {
      wanted = kept;
    } else {
      wanted = cluster.liveDispatchersOf(demand.queue(), place, referral);
    }
    for (Feed feed : feeds) {
      // A silent dispatcher keeps its subscription: it is most likely just pausing.
      if (!wanted.contains(feed.peer) && (stopping || feed.peer.health() == Peer.Health.UP)) {
        feed.resize(0);
      }
    }
    boolean regrouped = !wanted.equals(lastWanted);
    lastWanted = wanted;
    shrinking = false;
    if (width > 1 && (!shares || regrouped)) {
      // The worker has left the dispatchers of any other jobs that it runs, however long they take.
      wanted.forEach(peer -> ration(peer.id));
    }
    rationed.keySet().removeIf(node -> owner.busyUnknownTo(node) == 0);
    for (Peer peer : wanted) {
      int free =
          demand.count() - (rationed.containsKey(peer.id) ? owner.busyUnknownTo(peer.id) : 0);
      int share = shares ? (demand.count() + wanted.indexOf(peer)) / wanted.size() : demand.count();
      int slots = Math.min(free, share);
      Feed feed =
          feeds.stream().filter(f -> f.slots > 0 && f.peer.equals(peer)).findAny().orElse(null);
      if (feed != null) {
        feed.allowance = shares ? towards(feed, share) : demand.count();
        feed.resize(Math.max(Math.min(free, feed.allowance), 0));
      } else if (slots > 0 && !refusing.contains(peer.id)) {
        open(peer, slots);
      }
    }
    shared = shares;
  }

  /**
   * A dispatcher that loses slots starts nothing until it is within the rest. So it gives up only
   * slots that are free, and only once the newcomer that it makes way for has jobs. It keeps some,
   * since slow jobs may hold all the others for seconds.
   */
  private int towards(Feed feed, int share) {
    if (share >= feed.allowance || !feed.hasDelivered) {
      return share;
    }
    if (feeds.stream().filter(other -> other.slots > 0 && other.hasDelivered).count()
        < lastWanted.size()) {
      return feed.allowance;
    }
    int needed = owner.busyAt(feed.peer.id).size() + share / SHARES_A_SPARE;
    int slots = Math.max(share, Math.min(feed.allowance, needed));
    shrinking |= slots > share;
    return slots;
  }

  /**
   * An idle worker stays where it is when its queue widens, or thousands would connect at once for
   * nothing. A dispatcher that has a job for it asks its peers to send it over.
   */
  private List<Peer> keptWhileIdle(int width, List<Integer> peers) {
    if (width == 1 || referral != 0 || cluster.scheduler.now() < busyUntilMillis) {
      return List.of();
    }
    List<Peer> present = feeds.stream().filter(f -> f.slots > 0).map(f -> f.peer).toList();
    return present.stream().allMatch(p -> peers.contains(p.id) && p.isUsable())
        ? present
        : List.of();
  }

  void ration(int dispatcher) {
    rationed.put(dispatcher, cluster.scheduler.now() + RATION_MILLIS);
  }

  void slotFreed() {
    if (shrinking || !rationed.isEmpty()) {
      rationReview.ringWithin(RATION_REVIEW_MILLIS);
    }
  }

  void stop() {
    stopping = true;
    retry.cancel();
    rationReview.cancel();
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
        new MapFetch(cluster) {
          @Override
          void answered(Reply reply) {
            if (feeds.contains(feed)) {
              owner.accepted();
            }
            super.answered(reply);
          }
        });
  }

  private final class Feed extends Call {
    private final Peer peer;
    private List<LeaseToken> lastReceived = List.of();
    private int slots;

    /** Its slots, but for a ration. */
    private int allowance;

    private boolean resized;
    private boolean hasDelivered;

    Feed(Peer peer, int slots) {
      super(Kind.STREAM);
      this.peer = peer;
      this.slots = slots;
      allowance = slots;
    }

    void resize(int newSlots) {
      if (slots != 0 && slots != newSlots) {
        slots = newSlots;
        resized = true;
        followUp(subscribe(id(), List.of(), List.of()));
      }
    }

    @Override
    Message request(long requestId) {
      return subscribe(requestId, demand.types(), owner.busyAt(peer.id));
    }

    @Override
    void answered(Reply reply) {
      if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
        if (source != peer.id) {
          // Jobs from a new side suggest a failover, which an idle connection would not notice.
          source = peer.id;
          feeds.forEach(feed -> feed.peer.probeIfQuiet());
        }
        lastReceived = List.of(got.jobs().get(got.jobs().size() - 1).lease());
        owner.delivered(got);
        busyUntilMillis = cluster.scheduler.now() + IDLE_AFTER_MILLIS;
        boolean first = !hasDelivered;
        hasDelivered = true;
        if (first && shared) {
          // The others are only now asked for its slots.
          ration(peer.id);
        }
        if (lingering || (first && shared)) {
          reconcile();
        }
        return;
      }
      boolean wanted = slots > 0;
      if (resized) {
        // A resize that crossed this reply has opened the subscription again, for every type.
        resize(0);
      }
      forget();
      feeds.remove(this);
      if (reply instanceof WorkerReply.Move move) {
        referral = move.node();
        reconcile();
      } else if (reply instanceof Refusal.Rejected rejected
          && rejected.code().equals(MEMORY_FULL)) {
        owner.putOff(rejected.message());
        tryAgainIn(RETRY_WHEN_FULL_MILLIS);
      } else if (reply instanceof Refusal.Rejected rejected) {
        owner.rejected(new Failure(rejected.code(), rejected.message(), false));
      } else if (wanted) {
        tryAgainIn(RETRY_MILLIS);
      }
    }

    private void tryAgainIn(long millis) {
      refusing.add(peer.id);
      retry.ringWithin(millis);
      peer.probe();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      feeds.remove(this);
      if (mayHaveArrived) {
        peer.tellOfLoss(this, demand.queue(), lastReceived);
      }
    }

    private Message subscribe(long number, List<String> types, List<LeaseToken> busy) {
      return new WorkerRequest.Subscribe(
          number, demand.queue(), types, slots, demand.leaseMillis(), busy);
    }
  }
}
