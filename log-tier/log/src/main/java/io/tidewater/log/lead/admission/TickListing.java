package io.tidewater.log.lead.admission;

import io.tidewater.cron.Ticks;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Changes.Ticked;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ShardReply.TickPage;
import io.tidewater.protocol.message.ShardRequest.ListTicks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a backup which ticks are still owed here, and where to find the jobs that they will make.
 */
public record TickListing(Proposals proposals, byte[] laterJobs, Map<String, Scheduled> schedules) {
  private static final int TICKS_PER_PAGE = 2_048;
  private static final int BYTES_PER_PAGE = 1 << 20;

  public void answer(Call call, ListTicks request) {
    Range range = proposals.range();
    if (range == null || !range.contains(request.firstHash())) {
      call.redirect();
      return;
    }
    boolean withMade = request.withMade() != null;
    long lastHash = withMade ? request.lastHash() : Math.min(request.lastHash(), range.lastHash());
    Map<String, Long> madeThrough = madeThrough(withMade ? null : range.ticked(), schedules);
    Map<String, Long> after = request.afterMillis();
    TickPage page =
        after == null
            ? new TickPage(call.id(), lastHash, laterJobs, List.of(), madeThrough)
            : pageOf(request, after, lastHash, madeThrough);
    proposals.afterCommit(() -> call.reply(page));
  }

  /** By schedule, the time after which its ticks have made no job. */
  public static Map<String, Long> madeThrough(
      @Nullable Ticked ticked, Map<String, Scheduled> schedules) {
    Map<String, Long> last = ticked == null ? Map.of() : ticked.lastMillis();
    Map<String, Long> through = new TreeMap<>();
    schedules.forEach((name, each) ->
        through.put(name, Math.max(each.sinceMillis(), last.getOrDefault(name, 0L))));
    return through;
  }

  private TickPage pageOf(
      ListTicks request, Map<String, Long> after, long lastHash, Map<String, Long> madeThrough) {
    TreeMap<String, Long> left = new TreeMap<>(after);
    left.keySet().retainAll(schedules.keySet());
    List<Job> owed = new ArrayList<>();
    Map<String, Ticks> parsed = new HashMap<>();
    long bytes = 0;
    for (int i = 0; i < TICKS_PER_PAGE && bytes < BYTES_PER_PAGE && !left.isEmpty(); i++) {
      Map.Entry<String, Long> next = left.pollFirstEntry();
      String name = next.getKey();
      Scheduled scheduled = Objects.requireNonNull(schedules.get(name));
      long at =
          parsed
              .computeIfAbsent(name, _ -> Ticks.of(scheduled))
              .after(Math.max(next.getValue(), madeThrough.getOrDefault(name, 0L)));
      if (at > request.throughMillis() || at == Ticks.NEVER) {
        continue;
      }
      left.put(name, at);
      NewJob asked = scheduled.schedule().job().withId(Schedule.jobIdOf(name, at));
      long hash = JobKey.hashOf(asked.id());
      if (hash >= request.firstHash() && hash <= lastHash) {
        Job job = Job.of(asked, at, at + asked.delayMillis());
        owed.add(job);
        bytes += job.weightBytes();
      }
    }
    return new TickPage(request.requestId(), lastHash, laterJobs, owed, left);
  }
}
