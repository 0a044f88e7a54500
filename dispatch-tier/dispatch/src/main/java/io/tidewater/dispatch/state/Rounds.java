package io.tidewater.dispatch.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a lane's buffered jobs in rounds, in each of which a tenant has one job. */
final class Rounds {
  private static final class Tenant {
    int jobs;
    long lastRound;
  }

  private final Map<@Nullable String, Tenant> tenants = new HashMap<>();
  private final TreeMap<Long, BufferedJob> lastOfRound = new TreeMap<>();

  /** For a line whose jobs are all one tenant's. */
  Rounds(BufferedJob oldest) {
    long round = 0;
    for (BufferedJob job = oldest; job != null; job = job.newer()) {
      enter(job, round++);
    }
  }

  int tenants() {
    return tenants.size();
  }

  /** Returns the job that it is to follow. The round under way takes no more, so that it ends. */
  BufferedJob add(BufferedJob job) {
    Tenant tenant = tenants.get(job.tenant());
    long round = 1 + Math.max(lastOfRound.firstKey(), tenant == null ? 0 : tenant.lastRound);
    BufferedJob before = Objects.requireNonNull(lastOfRound.floorEntry(round)).getValue();
    enter(job, round);
    return before;
  }

  /** For a job that was put in line out of turn. */
  void addLinked(BufferedJob job) {
    BufferedJob older = job.older();
    long round = older == null ? lastOfRound.firstKey() : older.round();
    BufferedJob last = Objects.requireNonNull(lastOfRound.get(round));
    enter(job, round);
    if (last != older) {
      lastOfRound.put(round, last);
    }
  }

  private void enter(BufferedJob job, long round) {
    Tenant tenant = tenants.computeIfAbsent(job.tenant(), _ -> new Tenant());
    tenant.jobs++;
    tenant.lastRound = Math.max(tenant.lastRound, round);
    job.setRound(round);
    lastOfRound.put(round, job);
  }

  /** Precedes its unlinking. */
  void remove(BufferedJob job) {
    Tenant tenant = Objects.requireNonNull(tenants.get(job.tenant()));
    if (--tenant.jobs == 0) {
      tenants.remove(job.tenant());
    } else if (tenant.lastRound == job.round()) {
      tenant.lastRound--;
    }
    BufferedJob older = job.older();
    if (lastOfRound.remove(job.round(), job) && older != null && older.round() == job.round()) {
      lastOfRound.put(job.round(), older);
    }
  }
}
