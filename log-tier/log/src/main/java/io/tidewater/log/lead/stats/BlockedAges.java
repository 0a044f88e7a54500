package io.tidewater.log.lead.stats;

import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Census;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/**
 * When each type's oldest blocked job fell due, which no lane of the relay knows. Statistics read
 * only memory, so the cold jobs are searched beforehand, in passes.
 */
public final class BlockedAges {
  private static final int JOBS_PER_STEP = 512;
  private static final long REST_MILLIS_MIN = 500;

  /** A pass over a deep backlog takes seconds, and statistics must not compete with its drain. */
  private static final int RESTS_PER_PASS = 9;

  /** Of the types that only the index knows. Those whose blocked jobs came first are found. */
  private static final int UNLISTED_MAX = 256;

  private record Sighting(long sequence, long dueAtMillis, long seenAtMillis) {}

  private final ShardStore store;
  private final LongPredicate isOwnHash;
  private final Clock clock;
  private final Map<TypeName, Sighting> oldestCold = new LinkedHashMap<>();

  // The lanes that this pass has yet to settle, and the oldest job so far of each.
  private final Set<TypeName> sought = new HashSet<>();
  private final Map<TypeName, Sighting> candidates = new HashMap<>();

  /** How many more of the types that only the index knows this pass may take up. */
  private int unlistedLeft;

  /** Whether the last pass took up as many of those as it may, and so may have left some out. */
  private boolean reachedBound;

  private long next;
  private long end;
  private long beganAtMillis;
  private long restsUntilMillis = Long.MIN_VALUE;
  private boolean reading;

  public BlockedAges(ShardStore store, LongPredicate isOwnHash, Clock clock) {
    this.store = store;
    this.isOwnHash = isOwnHash;
    this.clock = clock;
  }

  void forEachOldestDue(ObjLongConsumer<TypeName> visitor) {
    Map<TypeName, Long> oldest = new LinkedHashMap<>();
    var note = ifDue((name, atMillis) -> oldest.merge(name, atMillis, Math::min));
    store.hot().forEachBlocked(job -> note.accept(job.name(), job.dueAtMillis()));
    forEachCold(note);
    oldest.forEach(visitor::accept);
  }

  /** Whether the bound may have kept out the age of a type that only the index knows. */
  boolean leftOut(TypeName name) {
    return reachedBound && !oldestCold.containsKey(name);
  }

  public void enrol(Census census) {
    var note = ifDue(census::noteBlocked);
    store.hot().walkBlocked(census, job -> note.accept(job.name(), job.dueAtMillis()));
    forEachCold(note);
  }

  private ObjLongConsumer<TypeName> ifDue(ObjLongConsumer<TypeName> visitor) {
    long now = clock.wallMillis();
    return (name, atMillis) -> {
      if (atMillis <= now) {
        visitor.accept(name, atMillis);
      }
    };
  }

  private void forEachCold(ObjLongConsumer<TypeName> visitor) {
    oldestCold.forEach((name, job) -> {
      // One that has had its turn stands for the next until that is found, but grows no older.
      boolean waits = store.cold().isBlocked(job.sequence);
      visitor.accept(name, job.dueAtMillis + (waits ? 0 : clock.wallMillis() - job.seenAtMillis));
    });
  }

  public void tick() {
    if (reading) {
      return;
    }
    if (!isSeeking() && store.nowMillis() >= restsUntilMillis) {
      beginPass();
    }
    if (isSeeking()) {
      reading = true;
      new FilteredScan(store, Sequences.Kind.BLOCKED, this::isSought, null, JOBS_PER_STEP)
          .list(next, end, listed -> examine(listed.sequences(), listed.next()));
    }
  }

  private boolean isSeeking() {
    return !sought.isEmpty() || unlistedLeft > 0;
  }

  private boolean isSought(TypeName name) {
    return sought.contains(name) || (unlistedLeft > 0 && !candidates.containsKey(name));
  }

  private void beginPass() {
    if (store.cold().total().blocked() > 0) {
      store.forEachColdType((name, tally) -> {
        if (tally.blocked() > 0) {
          sought.add(name);
        }
      });
      unlistedLeft = store.listsAllColdTypes() ? 0 : UNLISTED_MAX;
    }
    if (unlistedLeft == 0) {
      oldestCold.keySet().retainAll(sought);
    }
    next = 0;
    end = store.durable().coldBelow();
    beganAtMillis = store.nowMillis();
  }

  private void examine(long[] sequences, long following) {
    new StoreReads(store)
        .find(
            sequences,
            found -> {
              reading = false;
              next = following;
              for (long sequence : sequences) {
                JobRef job = found.get(sequence);
                if (job != null && job.isBlocked() && isOwnHash.test(job.hash())) {
                  consider(job);
                }
              }
              if (next >= end || !isSeeking()) {
                endPass();
              }
            });
  }

  private void consider(JobRef job) {
    if (!isSought(job.name())) {
      return;
    }
    if (sought.add(job.name())) {
      unlistedLeft--;
    }
    Sighting oldest =
        candidates.merge(
            job.name(),
            new Sighting(job.sequence(), job.dueAtMillis(), clock.wallMillis()),
            (first, later) -> later.dueAtMillis < first.dueAtMillis ? later : first);
    // Those that were saved after this one cannot have waited longer.
    if (oldest.dueAtMillis <= job.enqueuedAtMillis()) {
      sought.remove(job.name());
      oldestCold.put(job.name(), oldest);
    }
  }

  private void endPass() {
    oldestCold.clear();
    oldestCold.putAll(candidates);
    candidates.clear();
    sought.clear();
    reachedBound = unlistedLeft == 0 && !store.listsAllColdTypes();
    unlistedLeft = 0;
    long now = store.nowMillis();
    restsUntilMillis = now + Math.max(REST_MILLIS_MIN, RESTS_PER_PASS * (now - beganAtMillis));
  }
}
