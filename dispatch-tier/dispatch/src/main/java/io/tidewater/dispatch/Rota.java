package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Has tenants of one kind take turns when there is no room for all.
 *
 * <p>Nothing is remembered of one that is refused, since there may be any number, and it asks
 * again. A hand goes round the tenants in search of one to evict. Each newcomer may move it by an
 * equal part of a lap, which lasts out the period, so those that ask first have no better chance
 * than the last.
 */
final class Rota<T extends Tenant> {
  /** What is special to the kind. */
  interface Rules<T> {
    /** Frees what can go at no cost. */
    default void tidy(long now) {}

    boolean hasHadTurn(T tenant, long now);

    /** Whether it has leases, or anything else that must not be forgotten. */
    default boolean isPinned(T tenant, long now) {
      return false;
    }

    /** Follows a change of {@link Tenant#leaving}. */
    default void leavingChanged(T tenant, long now) {}

    /** Frees its record, and calls {@link Rota#remove}. */
    void evict(T tenant, long now);
  }

  /** What became of one period's newcomers. */
  private static final class Tally {
    int refusals;
    int admissions;
    int evictions;

    /** Twice the evictions that the refused would have taken, so that a lap outlasts the period. */
    double rivalry() {
      return 2.0 * refusals * Math.max(1, (double) evictions / Math.max(1, admissions));
    }
  }

  private final Use use;
  private final long period;
  private final Rules<T> rules;
  private final Memory memory;
  private final RandomGenerator random;

  /** The hand is at the first. */
  private final SequencedSet<T> ring = new LinkedHashSet<>();

  private final Set<T> leaving = new LinkedHashSet<>();
  private long periodEndsAt;
  private Tally tally = new Tally();
  private Tally tallyBefore = new Tally();
  private long crowdedAt = Nanos.NEVER;

  /** One that is refused asks again within about a period. */
  Rota(Use use, long period, Rules<T> rules, Memory memory, RandomGenerator random) {
    this.use = use;
    this.period = period;
    this.rules = rules;
    this.memory = memory;
    this.random = random;
  }

  Use use() {
    return use;
  }

  void add(T tenant) {
    ring.add(tenant);
  }

  void remove(T tenant) {
    ring.remove(tenant);
    if (tenant.leaving) {
      leaving.remove(tenant);
    }
  }

  /** Returns whether the kind's budget then has room for these bytes. */
  boolean tidyFor(long bytes, long now) {
    if (!fits(bytes)) {
      rules.tidy(now);
    }
    return fits(bytes);
  }

  /** Likewise. */
  boolean evictFor(long bytes, long now) {
    if (fits(bytes) || bytes > memory.budgetBytes(use)) {
      return fits(bytes);
    }
    int rivals = 1 + (int) Math.max(tally.rivalry(), tallyBefore.rivalry());
    int before = ring.size();
    sweep((before + random.nextInt(rivals)) / rivals, bytes, true, now);
    tally.evictions += before - ring.size();
    tally.admissions += fits(bytes) ? 1 : 0;
    tally.refusals += fits(bytes) ? 0 : 1;
    return fits(bytes);
  }

  /** Gives back what it has borrowed from a kind that now needs it. */
  void shed(long now) {
    if (!tidyFor(0, now)) {
      sweep(ring.size(), 0, false, now);
    }
  }

  void tick(long now) {
    if (now >= periodEndsAt) {
      periodEndsAt = now + period;
      tallyBefore = tally;
      tally = new Tally();
      shed(now);
    }
    if (!leaving.isEmpty() && now - crowdedAt > 3 * period) {
      List.copyOf(leaving).forEach(tenant -> setLeaving(tenant, false, now));
    }
  }

  private void sweep(int steps, long bytes, boolean respectsTurns, long now) {
    T pinned = null;
    for (int left = steps; left > 0 && !ring.isEmpty() && !fits(bytes); left--) {
      T tenant = ring.getFirst();
      ring.addLast(tenant);
      if (respectsTurns && !tenant.leaving && !rules.hasHadTurn(tenant, now)) {
        continue;
      }
      if (!rules.isPinned(tenant, now)) {
        rules.evict(tenant, now);
        // A large newcomer would otherwise only clear room for small ones.
        left++;
      } else if (!tenant.leaving && (pinned == null || tenant.admittedAt < pinned.admittedAt)) {
        pinned = tenant;
      }
    }
    if (!fits(bytes)) {
      crowdedAt = now;
      // Leases may last for hours, and the other half works on meanwhile.
      if (pinned != null && leaving.size() <= ring.size() / 2) {
        setLeaving(pinned, true, now);
      }
    }
  }

  private void setLeaving(T tenant, boolean leaves, long now) {
    tenant.leaving = leaves;
    var _ = leaves ? leaving.add(tenant) : leaving.remove(tenant);
    rules.leavingChanged(tenant, now);
  }

  boolean fits(long bytes) {
    return memory.bytesOf(use) + bytes <= memory.budgetBytes(use);
  }
}
