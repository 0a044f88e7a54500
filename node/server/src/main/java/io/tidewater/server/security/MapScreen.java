package io.tidewater.server.security;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import java.util.List;
import java.util.Set;

/**
 * Turns the cluster map into what one token may see of it. Every client routes by the map, so the
 * nodes and shards stay. A schedule holds a payload, and no client gets any this way.
 */
final class MapScreen {
  /** Their policies are states of the whole cluster. */
  private static final Set<String> SYSTEM_QUEUES =
      Set.of(FormatWait.HOLD.queue(), PolicyChange.RESTORE_QUEUE);

  private final Token token;
  private final boolean seesLimits;
  private final long view;

  MapScreen(Token token) {
    this.token = token;
    seesLimits =
        token.allows(Right.ADMIN, Token.EVERY_QUEUE)
            || token.allows(Right.MIRROR, Token.EVERY_QUEUE);
    List<String> queues =
        token.grants().values().stream().flatMap(Set::stream).distinct().sorted().toList();
    view = Hashing.xxh3_64().hashCharsToLong(seesLimits + " " + queues);
  }

  /** A client keeps its map when its token's rights change, and steps would not fill that in. */
  ControlRequest.FetchMap anewIfOfAnotherView(ControlRequest.FetchMap request) {
    return request.view() == null || request.view() == view
        ? request
        : new ControlRequest.FetchMap(
            request.requestId(), 0, request.waitMillis(), null, null, request.finished());
  }

  ControlReply.MapUpdate screen(ControlReply.MapUpdate update) {
    ClusterMap whole = update.whole();
    return new ControlReply.MapUpdate(
        update.requestId(),
        update.node(),
        whole == null ? null : screen(whole),
        update.deltas().stream().map(this::screen).toList(),
        update.leaders(),
        update.finishedSplits(),
        update.cutOff(),
        update.formatWait(),
        update.clockMillis(),
        view);
  }

  private ClusterMap screen(ClusterMap map) {
    return map.with(seesLimits ? map.defined().withoutSchedules() : null).within(this::sees);
  }

  private MapDelta screen(MapDelta delta) {
    Definitions.Change change = delta.definitions();
    MapDelta own = delta.within(this::sees);
    if (change == null) {
      return own;
    }
    Definitions limits = change.put().withoutSchedules();
    return own.with(
        seesLimits ? new Definitions.Change(limits, change.limitsDeleted(), List.of()) : null);
  }

  private boolean sees(String queue) {
    return token.allowsAnything(queue) || SYSTEM_QUEUES.contains(queue);
  }
}
