package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.Demand;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits that began at the primary end on time at its promoted standby. */
class StandbyTimeTest extends PrimaryAndStandby {
  private final List<Long> startsAtMillis = new ArrayList<>();

  @ParameterizedTest(name = "by {0} ms")
  @ValueSource(longs = {600_000, -600_000})
  void aDelayEndsOnTimeThoughTheStandbysClocksAreOff(long aheadMillis) {
    Region standby = following(new Region(world, shape(24 << 20), 10, 3, aheadMillis));
    long sentAtMillis = world.nowMillis();
    primary.enqueue(Jobs.of(new Name(Kind.PLAIN, 0, 1), 20_000, 0));

    promote(standby);
    workAt(standby);
    await(() -> !startsAtMillis.isEmpty(), standby);

    assertThat(startsAtMillis.getFirst() - sentAtMillis).isBetween(19_750L, 21_000L);
  }

  @Test
  void aSlowRatesIntervalLastsThroughThePromotion() {
    Region standby = standbyWith(24 << 20);
    primary.set(Jobs.typeOf(Kind.PLAIN), Policy.EMPTY.withRate(1 / 40.0));
    enqueue(2, 0);
    workAt(primary);
    await(() -> startsAtMillis.size() == 1, standby);

    promote(standby);
    workAt(standby);
    await(() -> startsAtMillis.size() == 2, standby);

    // A start is logged for a few seconds later than it comes, which a new issuer cannot know.
    assertThat(startsAtMillis.getLast() - startsAtMillis.getFirst()).isBetween(39_750L, 45_000L);
  }

  @Test
  void aForcedPromotionClaimsNoLossThoughTheStandbysTimeHasGoneBack() {
    Region standby = following(new Region(world, shape(24 << 20), 10, 1, -120_000));
    world.runFor(35_000);
    standby.nodes().forEach(Host::powerLoss);
    enqueue(10, 0);
    primary.nodes().forEach(Host::powerLoss);
    standby.nodes().forEach(Region::restart);
    standby.awaitReady();

    standby.promoteByForce();
    await(() -> standby.status().state() == State.PROMOTED, standby);

    assertThat(standby.status().lostNothing()).isFalse();
  }

  private void promote(Region standby) {
    standby.promote();
    await(() -> standby.status().state() == State.PROMOTED, standby);
  }

  private void workAt(Region region) {
    var demand = new Demand(Jobs.QUEUE, List.of(), 2, 600_000);
    var _ =
        region
            .clients()
            .program()
            .core()
            .subscribe(demand, _ -> startsAtMillis.add(world.nowMillis()));
  }
}
