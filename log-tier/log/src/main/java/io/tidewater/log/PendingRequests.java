package io.tidewater.log;

import io.tidewater.consensus.Group;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's requests for the moment that its leadership takes to pass. A redirect that
 * names nobody makes the client search and back off, which takes far longer.
 */
final class PendingRequests {
  private static final long WAIT_MILLIS_MAX = 100;

  /** With no {@code request} it may have taken effect, and only its client may repeat it. */
  private record Waiting(
      Link client, long requestId, @Nullable ShardRequest request, long sinceMillis) {}

  private final Group group;
  private final Platform platform;
  private final LongSupplier mapVersion;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  PendingRequests(Group group, Platform platform, LongSupplier mapVersion) {
    this.group = group;
    this.platform = platform;
    this.mapVersion = mapVersion;
  }

  void add(Link client, ShardRequest request) {
    waiting.add(new Waiting(client, request.requestId(), request, now()));
  }

  /** The call was open when this replica stopped leading. */
  void addInterrupted(Link client, long requestId) {
    waiting.add(new Waiting(client, requestId, null, now()));
  }

  void flush(@Nullable ShardLeader leader) {
    boolean decided = leader != null || (group.leader() != 0 && group.leader() != platform.self());
    while (!waiting.isEmpty()
        && (decided || now() - waiting.element().sinceMillis() >= WAIT_MILLIS_MAX)) {
      Waiting next = waiting.remove();
      if (leader != null && next.request() != null) {
        leader.receive(next.client(), next.request());
      } else {
        redirect(next);
      }
    }
  }

  void redirectAll() {
    waiting.forEach(this::redirect);
    waiting.clear();
  }

  private void redirect(Waiting call) {
    call.client()
        .send(new Refusal.Redirect(call.requestId(), group.leader(), mapVersion.getAsLong()));
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
