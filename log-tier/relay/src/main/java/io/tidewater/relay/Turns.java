package io.tidewater.relay;

import io.tidewater.log.store.TenantReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.TenantWalk;
import io.tidewater.log.store.index.TenantWalk.Found;
import io.tidewater.protocol.Tenants;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a pull's jobs by tenant: one of each in turn, from memory and from a walk of the cold
 * ones. It only changes the order. A job that it misses is still ahead of its lane's cursors.
 */
final class Turns {
  private static final long NO_END = -1;

  private record Cold(ArrayDeque<Found> jobs, boolean hasMore) {}

  private final Relay relay;
  private final TenantReads reads;
  private final Lane lane;
  private final Picks picks;
  private final TurnState state;
  private final ResidentTurns residents;
  private final TreeMap<Long, Cold> cold = new TreeMap<>();
  private boolean chosePlain;

  Turns(Relay relay, Lane lane, Picks picks) {
    this.relay = relay;
    this.lane = lane;
    this.picks = picks;
    reads = relay.tenantReads();
    state = lane.turns();
    residents = state.residents();
    residents.advanceTo(relay.platform().clock().wallMillis());
  }

  /** For a lane whose due jobs are all resident. */
  void chooseResident(int jobsMax) {
    choose(jobsMax, NO_END);
  }

  /**
   * For when there is no time to walk: a job of each tenant that has one in memory. Such tenants
   * may have cold jobs too, so they do not move the turns on.
   */
  void chooseOneRound(int jobsMax) {
    long last = state.lastResidentTenant();
    for (long from : new long[] {last + 1, Tenants.NONE}) {
      for (var place = residents.firstFrom(from);
          place != null && (from > last || place.tenant() <= last);
          place = residents.firstFrom(place.tenant() + 1)) {
        if (offerResident(resident(place), jobsMax) == Picks.Result.LEFT) {
          return;
        }
        state.setLastResidentTenant(place.tenant());
      }
    }
  }

  /**
   * Returns whether it chose a plain cold job, which must be loaded before the walk's callback
   * ends.
   */
  boolean choose(TenantWalk.Lap lap, List<TenantWalk.Line> timed, int jobsMax) {
    lap.lines().forEach(this::add);
    timed.forEach(this::add);
    if (lap.isWhole() || !lap.lines().isEmpty()) {
      long last = lap.isWhole() ? NO_END : lap.lines().getLast().tenant();
      choose(jobsMax, last);
    } else {
      chooseOneRound(jobsMax);
    }
    state.endWalk(
        lap,
        firstLeft(Tenants.NONE, true)
            .map(job -> job.job().slot().sequence())
            .orElse(lap.untenantedNext()),
        timed.stream().flatMap(line -> firstLeft(line.tenant(), false).stream()).toList());
    return chosePlain;
  }

  private void add(TenantWalk.Line line) {
    cold.merge(
        line.tenant(),
        new Cold(new ArrayDeque<>(line.jobs()), line.hasMore()),
        (plain, timed) -> new Cold(merge(plain.jobs, timed.jobs), plain.hasMore || timed.hasMore));
  }

  private static ArrayDeque<Found> merge(ArrayDeque<Found> one, ArrayDeque<Found> other) {
    ArrayDeque<Found> both = new ArrayDeque<>();
    while (!one.isEmpty() && !other.isEmpty()) {
      both.add((dueAtOf(one.element()) <= dueAtOf(other.element()) ? one : other).remove());
    }
    both.addAll(one);
    both.addAll(other);
    return both;
  }

  private static long dueAtOf(Found found) {
    Status status = found.job().status();
    return status != null ? status.atMillis() : found.job().slot().enqueuedAtMillis();
  }

  private Optional<Found> firstLeft(long tenant, boolean plain) {
    return cold.getOrDefault(tenant, new Cold(new ArrayDeque<>(0), false)).jobs.stream()
        .filter(found -> (found.job().status() == null) == plain)
        .findFirst();
  }

  /** Nothing is known of the cold jobs of the tenants after {@code end}. */
  private void choose(int jobsMax, long end) {
    while (picks.jobs().size() < jobsMax) {
      Long tenant = firstFrom(state.lastTenant() + 1);
      tenant = tenant != null ? tenant : firstFrom(Tenants.NONE);
      Picks.Result result = tenant == null ? Picks.Result.LEFT : offerFirstOf(tenant, jobsMax);
      if (tenant == null || result == Picks.Result.LEFT) {
        return;
      }
      // A tenant whose job is passed over keeps its turn, if another is at hand.
      Cold line = cold.get(tenant);
      if (result == Picks.Result.CHOSEN || (line != null && line.jobs.isEmpty())) {
        state.setLastTenant(tenant);
      }
      if (tenant == end) {
        return;
      }
    }
  }

  private @Nullable Long firstFrom(long tenant) {
    Long ofCold = cold.ceilingKey(tenant);
    ResidentTurns.Place place = residents.firstFrom(tenant);
    return place == null || (ofCold != null && ofCold <= place.tenant())
        ? ofCold
        : Long.valueOf(place.tenant());
  }

  private Picks.Result offerFirstOf(long tenant, int jobsMax) {
    Cold line = cold.get(tenant);
    Found found = line == null ? null : line.jobs().peek();
    if (line != null && found == null) {
      // Its turn must wait for the next walk.
      return Picks.Result.LEFT;
    }
    ResidentTurns.Place place = residents.firstFrom(tenant);
    if (line == null
        || found == null
        || (place != null && place.tenant() == tenant && place.atMillis() < dueAtOf(found))) {
      return offerResident(resident(Objects.requireNonNull(place)), jobsMax);
    }
    Picks.Result result = offerCold(found, jobsMax);
    if (result != Picks.Result.LEFT) {
      line.jobs().remove();
      if (line.jobs().isEmpty() && !line.hasMore()) {
        cold.remove(tenant);
      }
    }
    return result;
  }

  private JobRef resident(ResidentTurns.Place place) {
    return Objects.requireNonNull(relay.leader().store().resident(place.sequence()));
  }

  private Picks.Result offerResident(JobRef job, int jobsMax) {
    if (!job.isDue(relay.platform().clock().wallMillis())) {
      residents.remove(job);
      residents.add(job);
      return Picks.Result.PASSED_OVER;
    }
    Picks.Result result = picks.offer(job, jobsMax);
    if (result != Picks.Result.LEFT) {
      lane.take(job);
    }
    return result;
  }

  private Picks.Result offerCold(Found found, int jobsMax) {
    JobRef job = reads.current(found, lane.name());
    Picks.Result result = job == null ? Picks.Result.PASSED_OVER : picks.offer(job, jobsMax);
    if (result == Picks.Result.CHOSEN) {
      chosePlain |= found.job().status() == null;
      state.setTakenCold(state.takenCold() + 1);
    }
    TenantWalk.Mark mark = found.mark();
    if (mark != null && result != Picks.Result.LEFT) {
      mark.set();
      Optional.ofNullable(relay.inFlight().get(found.job().slot().sequence()))
          .ifPresent(out -> out.keep(mark));
    }
    return result;
  }
}
