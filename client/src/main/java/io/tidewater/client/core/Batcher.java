package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes items to the leaders of their shards in batches, and again until each has an answer.
 *
 * <p>A batch goes out as soon as the shard's window allows, so batches grow only with load. It is
 * never repeated to a leader that still has it: only a refusal, a broken link or a new leader sends
 * it again.
 */
abstract class Batcher<T extends PendingRequest> implements Part {
  static final int BATCH_BYTES = 1 << 20;

  /** A node takes a batch whole, so other senders wait for as long as one takes. */
  private static final int BATCH_ITEMS_MAX = 512;

  private static final long DELAY_MEMORY_MILLIS = 2_000;
  private static final int WINDOW_BYTES = 8 << 20;

  /** With this many out, a batch that is not full waits for company. */
  private static final int WINDOW_BATCHES = 16;

  private static final long HELD_MILLIS = 250;

  /** An election takes less. */
  private static final long LEADERLESS_MILLIS = 2_000;

  final Cluster cluster;
  final InFlight<T> inFlight;
  final Call.Kind kind;
  private final Leaders leaders;
  private final long searchRoundMillis;
  private final Map<Integer, Lane> lanes = new LinkedHashMap<>();

  /** By the end of the shard's ID. A look in the map is three cache misses. */
  @SuppressWarnings({"unchecked", "rawtypes"})
  private final @Nullable Lane[] recentLanes = (Lane[]) new Batcher.Lane[4];

  private final ArrayDeque<Lane> stirred = new ArrayDeque<>(4);
  private final Set<Lane> awaitingChannel = new LinkedHashSet<>();
  private final Set<Lane> awaitingItem = new LinkedHashSet<>();
  private List<T> unrouted = new ArrayList<>();
  private Topology routedBy;

  /** Spares an idle batcher's flush a look at each of its lists. */
  private boolean mayHaveWork;

  /** Whether something may await a map, a channel or an item. */
  private boolean isHeldUp;

  Batcher(Cluster cluster, InFlight<T> inFlight, Call.Kind kind, long searchRoundMillis) {
    this(cluster, cluster.leaders, inFlight, kind, searchRoundMillis);
  }

  Batcher(
      Cluster cluster,
      Leaders routes,
      InFlight<T> inFlight,
      Call.Kind kind,
      long searchRoundMillis) {
    leaders = routes;
    this.cluster = cluster;
    this.inFlight = inFlight;
    this.kind = kind;
    this.searchRoundMillis = searchRoundMillis;
    routedBy = cluster.topology();
    leaders.listen(this::stir);
  }

  abstract long hashOf(T item);

  abstract int bytesOf(T item);

  /** As {@link Call#resultBytes}. */
  int resultBytesOf(T item) {
    return 0;
  }

  /** Whether the next item may share a request with the first. */
  abstract boolean mayShare(T first, T next);

  abstract Request pack(long requestId, int shard, List<T> items);

  /** Finishes those that the reply decides. The others are sent again. */
  abstract void unpack(Reply reply, List<T> items);

  /** Whether the reply has left an item open only for its next step, which is no setback. */
  boolean hasAdvanced(T item) {
    return false;
  }

  /** Called on an item that is about to be tried again; it may finish it instead. */
  void beforeResend(T item) {}

  /** The time within which a lane's {@link SendWindow} tries to have items answered. */
  long timeoutMillis() {
    return Scheduler.NEVER;
  }

  /** Whether an item whose turn has come is to be left unsent, until its timeout ends it. */
  boolean isTooLate(T item, int shard) {
    return false;
  }

  /** Whether an item must wait, with those behind it, for one that is out in another batch. */
  boolean mustWait(T item) {
    return false;
  }

  /** Called now and then on each item in line for a shard that has long had no leader. */
  void leaderless(T item) {}

  /** Called on each item of a batch that is no longer out. */
  void returned(T item) {}

  final void carry(T item) {
    ClusterMap.Shard shard = routedBy.shardOf(hashOf(item));
    if (shard == null) {
      unrouted.add(item);
      isHeldUp = true;
      mayHaveWork = true;
    } else {
      int place = shard.id() & (recentLanes.length - 1);
      Lane lane = recentLanes[place];
      if (lane == null || lane.shardId != shard.id()) {
        lane = lanes.computeIfAbsent(shard.id(), id -> new Lane(shard));
        recentLanes[place] = lane;
      }
      lane.add(item);
    }
  }

  @Override
  public void reconsider() {
    unrouted.removeIf(item -> item.isDone());
    if (!routedBy.equals(cluster.topology())) {
      routedBy = cluster.topology();
      List<T> waiting = unrouted;
      unrouted = new ArrayList<>();
      for (Lane lane : lanes.values()) {
        waiting.addAll(lane.queued);
        lane.queued.clear();
        lane.queuedBytes = 0;
      }
      waiting.forEach(this::carry);
    }
    stirAll();
  }

  @Override
  public boolean hasBeenUsed() {
    return inFlight.hasBeenUsed();
  }

  @Override
  public void flush() {
    if (!mayHaveWork) {
      return;
    }
    if (isHeldUp) {
      retryHeldUp();
    }
    for (Lane lane = stirred.poll(); lane != null; lane = stirred.poll()) {
      lane.isStirred = false;
      lane.send();
    }
    isHeldUp =
        isHeldUp && (!unrouted.isEmpty() || !awaitingChannel.isEmpty() || !awaitingItem.isEmpty());
    mayHaveWork = isHeldUp;
  }

  private void retryHeldUp() {
    if (!unrouted.isEmpty()) {
      cluster.seekMap();
    }
    while (!awaitingChannel.isEmpty() && cluster.channels.makeRoom()) {
      Lane lane = awaitingChannel.iterator().next();
      awaitingChannel.remove(lane);
      lane.send();
    }
    awaitingItem.forEach(Lane::stir);
    awaitingItem.clear();
  }

  @Override
  public void abandon(String code, String reason) {
    inFlight.abandon(code, reason);
    unrouted.clear();
  }

  /** How long the shard has lately taken to answer, or has kept a batch so far. 0 if unknown. */
  final long delayMillisAt(int shard) {
    Lane lane = lanes.get(shard);
    if (lane == null) {
      return 0;
    }
    long now = cluster.scheduler.now();
    return Math.max(
        now - lane.answeredAtMillis < DELAY_MEMORY_MILLIS ? lane.tookMillis : 0,
        lane.inFlight.isEmpty() ? 0 : now - lane.inFlight.get(0).sentAtMillis);
  }

  private void stir(int shard) {
    Lane lane = lanes.get(shard);
    if (lane != null) {
      lane.stir();
    }
  }

  private void stirAll() {
    lanes.values().forEach(Lane::stir);
  }

  private final class Lane {
    private final int shardId;
    private final Leaders.Route route;
    private final PriorityQueue<T> queued =
        new PriorityQueue<>((a, b) -> Long.compare(a.serial(), b.serial()));
    private final List<Batch> inFlight = new ArrayList<>();
    private final SendWindow window = new SendWindow(timeoutMillis());
    private long queuedBytes;
    private long inFlightBytes;
    private long tookMillis;
    private long answeredAtMillis;
    private long leaderlessAtMillis = Scheduler.NEVER;
    private boolean isStirred;

    Lane(ClusterMap.Shard shard) {
      shardId = shard.id();
      route = leaders.routeOf(shard);
    }

    void add(T item) {
      queued.add(item);
      queuedBytes += bytesOf(item);
      stir();
    }

    void stir() {
      if (!isStirred && !(queued.isEmpty() && inFlight.isEmpty())) {
        isStirred = true;
        stirred.add(this);
        mayHaveWork = true;
      }
    }

    void send() {
      ClusterMap.Shard shard = routedBy.shard(shardId);
      Peer leader = shard == null ? null : leaders.find(shard, route, searchRoundMillis);
      if ((shard == null || leader != null) && !inFlight.isEmpty()) {
        recallAllBut(leader);
      }
      if (leader == null) {
        awaitLeader();
      } else {
        leaderlessAtMillis = Scheduler.NEVER;
      }
      while (hasQueued() && shard != null && leader != null && hasRoom() && hasNext()) {
        if (!leader.hasChannelFor(kind) && !cluster.channels.makeRoom()) {
          awaitingChannel.add(this);
          isHeldUp = true;
          return;
        }
        Batch batch = new Batch(this, leader);
        inFlight.add(batch);
        inFlightBytes += batch.bytes;
        window.sent(batch.items.size());
        leader.start(batch);
      }
    }

    /** The search for a leader stirs the lane at each of its rounds. */
    private void awaitLeader() {
      long now = cluster.scheduler.now();
      leaderlessAtMillis = Math.min(leaderlessAtMillis, now + LEADERLESS_MILLIS);
      if (now >= leaderlessAtMillis) {
        leaderlessAtMillis = now + searchRoundMillis;
        queued.forEach(Batcher.this::leaderless);
      }
    }

    private void recallAllBut(@Nullable Peer leader) {
      // Batches go to one node at a time, so the first speaks for all.
      while (!inFlight.isEmpty() && !inFlight.get(0).peer.equals(leader)) {
        Batch batch = inFlight.get(0);
        batch.forget();
        batch.lost(true);
      }
    }

    private boolean hasRoom() {
      return inFlight.isEmpty()
          || kind == Call.Kind.PATIENT
          || (!route.isInDoubt()
              && inFlightBytes < WINDOW_BYTES
              && window.room() > 0
              && (inFlight.size() < smallBatchesMax() || queuedBytes >= BATCH_BYTES / 4));
    }

    /** A node that holds batches back gains nothing by more of them, and each costs it work. */
    private int smallBatchesMax() {
      boolean held = cluster.scheduler.now() - inFlight.get(0).sentAtMillis > HELD_MILLIS;
      return held ? 2 : WINDOW_BATCHES;
    }

    private boolean hasQueued() {
      while (!queued.isEmpty() && !queued.element().goesOnIn(Batcher.this.inFlight)) {
        take();
      }
      return !queued.isEmpty();
    }

    /** Whether the first in line may be sent now. */
    private boolean hasNext() {
      while (hasQueued() && isTooLate(queued.element(), shardId)) {
        take();
      }
      if (hasQueued() && mustWait(queued.element())) {
        awaitingItem.add(this);
        isHeldUp = true;
        return false;
      }
      return hasQueued();
    }

    private T take() {
      T item = queued.remove();
      queuedBytes -= bytesOf(item);
      return item;
    }
  }

  private final class Batch extends Call {
    private final Lane lane;
    private final Peer peer;
    private final List<T> items = new ArrayList<>(2);
    private final List<T> firstTries = new ArrayList<>(2);
    private final long sentAtMillis = cluster.scheduler.now();
    private int bytes;
    private int resultBytes;

    Batch(Lane lane, Peer peer) {
      super(Batcher.this.kind);
      this.lane = lane;
      this.peer = peer;
      do {
        T item = lane.take();
        items.add(item);
        bytes += bytesOf(item);
        resultBytes += resultBytesOf(item);
      } while (items.size() < Math.min(BATCH_ITEMS_MAX, lane.window.room())
          && lane.hasNext()
          && bytes + bytesOf(lane.queued.element()) <= BATCH_BYTES
          && mayShare(items.get(0), lane.queued.element()));
    }

    @Override
    boolean isPassedOn() {
      return leaders.areProxied();
    }

    @Override
    int resultBytes() {
      return resultBytes;
    }

    @Override
    Message request(long requestId) {
      Request request = pack(requestId, lane.shardId, items);
      for (T item : items) {
        if (!item.mayHaveLanded()) {
          firstTries.add(item);
          item.setMayHaveLanded(true);
        }
      }
      return request;
    }

    @Override
    void answered(Reply reply) {
      lane.answeredAtMillis = cluster.scheduler.now();
      lane.tookMillis = lane.answeredAtMillis - sentAtMillis;
      if (reply instanceof Refusal.Redirect redirect) {
        if (isPassedOn()) {
          items.forEach(item -> item.lost(true));
        }
        leaders.turnedAway(lane.shardId, peer.id, redirect.leader());
        if (redirect.mapVersion() > routedBy.map().version()) {
          peer.probe();
        }
      } else if (reply instanceof Refusal.Rejected rejected) {
        firstTries.forEach(item -> item.setMayHaveLanded(false));
        items.forEach(item -> inFlight.fail(item, rejected.code(), rejected.message()));
      } else {
        lane.window.answered(items.size(), sentAtMillis, lane.answeredAtMillis);
        unpack(reply, items);
        if (areAllDone()) {
          lane.route.served();
        } else if (!items.stream().allMatch(item -> item.isDone() || hasAdvanced(item))) {
          leaders.turnedAway(lane.shardId, peer.id, peer.id);
        }
      }
      end();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      firstTries.forEach(item -> item.setMayHaveLanded(false));
      items.forEach(item -> item.lost(mayHaveArrived));
      end();
    }

    private boolean areAllDone() {
      for (T item : items) {
        if (!item.isDone()) {
          return false;
        }
      }
      return true;
    }

    private void end() {
      lane.inFlight.remove(this);
      lane.inFlightBytes -= bytes;
      lane.window.ended(items.size());
      for (T item : items) {
        returned(item);
        if (!item.isDone()) {
          beforeResend(item);
          carry(item);
        }
      }
      lane.stir();
    }
  }
}
