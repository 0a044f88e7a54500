package io.tidewater.dispatch;

import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Open;
import java.util.HashMap;
import java.util.Map;

/** Keeps a shard's deposed leaders out once a session is evicted, and its round forgotten. */
final class Fences {
  private record Fence(long term, long until) {}

  private final Map<Integer, Fence> byShard = new HashMap<>();

  void raise(Session evicted, long until) {
    byShard.merge(
        evicted.shard,
        new Fence(RelayMessage.termOf(evicted.round), until),
        (old, next) -> old.term() > next.term() ? old : next);
  }

  boolean bars(Open open) {
    Fence fence = byShard.get(open.shard());
    return fence != null && RelayMessage.termOf(open.round()) < fence.term();
  }

  void trim(long now) {
    byShard.values().removeIf(fence -> fence.until() < now);
  }
}
