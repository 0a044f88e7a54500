package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.LimitMessage.LogStarts;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import java.util.List;

/** A shard's part in slow rates: it logs their starts for the issuer of its present epoch. */
final class LoggedStarts {
  private final ShardLeader leader;
  private final Network network;

  LoggedStarts(ShardLeader leader, Network network) {
    this.leader = leader;
    this.network = network;
  }

  void receive(int issuer, LogStarts request) {
    Fence fence = leader.fences.of(request.queue());
    if (fence == null || !fence.epoch().equals(request.epoch())) {
      return;
    }
    FenceTable table = leader.store.fences();
    List<SlowStart> later =
        request.starts().stream().filter(start -> table.isLater(request.queue(), start)).toList();
    if (!later.isEmpty()) {
      leader.proposals.setFence(fence.adding(later));
    }
    leader.afterCommit(() -> answer(issuer, request));
  }

  private void answer(int issuer, LogStarts request) {
    FenceTable table = leader.store.fences();
    var range = leader.store.range();
    if (range != null) {
      String queue = request.queue();
      network.send(
          issuer,
          new StartsLogged(
              leader.shard(),
              queue,
              request.epoch(),
              request.number(),
              new Hashes(range.firstHash(), range.lastHash()),
              request.starts().stream().map(any -> table.lastStart(queue, any.limit())).toList(),
              table.isFullOfStarts()));
    }
  }
}
