package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.RelayMessage;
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

  private final World world = new World(1);

  private Patience heardFromJustNow() {
    Host<Ticking> relay = world.addHost(1, platform -> new Ticking(new Patience(platform)));
    relay.start();
    world.addHost(DISPATCHER, platform -> new Ticking(new Patience(platform))).start();
    Patience patience = relay.program().patience();
    patience.heardFrom(DISPATCHER, true);
    return patience;
  }

  @Test
  void aDispatcherThatWakesIsNotTakenForDeafBeforeItsOtherSessionsHaveSpoken() {
    Patience patience = heardFromJustNow();
    world.runFor(880);
    patience.heardFrom(DISPATCHER, new RelayMessage.Reopen(1, "another", 1));
    assertThat(patience.hasRunOut(DISPATCHER, 880, true, false, false)).isFalse();

    world.runFor(120);
    assertThat(patience.hasRunOut(DISPATCHER, 1_000, true, false, false)).isTrue();
  }

  @Test
  void silenceFromBeforeASessionCountsOnlyAgainstTheShardsLastLeader() {
    Patience patience = heardFromJustNow();
    world.runFor(1_200);

    assertThat(patience.hasRunOut(DISPATCHER, 800, true, true, true)).isTrue();
    assertThat(patience.hasRunOut(DISPATCHER, 800, true, true, false)).isFalse();
    assertThat(patience.hasRunOut(DISPATCHER, 1_100, true, true, false)).isTrue();
  }
}
