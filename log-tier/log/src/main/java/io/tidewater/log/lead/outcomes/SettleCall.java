package io.tidewater.log.lead.outcomes;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Outcomes that a worker has brought straight to the shard, until each has its status. */
public final class SettleCall {
  private final Call call;
  private final Outcome.Status[] results;
  private final Map<Long, Long> revisions = new LinkedHashMap<>();
  private int unanswered;

  private SettleCall(Call call, int outcomes) {
    this.call = call;
    results = new Outcome.Status[outcomes];
    unanswered = outcomes;
  }

  public static void serve(Call call, ShardRequest.Settle request, Settlement settlement) {
    List<Outcome> outcomes = request.outcomes();
    String problem =
        outcomes.stream().map(Limits::check).filter(Objects::nonNull).findFirst().orElse(null);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    if (outcomes.isEmpty()) {
      call.reply(new WorkerReply.Settled(call.id(), List.of()));
    }
    SettleCall pending = new SettleCall(call, outcomes.size());
    Reporter worker = Reporter.worker(request.resent());
    for (int i = 0; i < outcomes.size(); i++) {
      settlement.settle(outcomes.get(i), worker, pending.new Item(i));
    }
  }

  private final class Item implements Settlement.Asker {
    private final int index;

    Item(int index) {
      this.index = index;
    }

    @Override
    public void showRevision(LeaseToken lease, long revision) {
      revisions.put(lease.leaseId(), revision);
    }

    @Override
    public void answer(Outcome.Status status) {
      results[index] = status;
      if (status == Outcome.Status.ELSEWHERE) {
        call.redirect();
      } else if (--unanswered == 0) {
        call.reply(new WorkerReply.Settled(call.id(), List.of(results), revisions));
      }
    }
  }
}
