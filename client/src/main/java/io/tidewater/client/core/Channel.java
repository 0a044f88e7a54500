package io.tidewater.client.core;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.Stamped;
import io.tidewater.protocol.message.WorkerReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One link to a node, and the calls that are open on it. */
final class Channel implements Dialer.Listener {
  /** The node through which it goes, if any. */
  final @Nullable Peer proxy;

  final NodeClock clock;

  private final Peer peer;
  private final Cluster cluster;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private @Nullable Link link;
  private boolean opened;
  private boolean ended;
  private boolean passesOn;
  private boolean servesCallers;
  private int promptCalls;

  Channel(Peer peer, @Nullable Peer proxy, Cluster cluster) {
    this.proxy = proxy;
    this.peer = peer;
    this.cluster = cluster;
    clock = new NodeClock(cluster.scheduler.now());
  }

  void start(Call call) {
    long requestId = cluster.nextRequestId();
    call.sentOn(this, requestId, cluster.scheduler.now());
    calls.put(requestId, call);
    servesCallers |= !call.isIncidental();
    cluster.channels.busy(this);
    promptCalls += call.expectsPromptAnswer() ? 1 : 0;
    if (call.isPassedOn() && !passesOn) {
      passesOn = true;
      send(new Routing.PassOn());
    }
    send(call.request(requestId));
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
    link.send(message);
  }

  void forget(long requestId) {
    Call call = calls.remove(requestId);
    promptCalls -= call != null && call.expectsPromptAnswer() ? 1 : 0;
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
    return isIdle() ? 0 : millis - calls.values().iterator().next().openedAtMillis();
  }

  boolean hasStream() {
    return calls.values().stream().anyMatch(call -> call.kind == Call.Kind.STREAM);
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
    peer.heard(this);
    Call call = calls.get(reply.requestId());
    if (call == null) {
      cluster.unclaimed(reply);
      return;
    }
    if (call.kind != Call.Kind.STREAM) {
      forget(reply.requestId());
    }
    long now = cluster.scheduler.now();
    Long stamp = reply instanceof Stamped stamped ? stamped.clockMillis() : null;
    clock.heard(call.openedAtMillis(), stamp, now);
    call.answered(reply);
    if (stamp != null && reply instanceof WorkerReply.Deliveries && clock.claimsReview(now)) {
      peer.probe();
    }
  }

  @Override
  public void beat() {
    if (!ended && proxy == null) {
      peer.heardBeat();
    }
  }

  @Override
  public void closed(String reason) {
    broke(null, reason);
  }

  @Override
  public void denied(String code, String reason) {
    broke(code, reason);
  }

  @Override
  public void turnedAway(String reason) {
    peer.noteFull();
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
    List<Call> open = List.copyOf(calls.values());
    calls.clear();
    promptCalls = 0;
    open.forEach(call -> call.lost(mayHaveArrived));
  }
}
