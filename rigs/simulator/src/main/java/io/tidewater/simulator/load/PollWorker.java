package io.tidewater.simulator.load;

import io.tidewater.client.core.Demand;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Outcome;
import io.tidewater.simulator.history.LimitAudit;
import io.tidewater.world.World;
import java.util.List;
import java.util.Objects;

/** A worker that polls, as an HTTP one does. It renews nothing, so it may answer late or never. */
final class PollWorker {
  private final World world;
  private final Client client;
  private final LimitAudit limits;

  PollWorker(World world, Client client, LimitAudit limits) {
    this.world = world;
    this.client = client;
    this.limits = limits;
  }

  void poll() {
    Demand demand = new Demand(Mix.POLLED, List.of(), world.random().nextInt(1, 12), 0);
    client.when(
        client.core().poll(demand, world.chance(0.2) ? 0 : 2_000).jobs(),
        jobs -> {
          Objects.requireNonNullElse(jobs, List.<Delivery>of()).forEach(this::run);
          client.after(world.random().nextLong(20), this::poll);
        });
  }

  private void run(Delivery delivery) {
    limits.started(delivery.lease());
    if (world.chance(0.02)) {
      world.count("lease abandoned");
      return;
    }
    Handling handling = Handling.of(world, delivery.job());
    Outcome outcome =
        new Outcome(delivery.lease(), handling.action(), handling.error(), handling.retryMillis());
    client.after(handling.millis(), () -> report(outcome));
    if (world.chance(0.05)) {
      client.after(handling.millis() + world.random().nextLong(1_000), () -> report(outcome));
    }
  }

  private void report(Outcome outcome) {
    limits.ended(outcome.lease());
    client.when(
        client.core().report(outcome),
        status -> world.count("polled " + outcome.action() + " " + status));
  }
}
