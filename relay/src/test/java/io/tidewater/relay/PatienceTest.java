package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private static final int DISPATCHER = 2;

  private record Ticking(Patience patience) implements Program {
    @Override
    public void tick() {
      patience.tick();
    }

    @Override
    public void flush() {}
  }

  @Test
  void silenceFromBeforeASessionCountsOnlyAgainstTheShardsLastLeader() {
    World world = new World(1);
    Host<Ticking> relay = world.addHost(1, platform -> new Ticking(new Patience(platform)));
    relay.start();
    world.addHost(DISPATCHER, platform -> new Ticking(new Patience(platform))).start();
    Patience patience = relay.program().patience();
    patience.heardFrom(DISPATCHER, true);
    world.runFor(1_200);

    assertThat(patience.hasRunOut(DISPATCHER, 800, true, true, true)).isTrue();
    assertThat(patience.hasRunOut(DISPATCHER, 800, true, true, false)).isFalse();
    assertThat(patience.hasRunOut(DISPATCHER, 1_100, true, true, false)).isTrue();
  }
}
