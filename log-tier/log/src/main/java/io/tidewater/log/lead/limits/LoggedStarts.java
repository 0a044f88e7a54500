package io.tidewater.log.lead.limits;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.LimitMessage.LogStarts;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import java.util.List;

/** A shard's part in slow rates: it logs their starts for the issuer of its present epoch. */
public final class LoggedStarts {
  private final ShardStore store;
  private final Proposals proposals;
  private final Fences fences;
  private final Network network;

  public LoggedStarts(ShardStore store, Proposals proposals, Fences fences, Network network) {
    this.store = store;
    this.proposals = proposals;
    this.fences = fences;
    this.network = network;
  }

  public void receive(int issuer, LogStarts request) {
    Fence fence = fences.of(request.queue());
    if (fence == null || !fence.epoch().equals(request.epoch())) {
      return;
    }
    FenceTable table = store.fences();
    List<SlowStart> later =
        request.starts().stream().filter(start -> table.isLater(request.queue(), start)).toList();
    if (!later.isEmpty()) {
      proposals.setFence(fence.adding(later));
    }
    proposals.afterCommit(() -> answer(issuer, request));
  }

  private void answer(int issuer, LogStarts request) {
    FenceTable table = store.fences();
    var range = store.range();
    if (range != null) {
      String queue = request.queue();
      network.send(
          issuer,
          new StartsLogged(
              store.shard(),
              queue,
              request.epoch(),
              request.number(),
              new Hashes(range.firstHash(), range.lastHash()),
              request.starts().stream().map(any -> table.lastStart(queue, any.limit())).toList(),
              table.isFullOfStarts()));
    }
  }
}
