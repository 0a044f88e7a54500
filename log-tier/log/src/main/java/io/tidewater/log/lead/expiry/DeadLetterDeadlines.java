package io.tidewater.log.lead.expiry;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.TypeName;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When each stretch of job numbers may next have a dead letter that is past {@code keep_dead_ms}.
 * Letters may lie far apart and stay for weeks, so a stretch ends after so many letters, and not
 * after so many numbers as a block of {@link Deadlines} does.
 */
public final class DeadLetterDeadlines {
  record Stretch(long from, long to) {}

  private final Supplier<Policies> policies;
  private final TreeMap<Long, Long> byFirst = new TreeMap<>(Map.of(0L, Deadlines.NEVER));
  private Map<TypeName, Long> keeps = Map.of();
  private long earliestMillis = Deadlines.NEVER;

  public DeadLetterDeadlines(Supplier<Policies> policies) {
    this.policies = policies;
  }

  /** A salvaged letter may be a job that has never run, so it stays. */
  long of(JobRef job) {
    long millis = job.isDead() ? policies.get().keepDeadMillis(job.name()) : 0;
    return millis > 0 && job.state() instanceof Dead dead && dead.cause() != Cause.SALVAGED
        ? dead.diedAtMillis() + millis
        : Deadlines.NEVER;
  }

  void note(long sequence, long atMillis) {
    if (atMillis != Deadlines.NEVER) {
      byFirst.merge(byFirst.floorKey(sequence), atMillis, Math::min);
      earliestMillis = Math.min(earliestMillis, atMillis);
    }
  }

  /** The stretch that has been due for longest, whose deadline is then forgotten. */
  @Nullable Stretch takeDue(long nowMillis) {
    Map<TypeName, Long> inForce = policies.get().deadLetterKeeps();
    if (!inForce.equals(keeps)) {
      note(0, 0);
      byFirst.tailMap(0L, false).clear();
    }
    keeps = inForce;
    if (keeps.isEmpty() || earliestMillis > nowMillis) {
      return null;
    }
    var first = byFirst.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow();
    earliestMillis = first.getValue();
    if (earliestMillis > nowMillis) {
      return null;
    }
    long from = first.getKey();
    byFirst.put(from, Deadlines.NEVER);
    return new Stretch(from, Objects.requireNonNullElse(byFirst.higherKey(from), Long.MAX_VALUE));
  }

  /** The letters from this number on have yet to be looked at. */
  void splitAt(long sequence, long nowMillis) {
    byFirst.put(sequence, Deadlines.NEVER);
    note(sequence, nowMillis);
  }

  /** It has no letters, so it joins the one before it. */
  void drop(Stretch stretch) {
    if (stretch.from() > 0) {
      note(stretch.from(), Objects.requireNonNull(byFirst.remove(stretch.from())));
    }
  }
}
