package io.tidewater.simulator.load;

import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.world.World;

/** A subscribed worker, whose client renews its leases. */
final class StreamWorker implements Subscription.Listener {
  private final World world;
  private final Client client;
  private final Runnable turnedAway;
  private final Subscription subscription;

  StreamWorker(World world, Client client, Demand demand, Runnable turnedAway) {
    this.world = world;
    this.client = client;
    this.turnedAway = turnedAway;
    subscription = client.core().subscribe(demand, this);
  }

  @Override
  public void putOff(String reason) {
    turnedAway.run();
  }

  @Override
  public void start(Lease lease) {
    Handling handling = Handling.of(world, lease.delivery().job());
    client.after(
        handling.millis(),
        () ->
            subscription.finish(
                lease, handling.action(), handling.error(), handling.retryMillis()));
  }
}
