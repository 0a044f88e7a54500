package io.tidewater.log.store.index;

import io.tidewater.log.store.entry.Tally;

/**
 * Around a split, each lane also tallies its jobs whose hashes lie above the cut. From cluster
 * format 5.
 *
 * @param id tells this cut's {@link Part}s from those that earlier cuts left behind
 * @param countedBelow the jobs from this number on have yet to be looked at
 * @param salvagedKept the salvaged dead letters below the cut, which no tally tells from others
 */
public record Cut(long id, long lastHash, long countedBelow, long salvagedKept) {
  public record Part(long cut, Tally tally) {}

  public Cut plusSalvaged(int jobs) {
    return new Cut(id, lastHash, countedBelow, salvagedKept + jobs);
  }

  public boolean isComplete() {
    return countedBelow == Long.MAX_VALUE;
  }
}
