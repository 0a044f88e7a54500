package io.tidewater.client.core;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.message.WorkerRequest.LongJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A worker's subscriptions at dispatchers. Each may fill all its slots, since as a rule only one of
 * them has jobs. In a wide queue all have, so a large worker gives each a share.
 */
final class Feeds {
  private static final long RETRY_MILLIS = 200;
  private static final long RETRY_WHEN_FULL_MILLIS = 5_000;
  private static final long LULL_MILLIS = LongRuns.MILLIS_MIN;
  private static final long RATION_MILLIS = 1_000;
  private static final long RATION_REVIEW_MILLIS = 10;

  /** A node keeps a crowd waiting for a second, and may be as far behind with it. */
  private static final long ANNOUNCEMENT_MILLIS_MAX = 2_000;

  private static final int SHARES_A_SPARE = 4;
  private static final String MEMORY_FULL = "dispatch_memory_full";

  interface Owner {
    void delivered(WorkerReply.Deliveries deliveries, Freshness freshness);

    /** A dispatcher has taken the subscription in. */
    void accepted();

    void rejected(Failure failure);

    /** A dispatcher has no room for the subscription, and will be asked again. */
    void putOff(String reason);

    /** The leases from this dispatcher that it will count as slots in use. */
    List<LeaseToken> busyAt(int dispatcher);

    /** The slots in use that this dispatcher knows nothing of. */
    int busyUnknownTo(int dispatcher);

    LongRuns longRuns();
  }

  private final Cluster cluster;
  private final Demand demand;
  private final Owner owner;
  private final Places places;
  private final Scheduler.Alarm retry;
  private final Scheduler.Alarm rationReview;
  private final Scheduler.Alarm lull;
  private final List<Feed> feeds = new ArrayList<>();

  /**
   * Dispatchers that sent more than could start, and until when they are offered only what is free.
   */
  private final Map<Integer, Long> rationed = new HashMap<>();

  private final Set<Integer> refusing = new HashSet<>();
  private List<Peer> lastWanted = List.of();
  private boolean shared;
  private boolean shrinking;

  /** Whether jobs of several dispatchers run here, so that none sees all that a crash takes. */
  private boolean hasOtherSources;

  private int home;
  private int source;
  private long deliveredAtMillis;
  private @Nullable Announcement announcement;
  private boolean stopping;
  private boolean forgotten;

  Feeds(Cluster cluster, Demand demand, Owner owner) {
    this.cluster = cluster;
    this.demand = demand;
    this.owner = owner;
    places = new Places(cluster, demand);
    cluster.noteWorkerOf(demand.queue());
    cluster.sources().add(this);
    retry =
        cluster.scheduler.alarm(() -> {
          refusing.clear();
          reconcile();
        });
    lull = cluster.scheduler.alarm(this::checkLull);
    rationReview =
        cluster.scheduler.alarm(() -> {
          rationed.values().removeIf(until -> until <= cluster.scheduler.now());
          reconcile();
        });
  }

  void reconcile() {
    if (!stopping && !isAnnounced()) {
      return;
    }
    boolean wide = cluster.topology().seatingOf(demand.queue()).isWide();
    int formerHome = home;
    home = places.home();
    hasOtherSources |= wide || cluster.worksOnSeveralQueues();
    boolean shares = !stopping && places.dividesSlots();
    List<Peer> wanted = stopping ? List.of() : places.choose();
    for (Feed feed : feeds) {
      // A silent dispatcher keeps its subscription: it is most likely just pausing.
      if (!wanted.contains(feed.peer) && (stopping || feed.peer.health() == Peer.Health.UP)) {
        // Its jobs, even those still on their way, will run beside its successor's.
        if (!stopping && (feed.peer.id == formerHome || !owner.busyAt(feed.peer.id).isEmpty())) {
          tellOfOtherSources();
        }
        feed.cancel();
      }
    }
    boolean regrouped = !wanted.equals(lastWanted);
    lastWanted = wanted;
    shared = shares;
    shrinking = false;
    if (wide && (!shares || regrouped)) {
      // The worker has left the dispatchers of any other jobs that it runs, however long they take.
      wanted.forEach(peer -> ration(peer.id));
    }
    rationed.keySet().removeIf(node -> owner.busyUnknownTo(node) == 0);
    LongRuns longRuns = owner.longRuns();
    for (Peer peer : wanted) {
      int free =
          demand.count() - (rationed.containsKey(peer.id) ? owner.busyUnknownTo(peer.id) : 0);
      int share = shares ? (demand.count() + wanted.indexOf(peer)) / wanted.size() : demand.count();
      Feed feed =
          feeds.stream().filter(f -> f.slots > 0 && f.peer.equals(peer)).findAny().orElse(null);
      int allowance = shares && feed != null ? towards(feed, share) : share;
      int slots = Math.max(Math.min(free, allowance), 0);
      List<Lease> foreign =
          longRuns.foreignTo(
              peer.id,
              demand.count() - allowance,
              shares ? wanted.size() : 1,
              node -> lastWanted.stream().noneMatch(other -> other.id == node));
      LongJobs longJobs = LongRuns.describe(foreign, allowance - slots);
      if (feed != null) {
        feed.allowance = allowance;
        feed.resize(slots, longJobs);
      } else if (slots > 0 && !refusing.contains(peer.id)) {
        open(new Feed(peer, slots, longJobs));
      }
    }
  }

  boolean runsJobsUnknownTo(int dispatcher) {
    return owner.busyUnknownTo(dispatcher) > 0;
  }

  /** Only an open subscription can say so. */
  void tellOfOtherSources() {
    hasOtherSources = true;
    for (Feed feed : feeds) {
      if (feed.slots > 0 && !feed.toldOfOtherSources) {
        feed.restate();
      }
    }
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

  /** The worker asks where it belongs first, or a crowd would all go to a new queue's one node. */
  private boolean isAnnounced() {
    if (announcement == null) {
      Peer likeliest = cluster.peer(places.home());
      Peer peer = likeliest != null && likeliest.isUsable() ? likeliest : cluster.anyPeer();
      announcement = new Announcement();
      if (peer == null) {
        announcement.end();
      } else {
        peer.start(announcement);
      }
    }
    return !announcement.deadline.isSet();
  }

  /**
   * When jobs stop coming, one probe tells an empty queue from a way that has been cut. This runs
   * within a lull's length of every delivery, so it also finds the jobs that have become long.
   */
  private void checkLull() {
    if (!owner.longRuns().leases().isEmpty()) {
      reconcile();
    }
    if (cluster.scheduler.now() < deliveredAtMillis + LULL_MILLIS) {
      lull.ringBy(deliveredAtMillis + LULL_MILLIS);
    } else {
      feeds.stream()
          .filter(feed -> feed.peer.id == source)
          .forEach(feed -> feed.peer.probeIfQuiet());
    }
  }

  void ration(int dispatcher) {
    rationed.put(dispatcher, cluster.scheduler.now() + RATION_MILLIS);
  }

  void slotFreed(Lease lease) {
    if (shrinking || !rationed.isEmpty() || lease.isLong(cluster.scheduler.now())) {
      rationReview.ringWithin(RATION_REVIEW_MILLIS);
    }
  }

  void stop() {
    stopping = true;
    retry.cancel();
    lull.cancel();
    rationReview.cancel();
    reconcile();
    feeds.forEach(feed -> feed.peer.probe());
  }

  /** Whether no dispatcher that responds may still deliver. */
  boolean haveEnded() {
    return feeds.stream().noneMatch(feed -> feed.peer.health() == Peer.Health.UP);
  }

  /** Follows {@link #stop}. Jobs on their way are given back, whether or not they arrive. */
  void forget() {
    forgotten = true;
    cluster.sources().remove(this);
    feeds.clear();
  }

  private void open(Feed feed) {
    Peer peer = feed.peer;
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

  /** However it ends, the worker goes on by whatever map it has or can get. */
  private final class Announcement extends Call {
    private final Scheduler.Alarm deadline = cluster.scheduler.alarm(cluster::changed);

    Announcement() {
      super(Kind.PATIENT);
      deadline.ringWithin(ANNOUNCEMENT_MILLIS_MAX);
    }

    @Override
    Message request(long requestId) {
      long version = cluster.topology().map().version();
      return new ControlRequest.AnnounceWorker(requestId, version, demand.queue(), demand.count());
    }

    @Override
    boolean isIncidental() {
      return true;
    }

    @Override
    void answered(Reply reply) {
      cluster.learn(reply);
      end();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      end();
    }

    void end() {
      deadline.cancel();
      cluster.changed();
    }
  }

  private final class Feed extends Call {
    private final Peer peer;
    private List<LeaseToken> lastReceived = List.of();
    private int slots;

    /** Its slots, but for a ration. */
    private int allowance;

    private LongJobs foreign;
    private boolean resized;
    private boolean hasDelivered;
    private boolean toldOfOtherSources;
    private boolean toldOfBeingCounted;

    Feed(Peer peer, int slots, LongJobs foreign) {
      super(Kind.STREAM);
      this.foreign = foreign;
      this.peer = peer;
      this.slots = slots;
      allowance = slots;
    }

    void cancel() {
      resize(0, LongJobs.NONE);
    }

    void resize(int newSlots, LongJobs newForeign) {
      // A queue that widens changes the slots anyway, once a second dispatcher has jobs.
      boolean hasNews =
          (!toldOfOtherSources && cluster.worksOnSeveralQueues())
              || toldOfBeingCounted != isCountedElsewhere();
      if (slots != 0 && (slots != newSlots || hasNews || !foreign.equals(newForeign))) {
        slots = newSlots;
        foreign = newForeign;
        restate();
      }
    }

    private boolean isCountedElsewhere() {
      return shared && lastWanted.indexOf(peer) > 0;
    }

    void restate() {
      resized = true;
      followUp(subscribe(id(), List.of(), List.of(), Map.of()));
    }

    @Override
    Message request(long requestId) {
      return subscribe(
          requestId, demand.types(), owner.busyAt(peer.id), owner.longRuns().startedBy(peer.id));
    }

    @Override
    void answered(Reply reply) {
      if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
        lastReceived = List.of(got.jobs().get(got.jobs().size() - 1).lease());
        if (forgotten) {
          cluster.unclaimed(got);
          return;
        }
        if (source != peer.id) {
          // Jobs from a new side suggest a failover, which an idle connection would not notice.
          source = peer.id;
          feeds.forEach(feed -> feed.peer.probeIfQuiet());
        }
        cluster.sources().jobsCameFrom(peer.id);
        owner.delivered(got, Freshness.ofDelivery(replySentAtMillis()));
        deliveredAtMillis = cluster.scheduler.now();
        lull.ringWithin(LULL_MILLIS);
        boolean first = !hasDelivered;
        hasDelivered = true;
        if (first && shared) {
          // The others are only now asked for its slots.
          ration(peer.id);
          reconcile();
        }
        return;
      }
      boolean wanted = slots > 0;
      if (resized) {
        // A resize that crossed this reply has opened the subscription again, for every type.
        cancel();
      }
      forget();
      if (!feeds.remove(this)) {
        return;
      }
      cluster.changed();
      if (reply instanceof WorkerReply.Move move) {
        places.moved(peer.id, move.node());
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

    private Message subscribe(
        long number, List<String> types, List<LeaseToken> busy, Map<Long, String> busyTypes) {
      toldOfOtherSources = hasOtherSources;
      toldOfBeingCounted = isCountedElsewhere();
      return new WorkerRequest.Subscribe(
          number,
          demand.queue(),
          types,
          slots,
          demand.leaseMillis(),
          busy,
          demand.tag(),
          hasOtherSources ? true : null,
          busyTypes.isEmpty() ? null : busyTypes,
          foreign.equals(LongJobs.NONE) ? null : foreign,
          toldOfBeingCounted ? true : null);
    }
  }
}
