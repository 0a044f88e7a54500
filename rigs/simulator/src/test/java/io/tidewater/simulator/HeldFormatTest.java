package io.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.message.ControlReply.MapUpdate;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.scripts.WorldDoor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In an upgrade, every promise holds with only what the last release can read. */
@Execution(ExecutionMode.CONCURRENT)
class HeldFormatTest {
  static LongStream heldSeeds() {
    return LongStream.range(0, 30).map(i -> Scenario.FIRST_HELD_SEED + i);
  }

  static LongStream raisedSeeds() {
    return LongStream.range(0, 10).map(i -> Scenario.FIRST_RAISED_SEED + i);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("heldSeeds")
  void aHeldClusterStoresAndSendsNothingNew(long seed) throws IOException {
    assertThat(LastRelease.cannotRead(() -> SimulationTest.pass(seed)))
        .as("what must wait for the newest format, or be advisory")
        .isEmpty();
  }

  @Test
  void norDoesItForAnyCallOfTheModel() throws IOException {
    for (int i = 0; i < 200; i++) {
      Script script =
          Grammar.draw(
              Scenario.FIRST_HELD_SEED + i, feature -> !Grammar.needsNewestFormat(feature));
      assertThat(
              LastRelease.cannotRead(() -> {
                Trial trial = WorldDoor.play(script, null);
                assertThat(trial.failure()).as(trial::toString).isNull();
              }))
          .isEmpty();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("raisedSeeds")
  void theFormatCanBeRaisedUnderLoad(long seed) {
    assertThat(SimulationTest.pass(seed).counts()).containsKey("the format was raised");
  }

  @Test
  void aNewAdvisoryFieldMayBeSentButNotStored() throws IOException {
    var plain = new MapUpdate(1, 1, null, List.of(), Map.of());
    var update = Records.with(MapUpdate.class, plain, "formatWait", FormatWait.NONE);

    assertThat(LastRelease.cannotRead(() -> Node.codec().encode(update))).isEmpty();
    assertThat(LastRelease.cannotRead(() -> Codec.of(MapUpdate.class).encode(update)))
        .containsExactly("ControlReply.MapUpdate.formatWait");
    assertThat(LastRelease.cannotRead(() -> Codec.of(FormatWait.class).encode(FormatWait.NONE)))
        .containsExactly("FormatWait");
  }
}
