package io.tidewater.log.lead.order;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.lines.Line;
import io.tidewater.log.store.lines.LineTable;
import io.tidewater.log.store.lines.Place;
import io.tidewater.log.store.lines.Places;
import io.tidewater.platform.Background.Pool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lines in which a blocked job may be owed its turn. The last leader may not have got to
 * that, or a concurrency has been raised. It reads only the start of each line.
 */
final class LineWalk {
  private static final int PLACES_PER_STEP = 8_192;
  private static final int PLACES_PER_LINE = 32;

  private record Start(Line line, long[] sequences) {}

  /** {@code next} is null after the last line. */
  private record Step(List<Start> starts, @Nullable Place next) {}

  private final ShardStore store;
  private final Proposals proposals;
  private final Fronts fronts;
  private @Nullable Place next;
  private boolean isWanted = true;
  private boolean reading;

  LineWalk(ShardStore store, Proposals proposals, Fronts fronts) {
    this.proposals = proposals;
    this.store = store;
    this.fronts = fronts;
  }

  /** Any walk that is under way ends first, so that its last lines get their turn too. */
  void again() {
    isWanted = true;
  }

  void step() {
    if (reading || !fronts.areSettled()) {
      return;
    }
    if (next == null && isWanted) {
      isWanted = false;
      fronts.lookAtHotLines();
      next = store.cold().hasBlocked() ? Place.FIRST : null;
    }
    Place from = next;
    if (from != null) {
      reading = true;
      List<LineTable> tables = store.lines().tables();
      store.gate().run(Pool.READ, () -> read(tables, from), this::take);
    }
  }

  /** Blocks. */
  private static Step read(List<LineTable> tables, Place from) throws IOException {
    Places places = new Places(tables, from);
    List<Start> starts = new ArrayList<>();
    Place first = places.peek();
    for (int count = 0; first != null && count < PLACES_PER_STEP; first = places.peek()) {
      LongArrayList sequences = new LongArrayList();
      for (Place place = first;
          place != null && place.line().equals(first.line()) && sequences.size() < PLACES_PER_LINE;
          place = places.peek()) {
        sequences.addLong(place.sequence());
        places.advance();
      }
      places.skip(first.line());
      starts.add(new Start(first.line(), sequences.toLongArray()));
      count += sequences.size();
    }
    return new Step(starts, first == null ? null : new Place(first.line(), 0));
  }

  private void take(Step step) {
    reading = false;
    next = step.next();
    for (Start start : step.starts()) {
      if (mayOweTurn(start)) {
        fronts.lookAt(start.line());
      }
    }
  }

  private boolean mayOweTurn(Start start) {
    int turns = fronts.concurrencyOf(start.line());
    for (long sequence : start.sequences()) {
      if (store.cold().isBlocked(sequence) || proposals.isChanging(sequence)) {
        return true;
      }
      if (store.cold().isInLine(sequence) && --turns == 0) {
        return false;
      }
    }
    return start.sequences().length == PLACES_PER_LINE;
  }
}
