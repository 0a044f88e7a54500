package io.tidewater.dispatch.catalog;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Chooses the types to forget when their records fill their budget. A hand goes round them as in
 * the clock algorithm, and passes over once each that a shard has named again since it last came
 * by.
 */
public final class TypeEviction {
  /** The types that a newcomer may push out. Their shards will have to name them again. */
  public enum Victims {
    /** Those that have nothing to run. */
    IDLE,
    /** Also those that have had a turn. */
    SERVED_ONCE,
    ANY
  }

  /** No call looks at more types than this for each one that it needs to go. */
  private static final int STEPS_PER_VICTIM = 16;

  /** Room that a worker is idle for is worth a longer search. */
  private static final int FORCED_STEPS = 1_024;

  private static final long FIRST_TURN = Nanos.SECOND;
  private static final long LEAVING_MAX = 5 * Nanos.SECOND;

  private final Memory memory;
  private final Use use;
  private final ObjLongConsumer<JobType> changed;
  private final ObjLongConsumer<JobType> evict;

  /** The hand is at the first. */
  private final SequencedSet<JobType> ring = new LinkedHashSet<>();

  /** Those that start no more jobs, and since when. */
  private final Map<JobType, Long> leaving = new LinkedHashMap<>();

  /** {@code evict} frees the type's record, and calls {@link #remove}. */
  TypeEviction(
      Memory memory, Use use, ObjLongConsumer<JobType> changed, ObjLongConsumer<JobType> evict) {
    this.changed = changed;
    this.memory = memory;
    this.use = use;
    this.evict = evict;
  }

  void add(JobType type) {
    ring.add(type);
  }

  boolean has(JobType type) {
    return ring.contains(type);
  }

  void remove(JobType type) {
    ring.remove(type);
    leaving.remove(type);
  }

  /** Returns whether these bytes then fit. The types that lose least by it go first. */
  boolean makeRoom(long bytes, Victims victims, long now) {
    if (fits(bytes) || sweep(bytes, Victims.IDLE, STEPS_PER_VICTIM * victimsFor(bytes), now)) {
      return true;
    }
    if (victims == Victims.IDLE) {
      return false;
    }
    if (sweep(bytes, Victims.SERVED_ONCE, STEPS_PER_VICTIM * victimsFor(bytes), now)
        || sweep(bytes, victims, FORCED_STEPS + 2 * victimsFor(bytes), now)) {
      return true;
    }
    // Types that always have a job running would otherwise keep their records for good. One whose
    // job outlasts the wait would not run dry by leaving, and its other jobs would wait for
    // nothing.
    JobType next = ring.isEmpty() ? null : ring.getFirst();
    if (next != null
        && next.leases() > 0
        && !next.leaving()
        && next.hasTurnedOver(now)
        && 8 * leaving.size() < ring.size()) {
      leaving.put(next, now);
      setLeaving(next, true, now);
    }
    if (next != null) {
      // The sweeps have gone full circle, so the next call would pick the same one.
      ring.addLast(next);
    }
    return false;
  }

  /** For a type that could run at once. Those that wait for a limit take turns without end. */
  boolean displaceLimited(long bytes, long now) {
    return sweep(bytes, type -> !type.throttle().isOpen(now), FORCED_STEPS, now);
  }

  /** Evicts the types that have run dry in order to leave. Leases can last for hours, though. */
  void tick(long now) {
    for (JobType type : leaving.isEmpty() ? List.<JobType>of() : List.copyOf(leaving.keySet())) {
      if (!type.isPinned(now)) {
        evict.accept(type, now);
      } else if (now - leaving.getOrDefault(type, now) > LEAVING_MAX) {
        leaving.remove(type);
        setLeaving(type, false, now);
      }
    }
  }

  private void setLeaving(JobType type, boolean leaves, long now) {
    type.setLeaving(leaves);
    changed.accept(type, now);
  }

  private long victimsFor(long bytes) {
    return 1 + Math.max(0, bytes - memory.recordRoomBytes(use)) / Catalog.TYPE_BYTES;
  }

  private boolean sweep(long bytes, Victims victims, long steps, long now) {
    return sweep(bytes, type -> isAmong(victims, type, now), steps, now);
  }

  private boolean sweep(long bytes, Predicate<JobType> isVictim, long steps, long now) {
    for (long left = Math.min(steps, 2L * ring.size());
        left > 0 && !ring.isEmpty() && !fits(bytes);
        left--) {
      JobType type = ring.getFirst();
      ring.addLast(type);

      if (!type.takeNamedAgain() && !type.isPinned(now) && isVictim.test(type)) {
        evict.accept(type, now);
      }
    }
    return fits(bytes);
  }

  private static boolean isAmong(Victims victims, JobType type, long now) {
    return !type.isServed()
        || type.isIdle(now)
        // One that waits only for its first pull would otherwise be the first to go, every time.
        || (victims == Victims.ANY
            && (type.startedAt() != Nanos.NEVER || now - type.activeAt() > FIRST_TURN))
        || (victims == Victims.SERVED_ONCE && type.startedAt() != Nanos.NEVER);
  }

  private boolean fits(long bytes) {
    return bytes <= memory.recordRoomBytes(use);
  }
}
