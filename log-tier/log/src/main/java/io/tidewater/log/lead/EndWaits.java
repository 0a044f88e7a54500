package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.AwaitEnd;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The callers that wait for jobs to finish or die. Each then makes a look-up of its own. */
final class EndWaits {
  private record Wait(Call call, long untilMillis) {}

  private final StoreReads reads;
  private final Proposals proposals;
  private final Clock clock;
  private final Map<Long, List<Wait>> bySequence = new LinkedHashMap<>();

  EndWaits(StoreReads reads, Proposals proposals, Clock clock) {
    this.reads = reads;
    this.proposals = proposals;
    this.clock = clock;
  }

  void receive(Call call, AwaitEnd request) {
    long sequence = request.key().sequence();
    long until =
        clock.monotonicMillis() + Math.clamp(request.waitMillis(), 0, AwaitEnd.WAIT_MILLIS_MAX);
    reads.find(
        new long[] {sequence},
        found -> {
          JobRef job = proposals.current(found.get(sequence));
          if (!proposals.owns(request.key().hash())) {
            call.redirect();
          } else if (job != null
              && job.isUnfinished()
              && job.key().equals(request.key())
              && job.name().queue().equals(request.queue())) {
            bySequence
                .computeIfAbsent(sequence, _ -> new ArrayList<>(1))
                .add(new Wait(call, until));
          } else {
            answer(call, 0);
          }
        });
  }

  /** Follows each decision about a job. The look-up that follows waits for its commit. */
  void changed(JobRef job) {
    List<Wait> waits = bySequence.isEmpty() ? null : bySequence.get(job.sequence());
    if (waits != null) {
      JobRef now = proposals.current(job);
      if (now == null || !now.isUnfinished()) {
        bySequence.remove(job.sequence());
        waits.forEach(wait -> answer(wait.call, 0));
      }
    }
  }

  void tick() {
    long now = clock.monotonicMillis();
    for (List<Wait> waits : bySequence.values()) {
      for (var each = waits.iterator(); each.hasNext(); ) {
        Wait wait = each.next();
        if (wait.untilMillis <= now) {
          each.remove();
          answer(wait.call, 1);
        }
      }
    }
    bySequence.values().removeIf(List::isEmpty);
  }

  private static void answer(Call call, int unfinished) {
    call.reply(new ShardReply.Page(call.id(), unfinished, List.of(), new byte[0]));
  }
}
