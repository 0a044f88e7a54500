package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A job's tenant, by number, and its priority. */
public record Turn(int tenant, Priority priority) {
  public static final int NO_TENANT = -1;

  private static final Turn PLAIN = new Turn(NO_TENANT, Priority.NORMAL);

  /** A job's copies share it. */
  public static Turn of(Workload workload, Send send) {
    Workload.Group group = workload.groups().get(send.group());
    double seconds = send.originalSeconds();
    Workload.Tenants tenants = group.tenants();
    Workload.Priorities chances = group.priorities();
    if (tenants == null && chances == null) {
      return PLAIN;
    }
    SplittableRandom random = Draws.STANDING.of(workload.seed(), send.original());
    Priority priority =
        chances == null ? Priority.NORMAL : pick(chances, random.nextDouble(), seconds);
    if (tenants == null) {
      return new Turn(NO_TENANT, priority);
    }
    boolean floods = random.nextDouble() < tenants.flood().at(seconds);
    return new Turn(floods ? 0 : 1 + tenants.others().draw(random), priority);
  }

  private static Priority pick(Workload.Priorities chances, double drawn, double seconds) {
    if (drawn < chances.high().at(seconds)) {
      return Priority.HIGH;
    }
    return drawn >= 1 - chances.low().at(seconds) ? Priority.LOW : Priority.NORMAL;
  }

  public @Nullable Standing standing() {
    return Standing.of(tenant == NO_TENANT ? null : "tenant-" + tenant, priority);
  }
}
