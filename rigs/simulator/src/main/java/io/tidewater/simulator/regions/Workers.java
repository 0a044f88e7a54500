package io.tidewater.simulator.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.load.Client;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the jobs of one region, and records that. */
final class Workers implements Subscription.Listener {
  private static final long LEASE_MILLIS = 2_000;

  private final World world;
  private final Client client;
  private final Ledger ledger;
  private final boolean isAtStandby;
  private final Subscription subscription;

  /** A chain that has forked in this region has two for one step. */
  private final Map<Name, String> stepIds = new HashMap<>();

  Workers(World world, Client client, Ledger ledger, boolean isAtStandby) {
    this.world = world;
    this.client = client;
    this.ledger = ledger;
    this.isAtStandby = isAtStandby;
    subscription =
        client.core().subscribe(new Demand(Jobs.QUEUE, List.of(), 64, LEASE_MILLIS), this);
  }

  @Override
  public void start(Lease lease) {
    Name name = Jobs.nameOf(lease.delivery().job());
    String id = lease.delivery().job().id();
    ledger.started(name, id);
    if (isAtStandby) {
      ledger.ranAtStandby(name);
    }
    if (name.kind() == Kind.STEP) {
      String first = stepIds.computeIfAbsent(name, _ -> id);
      Check.FOLLOW_UPS_EXACT.require(
          first.equals(id), () -> name + " ran as " + first + " and " + id);
    }
    if (name.kind() == Kind.FINAL) {
      for (Name own : ledger.partsOf(name)) {
        Check.BATCHES_EXACT.require(ledger.of(own).isDone(), () -> name + " ran before " + own);
      }
    }
    long millis = world.random().nextLong(!isAtStandby && world.chance(0.03) ? 1_600 : 30);
    client.after(millis, () -> end(lease, name));
  }

  private void end(Lease lease, Name name) {
    if (!isAtStandby && lease.delivery().lease().attempt() == 1 && world.chance(0.1)) {
      subscription.finish(lease, Action.FAIL, "try again", world.random().nextLong(1_000));
      return;
    }
    if (!isAtStandby) {
      ledger.ending(name);
    }
    if (name.kind() == Kind.DOOMED) {
      subscription.finish(lease, Action.FAIL_PERMANENTLY, "doomed", 0);
    } else if (name.kind() == Kind.STEP && name.number() < Jobs.STEPS) {
      followUp(lease, new Name(Kind.STEP, name.group(), name.number() + 1));
    } else {
      subscription.complete(lease, Jobs.idOf(name).getBytes(UTF_8));
    }
  }

  private void followUp(Lease lease, Name next) {
    NewJob job = Jobs.of(next, world.random().nextLong(isAtStandby ? 1 : 700), 0).withId("");
    client.when(
        client.core().followUp(Outcome.of(lease.delivery().lease(), Action.COMPLETE), List.of(job)),
        made -> {
          if (made != null && !made.ids().isEmpty()) {
            subscription.complete(lease, null);
          } else {
            subscription.finish(lease, Action.RELEASE, "", 200);
          }
        });
  }

  @Override
  public void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {
    boolean ends =
        outcome.action() == Action.COMPLETE || outcome.action() == Action.FAIL_PERMANENTLY;
    if (!isAtStandby && ends && status == Outcome.Status.OK) {
      ledger.ended(Jobs.nameOf(lease.delivery().job()), world.nowMillis());
    }
  }
}
