package io.tidewater.control;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;

/** Answers clients that ask for the map, at once or when it next changes. */
final class MapWatchers {
  private static final long WAIT_MILLIS_MAX = 60_000;
  private static final long SCAN_MILLIS = 100;

  /** A run of changes costs each watcher one message in this time, unless it moves queues. */
  private static final long SPACING_MILLIS = 900;

  private record Watcher(ControlRequest.FetchMap request, long askedAtMillis) {}

  private final Platform platform;
  private final MapCache cache;
  private final Replicas replicas;
  private final Map<Link, Watcher> watchers = new LinkedHashMap<>();
  private boolean cutOff;
  private FormatWait formatWait = FormatWait.NONE;
  private long scannedVersion;
  private long scanAtMillis = Long.MAX_VALUE;

  MapWatchers(Platform platform, MapCache cache, Replicas replicas) {
    this.platform = platform;
    this.cache = cache;
    this.replicas = replicas;
  }

  void fetch(Link client, ControlRequest.FetchMap request) {
    if (!cache.hasMapForClients()) {
      client.send(new Refusal.Redirect(request.requestId(), 0, 0));
      return;
    }
    Watcher watcher = new Watcher(request, platform.clock().monotonicMillis());
    if (dueAtMillis(watcher) <= watcher.askedAtMillis()) {
      answer(client, request);
      return;
    }
    scanAtMillis = Math.min(scanAtMillis, dueAtMillis(watcher));
    Watcher replaced = watchers.put(client, watcher);
    if (replaced != null) {
      answer(client, replaced.request());
    }
  }

  void closed(Link client) {
    watchers.remove(client);
  }

  void setCutOff(boolean cutOff) {
    this.cutOff = cutOff;
  }

  /** No change would come, so they had better ask elsewhere. */
  private void turnAway() {
    watchers.forEach((client, watcher) ->
        client.send(new Refusal.Redirect(watcher.request().requestId(), 0, 0)));
    watchers.clear();
  }

  void tick() {
    if (cutOff) {
      turnAway();
    }
    if (!formatWait.equals(cache.topology().formatWait())) {
      formatWait = cache.topology().formatWait();
      watchers.forEach((client, watcher) -> answer(client, watcher.request()));
      watchers.clear();
    }
    long nowMillis = platform.clock().monotonicMillis();
    if (scannedVersion == cache.version() && nowMillis < scanAtMillis) {
      return;
    }
    scannedVersion = cache.version();
    scanAtMillis = Long.MAX_VALUE;
    for (var each = watchers.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Link, Watcher> entry = each.next();
      Watcher watcher = entry.getValue();
      if (dueAtMillis(watcher) <= nowMillis) {
        answer(entry.getKey(), watcher.request());
        each.remove();
      } else {
        scanAtMillis =
            Math.min(scanAtMillis, Math.max(dueAtMillis(watcher), nowMillis + SCAN_MILLIS));
      }
    }
  }

  private long dueAtMillis(Watcher watcher) {
    long known = watcher.request().knownVersion();
    long waitMillisMax =
        known < cache.queuesMovedVersion()
            ? 0
            : known < cache.version() ? SPACING_MILLIS : WAIT_MILLIS_MAX;
    return watcher.askedAtMillis() + Math.clamp(watcher.request().waitMillis(), 0, waitMillisMax);
  }

  private void answer(Link client, ControlRequest.FetchMap request) {
    MapCache.Changes changes = cache.forClientSince(request.knownVersion());
    client.send(
        new ControlReply.MapUpdate(
            request.requestId(),
            platform.self(),
            changes.whole(),
            changes.deltas(),
            replicas.leaders(),
            cache.finishedSplits(),
            cutOff ? true : null,
            cache.formatWait(),
            platform.clock().monotonicMillis(),
            /* view= */ null));
  }
}
