package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final int DISPATCHER = 2;

  private record Ticking(FailureDetector detector) implements Program {
    @Override
    public void tick() {
      detector.tick();
    }

    @Override
    public void flush() {}
  }

  private final World world = new World(1);

  private FailureDetector heardFromJustNow() {
    Host<Ticking> relay = world.addHost(1, platform -> new Ticking(new FailureDetector(platform)));
    relay.start();
    world.addHost(DISPATCHER, platform -> new Ticking(new FailureDetector(platform))).start();
    FailureDetector detector = relay.program().detector();
    detector.heardFrom(DISPATCHER, true);
    return detector;
  }

  @Test
  void aDispatcherThatWakesIsNotTakenForDeafBeforeItsOtherSessionsHaveSpoken() {
    FailureDetector detector = heardFromJustNow();
    world.runFor(880);
    detector.heardFrom(DISPATCHER, new RelayMessage.Reopen(1, 1));
    assertThat(detector.hasRunOut(DISPATCHER, 880, true, false, false)).isFalse();

    world.runFor(120);
    assertThat(detector.hasRunOut(DISPATCHER, 1_000, true, false, false)).isTrue();
  }

  @Test
  void aBrokenLinkIsJudgedByRealTimeThoughThisNodeIsHeldUp() {
    FailureDetector detector = heardFromJustNow();
    Objects.requireNonNull(world.host(DISPATCHER)).crash();
    world.runFor(300);

    assertThat(detector.isCutOff(DISPATCHER, 60, 200)).isFalse();
    assertThat(detector.isCutOff(DISPATCHER, 10, 300)).as("it has yet to dial").isFalse();
    assertThat(detector.isCutOff(DISPATCHER, 60, 300)).isTrue();
  }

  @Test
  void silenceFromBeforeASessionCountsOnlyAgainstTheShardsLastLeader() {
    FailureDetector detector = heardFromJustNow();
    world.runFor(1_200);

    assertThat(detector.hasRunOut(DISPATCHER, 800, true, true, true)).isTrue();
    assertThat(detector.hasRunOut(DISPATCHER, 800, true, true, false)).isFalse();
    assertThat(detector.hasRunOut(DISPATCHER, 1_100, true, true, false)).isTrue();
  }

  @Test
  void aNodeThatLostTouchIsDeafIfItSpeaksOnButNotIfItStandsStillAgain() {
    FailureDetector detector = heardFromJustNow();
    world.runFor(700);
    detector.heardFrom(DISPATCHER, new RelayMessage.Reopen(1, 1));
    world.runFor(700);
    assertThat(detector.hasRunOut(DISPATCHER, 600, true, true, false)).isFalse();

    detector.heardFrom(DISPATCHER, false);

    assertThat(detector.hasRunOut(DISPATCHER, 600, true, true, false)).isTrue();
  }
}
