package io.tidewater.client.core;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.Stamped;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One link to a node, and the calls that are open on it. */
final class Channel extends Chain.Member<Channel> implements Dialer.Listener {
  private static final int CALLS_SEARCHED = 8;

  /** So much takes an uplink of 1 Mbit/s about as long as a node may be quiet. */
  private static final int RESULT_BYTES_BORNE = 16 << 10;

  private record Results(long requestId, int bytes) {}

  /** The node through which it goes, if any. */
  final @Nullable Peer proxy;

  final NodeClock clock;

  private final Peer peer;
  private final Cluster cluster;
  private final Chain<Call> calls = new Chain<>();

  /** Those that began behind {@link #CALLS_SEARCHED} others, by ID. */
  private final Map<Long, Call> laterCalls = new HashMap<>();

  /** Those that may still be on their way, oldest first. */
  private final ArrayDeque<Results> results = new ArrayDeque<>(0);

  private long resultBytes;
  private @Nullable Link link;
  private boolean opened;
  private boolean ended;
  private boolean passesOn;
  private boolean servesCallers;
  private int promptCalls;
  private long unheardSinceMillis = Scheduler.NEVER;
  private int laterCallCount;

  Channel(Peer peer, @Nullable Peer proxy, Cluster cluster) {
    this.proxy = proxy;
    this.peer = peer;
    this.cluster = cluster;
    clock = new NodeClock(cluster.scheduler.now());
  }

  void start(Call call) {
    long requestId = cluster.nextRequestId();
    call.sentOn(this, requestId, cluster.scheduler.now());
    if (calls.size() >= CALLS_SEARCHED) {
      laterCalls.put(requestId, call);
      laterCallCount++;
    }
    calls.add(call);
    servesCallers |= !call.isIncidental();
    cluster.channels.busy(this);
    promptCalls += call.expectsPromptAnswer() ? 1 : 0;
    if (call.isPassedOn() && !passesOn) {
      passesOn = true;
      send(new Routing.PassOn());
    }
    Message request = call.request(requestId);
    String problem = Sendable.check(request);
    if (problem == null) {
      send(request);
      noteResults(requestId, call.resultBytes());
    } else {
      forget(call);
      call.answered(new Refusal.Rejected(requestId, Failure.INVALID, problem));
    }
  }

  private void noteResults(long requestId, int bytes) {
    if (bytes > 0) {
      results.add(new Results(requestId, bytes));
      resultBytes += bytes;
    }
  }

  /** A node reads in order, so any answer vouches for earlier requests, even to a stopped shard. */
  private void noteArrivalThrough(long requestId) {
    while (!results.isEmpty() && results.element().requestId() <= requestId) {
      resultBytes -= results.remove().bytes();
    }
  }

  /** Whether a request might have to wait behind results. */
  boolean isBusyWithResults() {
    return !ended && resultBytes > RESULT_BYTES_BORNE;
  }

  void send(Message message) {
    if (ended || cluster.isClosed()) {
      return;
    }
    if (link == null) {
      cluster.channels.makeRoom();
      link = cluster.dial(proxy == null ? peer : proxy, this);
      if (proxy != null) {
        link.send(new Routing.Proxy(peer.id));
      }
      cluster.channels.dialled(this);
    }
    unheardSinceMillis = Math.min(unheardSinceMillis, cluster.scheduler.now());
    link.send(message);
  }

  /** How long ago the first message went that nothing has followed from the other side. */
  long unheardMillis() {
    return unheardSinceMillis == Scheduler.NEVER ? 0 : cluster.scheduler.now() - unheardSinceMillis;
  }

  void forget(Call call) {
    if (calls.remove(call)) {
      promptCalls -= call.expectsPromptAnswer() ? 1 : 0;
      laterCallCount -= laterCallCount > 0 && laterCalls.remove(call.id()) != null ? 1 : 0;
    }
    if (isIdle() && isDialled()) {
      cluster.channels.idle(this);
      peer.channelIsIdle(this);
    }
  }

  boolean awaitsPromptAnswer() {
    return promptCalls > 0;
  }

  /** How long its oldest call had been open at that time. */
  long longestWaitMillisAt(long millis) {
    Call oldest = calls.oldest();
    return oldest == null ? 0 : millis - oldest.openedAtMillis();
  }

  boolean hasStream() {
    return calls.stream().anyMatch(call -> call.kind == Call.Kind.STREAM);
  }

  boolean isIdle() {
    return calls.isEmpty();
  }

  boolean servesCallers() {
    return servesCallers;
  }

  boolean isDialled() {
    return link != null && !ended;
  }

  boolean isOpen() {
    return opened && !ended;
  }

  boolean wasOpened() {
    return opened;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Ends it from this side, when the link may be opening at this very moment. */
  void close() {
    if (link != null && !ended) {
      link.close();
    }
    end(link != null);
  }

  @Override
  public void opened() {
    opened = true;
  }

  @Override
  public void received(Message message) {
    if (ended || !(message instanceof Reply reply)) {
      return;
    }
    unheardSinceMillis = Scheduler.NEVER;
    noteArrivalThrough(reply.requestId());
    peer.heard(this);
    Call call = callOf(reply.requestId());
    if (call == null) {
      cluster.unclaimed(reply);
      return;
    }
    if (call.kind != Call.Kind.STREAM) {
      forget(call);
    }
    long now = cluster.scheduler.now();
    peer.answered(call, now);
    Long stamp = reply instanceof Stamped stamped ? stamped.clockMillis() : null;
    clock.heard(call.openedAtMillis(), stamp, now);
    call.answered(reply);
    if (stamp != null && reply instanceof WorkerReply.Deliveries && clock.claimsReview(now)) {
      // Not a probe, which may go by another connection and so tie another clock.
      peer.start(new MapFetch(cluster));
    }
  }

  private @Nullable Call callOf(long requestId) {
    Call call = calls.oldest();
    for (int i = 0; call != null && i < CALLS_SEARCHED; i++, call = calls.after(call)) {
      if (call.id() == requestId) {
        return call;
      }
    }
    return laterCalls.get(requestId);
  }

  @Override
  public void beat() {
    if (!ended && proxy == null) {
      unheardSinceMillis = Scheduler.NEVER;
      peer.heardBeat();
    }
  }

  @Override
  public void closed(String reason) {
    if (!ended) {
      peer.setFull(false);
    }
    broke(null, reason);
  }

  @Override
  public void denied(String code, String reason) {
    broke(code, reason);
  }

  @Override
  public void turnedAway(String reason) {
    peer.setFull(true);
    broke(null, reason);
  }

  private void broke(@Nullable String denial, String reason) {
    if (!ended) {
      end(opened);
      peer.broke(this, denial, reason);
    }
  }

  private void end(boolean mayHaveArrived) {
    ended = true;
    cluster.channels.ended(this);
    List<Call> open = calls.stream().toList();
    calls.clear();
    laterCalls.clear();
    laterCallCount = 0;
    promptCalls = 0;
    open.forEach(call -> call.lost(mayHaveArrived));
  }
}
