package io.tidewater.log.lead.order;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobEvent.Unblock;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.lines.Line;
import io.tidewater.log.store.lines.LineFilters;
import io.tidewater.log.store.lines.Place;
import io.tidewater.log.store.lines.Places;
import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives the next turn in strict lines that are wholly on disk. That takes only the next place in a
 * table, so a backlog of many short lines builds no {@link Front} for each.
 */
final class Successors {
  private static final int BATCHES_MAX = 4;
  private static final int LINES_PER_BATCH = 256;

  private final ShardStore store;
  private final StoreReads reads;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Fronts fronts;
  private int batches;

  Successors(ShardStore store, Transitions transitions, HashRange hashRange, Fronts fronts) {
    this.store = store;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.fronts = fronts;
    reads = new StoreReads(store).promptly();
  }

  void flush() {
    Queue<Place> vacated = fronts.vacated();
    while (batches < BATCHES_MAX && vacated.size() >= (batches == 0 ? 1 : LINES_PER_BATCH)) {
      List<Place> batch = new ArrayList<>();
      while (batch.size() < LINES_PER_BATCH && !vacated.isEmpty()) {
        batch.add(vacated.remove());
      }
      LineFilters.View tables = store.lines().filters().view();
      batches++;
      store.gate().run(Pool.PROMPT_READ, () -> nextPlaces(tables, batch), this::giveTurns);
    }
  }

  /** Blocks. */
  private static List<Place> nextPlaces(LineFilters.View tables, List<Place> batch)
      throws IOException {
    List<Place> next = new ArrayList<>();
    for (Place from : batch) {
      for (long sequence :
          Places.ofLine(tables.tablesWith(from.line(), from.sequence(), Long.MAX_VALUE), from, 1)) {
        next.add(new Place(from.line(), sequence));
      }
    }
    return next;
  }

  private void giveTurns(List<Place> places) {
    reads.find(
        places.stream().mapToLong(Place::sequence).toArray(),
        found -> {
          batches--;
          places.forEach(place -> giveTurn(place.line(), found.get(place.sequence())));
        });
  }

  /** If the job has left its line too, only a read of the front can tell who is next. */
  private void giveTurn(Line line, @Nullable JobRef job) {
    if (hashRange.serves(line.key()) && (job == null || !transitions.apply(job, new Unblock()))) {
      fronts.unsettle(line);
    }
  }
}
