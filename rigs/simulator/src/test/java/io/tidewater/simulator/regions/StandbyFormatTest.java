package io.tidewater.simulator.regions;

import static io.tidewater.protocol.ClusterMap.FORMAT_MAX;
import static io.tidewater.protocol.ClusterMap.FORMAT_MIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.mirror.Cursor;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.server.node.Node;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A primary's format does not rise above its standby's. */
class StandbyFormatTest {
  private final World world = new World(1);
  private final Shape shape = PrimaryAndStandby.shape(24 << 20);
  private final Region primary = new Region(world, shape, 0, 3, 0, /* holdsFormat= */ true);
  private final Region standby = new Region(world, shape, 10, 1, 0, /* holdsFormat= */ true);

  @BeforeEach
  void follow() {
    world.network().useCodec(Node.codec());
    primary.found();
    standby.found();
    standby.follow(primary);
    assertThat(standby.holdsInTime(() -> standby.status().state() == State.FOLLOWING)).isTrue();
    // The primary's control group learns of it by the next heartbeat.
    world.runFor(2_000);
  }

  private static boolean raise(Region region) {
    return !region
        .call(core -> core.control(id -> new ControlRequest.RaiseFormat(id, FORMAT_MAX)))
        .isCompletedExceptionally();
  }

  @Test
  void thePrimaryRisesByItselfOnlyAfterItsStandby() {
    primary.restartWithoutHold();
    world.runFor(10_000);
    world.network().partition(primary.ids(), standby.ids());
    world.runFor(90_000);
    assertThat(primary.map().formatVersion()).isEqualTo(FORMAT_MIN);

    world.network().heal();
    assertThat(raise(standby)).isTrue();

    assertThat(primary.holdsInTime(() -> primary.map().hasFormat(FORMAT_MAX))).isTrue();
  }

  /** As release 0.5.0 declares it. Its decoder skips no extension there. */
  record ReleasedAsk(
      Cursor cursor, long lastHash, long savedIndex, int recordBytes, int deltaBytes) {}

  @Test
  void aPrimaryOfTheLastReleaseCanReadEveryPull() {
    List<byte[]> asks = new ArrayList<>();
    for (var host : primary.nodes()) {
      host.program()
          .ignore(message -> {
            if (message instanceof ShardRequest.Pull pull) {
              asks.add(pull.ask());
            }
            return false;
          });
    }

    world.runFor(3_000);

    assertThat(asks.stream().map(Codec.of(ReleasedAsk.class)::decode))
        .anyMatch(ask -> ask.savedIndex() > 0);
  }

  @Test
  void anOperatorRaisesItOnlyOverAStandbyThatIsGone() {
    assertThat(raise(primary)).isFalse();

    standby.nodes().forEach(Host::powerLoss);
    world.runFor(65_000);
    assertThat(raise(primary)).isTrue();

    standby.nodes().forEach(Region::restart);
    world.runFor(10_000);
    assertThat(standby.status().troubles().toString()).contains("upgrade the standby");
    assertThat(raise(standby)).isTrue();
    assertThat(standby.holdsInTime(() -> standby.status().troubles().isEmpty())).isTrue();
  }
}
