package io.tidewater.log.lead.stats;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.TenantRanking;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.RankTenants;
import java.util.ArrayDeque;

/** Answers requests for a shard's largest tenants one at a time, which bounds their memory. */
public final class TenantRankings {
  private record Asked(Call call, RankTenants request) {}

  private final ShardStore store;
  private final Proposals proposals;
  private final HashRange hashRange;

  /** The first is being answered. */
  private final ArrayDeque<Asked> line = new ArrayDeque<>();

  public TenantRankings(ShardStore store, Proposals proposals, HashRange hashRange) {
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
  }

  public void receive(Call call, RankTenants request) {
    String problem = request.query().check();
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
    } else if (line.add(new Asked(call, request)) && line.size() == 1) {
      serveFirst();
    }
  }

  private void serveFirst() {
    while (!line.isEmpty() && !hashRange.serves(line.element().request.firstHash())) {
      line.remove().call.redirect();
    }
    Asked asked = line.peek();
    if (asked == null) {
      return;
    }
    var hashes =
        new Hashes(
            asked.request.firstHash(),
            Math.min(asked.request.lastHash(), hashRange.served().last()));
    new TenantRanking(
            store,
            asked.request.query(),
            hashes,
            ranked -> {
              Call call = line.remove().call;
              if (hashRange.serves(hashes.last())) {
                var reply =
                    new ShardReply.TenantsRanked(
                        call.id(),
                        hashes.last(),
                        ranked.tenants(),
                        ranked.unlisted(),
                        ranked.isSampled());
                proposals.afterCommit(() -> call.reply(reply));
              } else {
                call.redirect();
              }
              serveFirst();
            })
        .start();
  }
}
