package io.tidewater.simulator.load;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.history.TenantAudit;
import io.tidewater.world.World;
import java.util.function.BooleanSupplier;

/** Pauses, limits and frees the largest tenant of one queue in turn, whatever it has waiting. */
final class TenantChanges {
  private final World world;
  private final Client client;
  private final TenantAudit audit;
  private final String queue;
  private final BooleanSupplier active;

  private boolean isOver;

  TenantChanges(
      World world, Client client, TenantAudit audit, String queue, BooleanSupplier active) {
    this.world = world;
    this.client = client;
    this.audit = audit;
    this.queue = queue;
    this.active = active;
  }

  /** Whether it has freed the tenant for good. */
  boolean isOver() {
    return isOver;
  }

  void changeLater() {
    client.after(world.random().nextLong(3_000), this::change);
  }

  /** A rate that is new each time makes a late copy of an earlier change stale. */
  private void change() {
    Policy limited = Policy.EMPTY.withRate(200 + world.nowMillis() % 1_000_000 / 1e6);
    boolean isLast = !active.getAsBoolean();
    boolean pauses = !isLast && world.chance(0.4);
    boolean frees = !pauses && (isLast || world.chance(0.5));
    audit.mayResume(queue);
    set(
        pauses
            ? limited.withPaused(true)
            : world.chance(0.5) ? limited.withConcurrency(8) : limited,
        () -> {
          if (pauses) {
            audit.paused(queue);
            world.count("a tenant was paused");
          }
          if (frees) {
            set(
                Policy.EMPTY,
                () -> {
                  isOver = isLast;
                  if (!isLast) {
                    changeLater();
                  }
                });
          } else {
            changeLater();
          }
        });
  }

  private void set(Policy policy, Runnable confirmed) {
    var change = new PolicyChange(policy, PolicyChange.DELETE.clear());
    TypeName name = TypeName.ofTenant(queue, TenantAudit.HELD);
    client.when(
        client.core().control(id -> new ControlRequest.ChangePolicy(id, name, change)),
        reply -> {
          if (reply == null) {
            client.after(100, () -> set(policy, confirmed));
          } else {
            confirmed.run();
          }
        });
  }
}
