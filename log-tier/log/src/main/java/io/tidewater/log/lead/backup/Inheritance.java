package io.tidewater.log.lead.backup;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.limits.Fences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.protocol.LastStart;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Inherit;
import io.tidewater.protocol.message.ShardRequest.ListLastStarts;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Gives and takes what a backup carries besides records: order sequences and rates' starts. */
public record Inheritance(
    ShardStore store,
    Proposals proposals,
    Fences fences,
    HashRange hashRange,
    Supplier<Policies> policies) {
  /** Far above any cluster's, and far enough from the end that sequences cannot overflow. */
  private static final long ORDER_SEQUENCE_MAX = Long.MAX_VALUE / 2;

  public void list(Call call, ListLastStarts request) {
    if (!hashRange.serves(request.firstHash())) {
      call.redirect();
      return;
    }
    LastStart after = request.after();
    List<LastStart> starts =
        store.fences().rows().stream()
            .flatMap(fence -> fence.starts().stream().map(at -> new LastStart(fence.queue(), at)))
            .filter(start -> after == null || LastStart.BY_RATE.compare(start, after) > 0)
            .sorted(LastStart.BY_RATE)
            .limit(LastStart.BATCH_MAX)
            .toList();
    var reply = new ShardReply.LastStarts(call.id(), hashRange.served().last(), starts);
    proposals.afterCommit(() -> call.reply(reply));
  }

  public void take(Call call, Inherit request) {
    if (!hashRange.serves(request.firstHash()) || !policies.get().topology().map().allowsCuts()) {
      call.redirect();
      return;
    }
    if (request.orderSequenceBelow() > ORDER_SEQUENCE_MAX
        || request.starts().stream()
            .anyMatch(last -> Limits.checkName("queue", last.queue()) != null)) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", "the backup's start is malformed"));
      return;
    }
    proposals.numberOrderedJobsFrom(request.orderSequenceBelow());
    request.starts().stream()
        .collect(
            Collectors.groupingBy(
                LastStart::queue,
                TreeMap::new,
                Collectors.mapping(LastStart::start, Collectors.toList())))
        .forEach((queue, starts) ->
            starts.stream()
                .gather(Gatherers.windowFixed(SlowStart.BATCH_MAX))
                .forEach(batch -> fences.inherit(queue, batch)));
    var reply = new ShardReply.Inherited(call.id(), hashRange.served().last());
    proposals.afterCommit(() -> call.reply(reply));
  }
}
