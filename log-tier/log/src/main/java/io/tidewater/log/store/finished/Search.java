package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Hidden;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Picks, from one ID's records as they come from the newest, the one to show for each queue. */
public final class Search {
  private final String id;
  private final Set<String> queues;
  private final @Nullable JobKey only;
  private final long below;
  private final long nowMillis;
  private final Map<String, JobView> best = new TreeMap<>();
  private final Set<String> settled = new HashSet<>();

  /**
   * Starts a search as of a moment, which is given by its time and by the next record's number.
   *
   * @param queues empty for all
   * @param only the job that is meant, if not the latest
   */
  public Search(String id, List<String> queues, @Nullable JobKey only, long below, long nowMillis) {
    this.id = id;
    this.queues = Set.copyOf(queues);
    this.only = only;
    this.below = below;
    this.nowMillis = nowMillis;
  }

  /** Both lists have the oldest first. Blocks. */
  List<JobView> run(
      List<FinishedTable> tables, List<List<Finished>> unwritten, Hidden hidden, long cacheBytes)
      throws IOException {
    Predicate<Finished> visitor = record -> consider(hidden.screen(record));
    best.clear();
    settled.clear();
    for (List<Finished> batch : unwritten.reversed()) {
      for (int i = batch.size() - 1; i >= 0 && !isOver(); i--) {
        if (batch.get(i).id().equals(id)) {
          var _ = visitor.test(batch.get(i));
        }
      }
    }
    long hash = FinishedTable.hashOf(id);
    long bytesLeft = cacheBytes;
    for (int i = tables.size() - 1; i >= 0 && !isOver(); i--) {
      bytesLeft -= tables.get(i).slotBytes();
      if (!tables.get(i).visit(id, hash, bytesLeft >= 0, visitor)) {
        // An older record must not be taken for the latest.
        break;
      }
    }
    // The latest hides the others even once it has expired.
    return best.values().stream().filter(this::isKept).toList();
  }

  private boolean isKept(JobView view) {
    return Objects.requireNonNull(view.end()).keptUntilMillis() > nowMillis;
  }

  String id() {
    return id;
  }

  private boolean isOver() {
    return !queues.isEmpty() && settled.size() == queues.size();
  }

  /** Returns whether an older record of its queue could still matter. */
  private boolean consider(Finished record) {
    String queue = record.queue();
    if (settled.contains(queue) || !(queues.isEmpty() || queues.contains(queue))) {
      return false;
    }
    if (record.number() >= below) {
      return true;
    }
    JobView view = record.toView();
    if (only != null && !only.equals(view.key())) {
      return true;
    }
    best.merge(queue, view, Search::later);
    if (isKept(view) && view.key().sequence() != 0) {
      settled.add(queue);
    }
    return !settled.contains(queue);
  }

  /** A record with no job number may have been added after that of a later job. */
  private static JobView later(JobView newer, JobView older) {
    return newer.key().sequence() == 0 && older.atMillis() > newer.atMillis() ? older : newer;
  }
}
