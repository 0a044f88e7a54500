package io.tidewater.log.lead.stats;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Activity;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.UsedQueues;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The queues that have had jobs in this shard, until they are among the {@link UsedQueues}. */
public final class NewUses {
  private final Map<String, Long> noticedAtMillis = new LinkedHashMap<>();
  private final Supplier<ClusterMap> map;
  private final LongSupplier clock;
  private final Proposals proposals;

  public NewUses(Supplier<ClusterMap> map, LongSupplier clock, Proposals proposals) {
    this.map = map;
    this.clock = clock;
    this.proposals = proposals;
    proposals.notes().uses().forEach(use -> noticedAtMillis.put(use.queue(), use.atMillis()));
  }

  /** Goes with a job's addition, so that the next leader knows of the use. */
  public void log(String queue) {
    ClusterMap now = map.get();
    if (now.used().containsKey(queue)) {
      return;
    }
    long nowMillis = clock.getAsLong();
    if (UsedQueues.isNews(now, queue, nowMillis)
        && !UsedQueues.isNews(now, queue, proposals.notes().usedAtMillis(queue))
        && proposals.notes().uses().size() < UsedQueues.COUNT_MAX) {
      proposals.note(new Note.Used(queue, nowMillis));
    }
  }

  void note(String queue) {
    long nowMillis = clock.getAsLong();
    if (UsedQueues.isNews(map.get(), queue, nowMillis)
        && (noticedAtMillis.size() < UsedQueues.COUNT_MAX || noticedAtMillis.containsKey(queue))) {
      noticedAtMillis.put(queue, nowMillis);
    }
  }

  /** A clock that was ahead may have dated a use, which would then outlast a deletion now. */
  public void dateByNow(String queue) {
    long nowMillis = clock.getAsLong();
    noticedAtMillis.computeIfPresent(queue, (_, atMillis) -> Math.min(atMillis, nowMillis));
    if (proposals.notes().usedAtMillis(queue) > nowMillis) {
      proposals.note(new Note.Used(queue, nowMillis));
    }
  }

  Map<String, Long> copyOfTimes() {
    return new LinkedHashMap<>(noticedAtMillis);
  }

  public void reportTo(Activity activity) {
    ClusterMap now = map.get();
    noticedAtMillis
        .entrySet()
        .removeIf(use -> !UsedQueues.isNews(now, use.getKey(), use.getValue()));
    noticedAtMillis.forEach(activity::noteNewUse);
  }

  /** Drops from the log those that the map has, or that a deletion has ended. */
  public void tick() {
    proposals.notes().uses().stream()
        .filter(use -> !UsedQueues.isNews(map.get(), use.queue(), use.atMillis()))
        .limit(UsedQueues.BATCH_MAX)
        .map(use -> new Note.Used(use.queue(), 0))
        .forEach(proposals::note);
  }
}
