package io.tidewater.relay;

import io.tidewater.protocol.Clock;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Reads the front of a lane that nobody pulls, once after each change. It would otherwise show no
 * age, and never charge its expired leases.
 */
final class Peeks {
  private static final int PEEKS_PER_TICK = 4;
  private static final long GAP_MILLIS = 1_000;

  private final Clock clock;
  private final BiConsumer<Lane, Runnable> peek;
  private final SequencedSet<Lane> wanted = new LinkedHashSet<>();

  /** Their next review follows their own peek, and so is no reason for another. */
  private final Set<Lane> peeked = new HashSet<>();

  private int reading;
  private boolean anyMayBeStale;
  private long allWantedAtMillis = Long.MIN_VALUE / 2;

  /** {@code peek} runs its second argument at the end. */
  Peeks(Clock clock, BiConsumer<Lane, Runnable> peek) {
    this.clock = clock;
    this.peek = peek;
  }

  void review(Lane lane, boolean isDue) {
    boolean followsPeek = !peeked.isEmpty() && peeked.remove(lane);
    if (!isDue) {
      wanted.remove(lane);
    } else if (!followsPeek && lane.needsPeek(clock.wallMillis())) {
      wanted.add(lane);
    }
  }

  /** A cold job has left its lane, and nothing says which lane that was. */
  void coldJobLeft() {
    anyMayBeStale = true;
  }

  void tick(Lanes lanes) {
    long now = clock.monotonicMillis();
    if (anyMayBeStale && now - allWantedAtMillis >= GAP_MILLIS) {
      anyMayBeStale = false;
      allWantedAtMillis = now;
      lanes.forEach(lane -> {
        if (lane.isDue()) {
          wanted.add(lane);
        }
      });
    }
    for (int left = Math.min(wanted.size(), PEEKS_PER_TICK - reading); left > 0; left--) {
      Lane lane = wanted.removeFirst();
      if (lane.isBeingRead() || lane.readAtMillis() >= now - GAP_MILLIS) {
        wanted.add(lane);
      } else {
        reading++;
        peek.accept(
            lane,
            () -> {
              reading--;
              peeked.add(lane);
            });
      }
    }
  }
}
