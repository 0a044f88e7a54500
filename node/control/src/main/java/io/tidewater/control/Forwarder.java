package io.tidewater.control;

import io.tidewater.control.ControlMessage.Answer;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes clients' requests on to the control group's leader, so that any node can take them. */
final class Forwarder {
  private static final long RESEND_MILLIS = 250;
  private static final long WAIT_MILLIS = 5_000;
  private static final long READ_WAIT_MILLIS = 1_000;
  private static final int PENDING_MAX = 4_096;

  private static final class Pending {
    final Link client;
    final ControlMessage.Forward forward;
    final long sinceMillis;
    long sendAtMillis = Long.MIN_VALUE;
    int sends;
    @Nullable Answer answer;

    /** Once its edit is known to be stored. */
    @Nullable List<Integer> awaitedShards;

    Pending(Link client, ControlMessage.Forward forward, long sinceMillis) {
      this.client = client;
      this.forward = forward;
      this.sinceMillis = sinceMillis;
    }

    long waitMillis() {
      if (awaitedShards != null) {
        return Confirmations.WAIT_MILLIS;
      }
      return forward.request() instanceof ControlRequest.GetPolicy ? READ_WAIT_MILLIS : WAIT_MILLIS;
    }
  }

  private final Platform platform;
  private final MapCache cache;
  private final Heartbeats heartbeats;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();

  Forwarder(Platform platform, MapCache cache, Heartbeats heartbeats) {
    this.platform = platform;
    this.cache = cache;
    this.heartbeats = heartbeats;
  }

  void forward(Link client, ControlRequest.ForLeader request) {
    if (pending.size() >= PENDING_MAX) {
      client.send(unanswered(request));
      return;
    }
    long nowMillis = platform.clock().monotonicMillis();
    var forward = new ControlMessage.Forward(platform.random().nextLong(), request);
    Pending entry = new Pending(client, forward, nowMillis);
    pending.put(forward.id(), entry);
    send(entry, nowMillis);
  }

  void receive(Answer answer) {
    Pending entry = pending.get(answer.id());
    if (entry != null) {
      entry.answer = answer;
      if (advance(entry, platform.clock().monotonicMillis())) {
        pending.remove(answer.id());
      }
    }
  }

  void receive(ControlMessage.Stored stored) {
    Pending entry = pending.get(stored.id());
    if (entry != null) {
      entry.awaitedShards = stored.shards();
    }
  }

  void tick() {
    if (!pending.isEmpty()) {
      long nowMillis = platform.clock().monotonicMillis();
      pending.values().removeIf(entry -> advance(entry, nowMillis));
    }
  }

  /** Returns true once the client has its reply. */
  private boolean advance(Pending entry, long nowMillis) {
    Answer answer = entry.answer;
    boolean late = nowMillis - entry.sinceMillis >= entry.waitMillis();
    if (answer != null) {
      // The reply waits for the map, so that the client finds its change in force on this node.
      if (!late && cache.version() < answer.mapVersion()) {
        return false;
      }
      entry.client.send(answer.reply() != null ? answer.reply() : refusalOf(entry, answer));
    } else if (late && entry.awaitedShards != null) {
      long id = entry.forward.request().requestId();
      entry.client.send(new Refusal.Redirect(id, 0, cache.version(), entry.awaitedShards));
    } else if (late) {
      entry.client.send(unanswered(entry.forward.request()));
    } else if (nowMillis >= entry.sendAtMillis) {
      heartbeats.hurry();
      send(entry, nowMillis);
    }
    return answer != null || late;
  }

  /** A rejection says that nothing was done, but an earlier leader may have made the edit. */
  private Reply refusalOf(Pending entry, Answer answer) {
    Refusal.Rejected rejection = Objects.requireNonNull(answer.rejection());
    return entry.awaitedShards != null
            || (entry.sends > 1 && rejection.code().equals(ControlRequest.Edit.STALE))
        ? unanswered(entry.forward.request())
        : rejection;
  }

  private void send(Pending entry, long nowMillis) {
    if (heartbeats.leader() != 0) {
      entry.sends++;
      entry.sendAtMillis = nowMillis + RESEND_MILLIS;
      platform.network().send(heartbeats.leader(), entry.forward);
    }
  }

  private Reply unanswered(ControlRequest.ForLeader request) {
    return new Refusal.Redirect(request.requestId(), 0, cache.version());
  }
}
