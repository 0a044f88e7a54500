package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.mirror.Replaced;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary under load is closed and opened again, and the next promotion is audited. */
class AbandonedPromotionTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void itCostsNoJobAndNoPromise(long seed) {
    var world = new World(seed);
    var shape =
        new Shape(Shape.Ending.PLANNED, false, 3, false, 16 << 20, 256 << 10, 0, 3_000, 80, 400);

    new TwoRegions(world, shape)
        .play((primary, standby) -> {
          primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
          standby.promote();
          assertThat(standby.holdsInTime(() -> Replaced.isClosed(primary.map()))).isTrue();
          world.runFor(world.random().nextLong(3_000));

          standby.abandonPromotion();
          primary.nodes().forEach(host -> host.program().ignore(_ -> false));
          assertThat(standby.holdsInTime(() -> !Replaced.isClosed(primary.map()))).isTrue();
          // A pull that was withheld is repeated only after its timeout.
          long reopenedAt = Host.EPOCH_MILLIS + world.nowMillis();
          assertThat(
                  standby.holdsInTime(
                      () -> Objects.requireNonNull(standby.status().asOfMillis()) > reopenedAt))
              .isTrue();
          world.runFor(world.random().nextLong(3_000));
        });
  }
}
