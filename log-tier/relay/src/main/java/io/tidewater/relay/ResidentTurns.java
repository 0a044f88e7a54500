package io.tidewater.relay;

import io.tidewater.log.store.entry.JobRef;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A lane's resident jobs by tenant. */
final class ResidentTurns {
  record Place(long tenant, long atMillis, long sequence, boolean isPlain)
      implements Comparable<Place> {
    static Place of(JobRef job) {
      return new Place(job.tenant(), job.atMillis(), job.sequence(), job.status() == null);
    }

    @Override
    public int compareTo(Place other) {
      return tenant != other.tenant ? Long.compare(tenant, other.tenant) : compareTime(other);
    }

    int compareTime(Place other) {
      return atMillis != other.atMillis
          ? Long.compare(atMillis, other.atMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  private static final Comparator<Place> BY_TIME = Place::compareTime;

  private final TreeSet<Place> due = new TreeSet<>();
  private final TreeSet<Place> later = new TreeSet<>(BY_TIME);

  /** A rescan adds jobs that it has already. */
  void add(JobRef job) {
    Place place = Place.of(job);
    if (place.isPlain()) {
      due.add(place);
    } else if (!due.contains(place)) {
      later.add(place);
    }
  }

  boolean remove(JobRef job) {
    Place place = Place.of(job);
    return due.remove(place) || later.remove(place);
  }

  boolean hasPlain(@Nullable JobRef job) {
    return job != null && job.status() == null && due.contains(Place.of(job));
  }

  void removePlainThrough(long lastSequence) {
    due.removeIf(place -> place.isPlain() && place.sequence() <= lastSequence);
  }

  /** Precedes the reads below. A job stays among the due if the clock goes back. */
  void advanceTo(long nowMillis) {
    while (!later.isEmpty() && later.first().atMillis() <= nowMillis) {
      due.add(later.removeFirst());
    }
  }

  /** The first due job of this tenant, or else of the next that has one. */
  @Nullable Place firstFrom(long tenant) {
    return due.ceiling(new Place(tenant, Long.MIN_VALUE, 0, false));
  }
}
