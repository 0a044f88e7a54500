package io.tidewater.simulator.load;

import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.simulator.history.LimitAudit;
import io.tidewater.world.World;

/** A subscribed worker, whose client renews its leases. */
final class StreamWorker implements Subscription.Listener {
  private final World world;
  private final Client client;
  private final LimitAudit limits;
  private final Subscription subscription;

  StreamWorker(World world, Client client, LimitAudit limits, Demand demand) {
    this.world = world;
    this.client = client;
    this.limits = limits;
    subscription = client.core().subscribe(demand, this);
  }

  @Override
  public void start(Lease lease) {
    Handling handling = Handling.of(world, lease.delivery().job());
    limits.started(lease.delivery().lease());
    client.after(
        handling.millis(),
        () -> {
          limits.ended(lease.delivery().lease());
          subscription.finish(lease, handling.action(), handling.error(), handling.retryMillis());
        });
  }
}
