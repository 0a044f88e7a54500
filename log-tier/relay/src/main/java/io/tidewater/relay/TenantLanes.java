package io.tidewater.relay;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.LimitedTenants;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's lanes of {@linkplain LimitedTenants limited tenants}. On disk their jobs lie among
 * the others of their type. That type's common lane finds them, hands each over to its tenant's
 * lane, and moves on. So a new limit moves nothing on disk, and a held job is passed only once.
 *
 * <p>A tenant's lane outlasts its limit until it is empty.
 */
final class TenantLanes {
  /** About 40 MB. Past it, lanes are forgotten, and their jobs found again once there is room. */
  private static final int LANES_MAX = 40_000;

  /** Paused tenants' lanes never empty, so they may not take the room of the others. */
  private static final int LANES_BESIDE_PAUSED_MAX = LANES_MAX / 2;

  private final Supplier<Topology> topology;

  /** By the name of their common lane, and their tenant's number. */
  private final Map<TypeName, Map<Long, Lane>> lanes = new HashMap<>();

  private LimitedTenants limited;
  private Map<TypeName, Policy> policies;
  private int count;
  private boolean forgotPaused;
  private boolean forgotOthers;

  TenantLanes(Supplier<Topology> topology) {
    this.topology = topology;
    limited = topology.get().limitedTenants();
    policies = topology.get().map().policies();
  }

  /** The name of the lane in which the job is to wait. */
  TypeName nameOf(JobRef job) {
    return limited.laneOf(job.name(), job.tenant());
  }

  TypeName nameOf(TypeName common, long tenant) {
    return limited.laneOf(common, tenant);
  }

  /** For any thread. */
  LongPredicate areLimitedIn(String queue) {
    LimitedTenants now = limited;
    return tenant -> now.nameOf(queue, tenant) != null;
  }

  /** The lane of the job's tenant, which may no longer be limited. */
  @Nullable Lane existingLaneOf(JobRef job) {
    return count == 0 || job.tenantIfAny() == null
        ? null
        : lanes.getOrDefault(job.name(), Map.of()).get(job.tenant());
  }

  Collection<Lane> beside(TypeName common) {
    return count == 0 ? List.of() : lanes.getOrDefault(common, Map.of()).values();
  }

  void add(Lane lane) {
    lanes
        .computeIfAbsent(lane.name().forTenant(null), _ -> new LinkedHashMap<>())
        .put(lane.tenant(), lane);
    count++;
  }

  void remove(Lane lane) {
    lanes.computeIfPresent(
        lane.name().forTenant(null),
        (_, beside) -> {
          beside.remove(lane.tenant());
          return beside.isEmpty() ? null : beside;
        });
    count--;
  }

  /** For a lane that has only cold jobs. If true, the caller forgets it. */
  boolean givesUp(Lane lane) {
    boolean paused = limited.pauses(lane.name());
    boolean lacksRoom = count > (paused ? LANES_BESIDE_PAUSED_MAX : LANES_MAX);
    forgotPaused |= lacksRoom && paused;
    forgotOthers |= lacksRoom && !paused;
    return lacksRoom;
  }

  /** Returns true if the common lanes must look for the jobs of forgotten lanes, which may run. */
  boolean followMap() {
    Map<TypeName, Policy> now = topology.get().map().policies();
    if (now.equals(policies)) {
      return false;
    }
    policies = now;
    limited = topology.get().limitedTenants();
    boolean looks = forgotPaused;
    forgotPaused = false;
    return looks;
  }

  /** Likewise. */
  boolean hasRoomAgain() {
    boolean looks = forgotOthers && count <= (LANES_MAX + LANES_BESIDE_PAUSED_MAX) / 2;
    forgotOthers &= !looks;
    return looks;
  }
}
