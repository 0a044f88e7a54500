package io.tidewater.log.copy;

import io.tidewater.platform.Platform;
import java.util.HashMap;
import java.util.Map;

/**
 * Carries a split's pages between its two leaders when they cannot reach each other. A parent that
 * has given up its range never takes it back, so one cut link would otherwise stop that range.
 */
public final class PageDetours {
  /** A child asks all of its parent's replicas while it gets no answer. */
  private static final long UNANSWERED_MILLIS = 500;

  private static final long FORGET_MILLIS = 5_000;

  private static final class Detour {
    long id;
    int asker;
    long askedAtMillis;
    boolean inUse;
  }

  private final Platform platform;
  private final Map<Integer, Detour> byChild = new HashMap<>();

  public PageDetours(Platform platform) {
    this.platform = platform;
  }

  /** {@code leader} is the parent's, as this node's replica of it knows. */
  public void heard(int from, LogMessage.PageRequest request, int leader) {
    int self = platform.self();
    if (request.asker() == request.shard()
        || from == self
        || leader == 0
        || leader == self
        || leader == from) {
      return;
    }
    long now = platform.clock().monotonicMillis();
    byChild.values().removeIf(each -> now - each.askedAtMillis > FORGET_MILLIS);
    Detour detour = byChild.computeIfAbsent(request.asker(), _ -> new Detour());
    detour.asker = from;
    if (detour.id != request.id()) {
      detour.id = request.id();
      detour.askedAtMillis = now;
    }
    detour.inUse |= now - detour.askedAtMillis >= UNANSWERED_MILLIS;
    if (detour.inUse) {
      platform.network().send(leader, request);
    }
  }

  /** Returns false unless the page was asked for on another node's behalf. */
  public boolean passOn(LogMessage.Page page) {
    Detour detour = byChild.get(page.shard());
    if (detour == null || detour.id != page.id()) {
      return false;
    }
    platform.network().send(detour.asker, page);
    return true;
  }
}
