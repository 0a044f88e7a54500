package io.tidewater.server.node;

import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Tells clients whether a node that they do not hear still answers its peers, which a busy node
 * serves first. That node gets ten pings a second at most, however many clients ask.
 */
final class Witness {
  private static final long PING_GAP_MILLIS = 100;
  private static final long PATIENCE_MILLIS = 150;

  /** Longer than the pause between a client's questions. */
  private static final long MEMORY_MILLIS = 2_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Asker(Link client, long requestId) {}

  private static final class Suspect {
    final List<Asker> askers = new ArrayList<>();
    long pingedAtMillis = NEVER;
    long answeredAtMillis = NEVER;
    long unansweredSinceMillis = Long.MAX_VALUE;
  }

  private final Network network;
  private final Supplier<Topology> topology;
  private final RunningTime time;
  private final Map<Integer, Suspect> suspects = new TreeMap<>();

  Witness(Platform platform, Supplier<Topology> topology) {
    this.topology = topology;
    network = platform.network();
    time = new RunningTime(platform.clock());
  }

  void check(Link client, Routing.CheckNode request) {
    int node = request.node();
    if (topology.get().member(node) == null) {
      client.send(new Routing.NodeChecked(request.requestId(), false));
      return;
    }
    Suspect suspect = suspects.computeIfAbsent(node, _ -> new Suspect());
    if (time.millis() - suspect.answeredAtMillis < PING_GAP_MILLIS) {
      client.send(new Routing.NodeChecked(request.requestId(), true));
      return;
    }
    suspect.askers.add(new Asker(client, request.requestId()));
    ping(node, suspect);
    if (hasFailed(node)) {
      tell(suspect, false);
    }
  }

  void answered(int node) {
    Suspect suspect = suspects.get(node);
    if (suspect != null) {
      suspect.answeredAtMillis = time.millis();
      suspect.unansweredSinceMillis = Long.MAX_VALUE;
      tell(suspect, true);
    }
  }

  /** Whether the node was asked after lately, in vain. If so it is asked again. */
  boolean hasFailed(int node) {
    Suspect suspect = suspects.get(node);
    boolean failed =
        suspect != null
            && (suspect.unansweredSinceMillis <= time.millis() - PATIENCE_MILLIS
                || network.isBroken(node));
    if (suspect != null && failed) {
      ping(node, suspect);
    }
    return failed;
  }

  void tick() {
    time.tick();
    if (suspects.isEmpty()) {
      return;
    }
    suspects.forEach((node, suspect) -> {
      if (!suspect.askers.isEmpty()) {
        ping(node, suspect);
        if (hasFailed(node)) {
          tell(suspect, false);
        }
      }
    });
    suspects.values().removeIf(suspect -> time.millis() - suspect.pingedAtMillis > MEMORY_MILLIS);
  }

  boolean isAtRest() {
    return suspects.isEmpty();
  }

  private void ping(int node, Suspect suspect) {
    if (time.millis() - suspect.pingedAtMillis >= PING_GAP_MILLIS) {
      suspect.pingedAtMillis = time.millis();
      suspect.unansweredSinceMillis = Math.min(suspect.unansweredSinceMillis, time.millis());
      network.send(node, new RouteMessage.Ping());
    }
  }

  private static void tell(Suspect suspect, boolean answers) {
    suspect.askers.forEach(
        asker -> asker.client().send(new Routing.NodeChecked(asker.requestId(), answers)));
    suspect.askers.clear();
  }
}
