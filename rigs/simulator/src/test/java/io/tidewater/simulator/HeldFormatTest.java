package io.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.model.history.Answer;
import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.message.ControlReply.MapUpdate;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
      Script script = Grammar.draw(Scenario.FIRST_HELD_SEED + i, _ -> true);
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
  void aRedriveSkipsAReplacedLetter() {
    assertThat(redriveOfAReplacedLetter(0)).isEqualTo(new Answer.Count(0));
  }

  @Test
  @ExpectedToFail(value = "redrive-starts-replaced-payload", withExceptions = AssertionError.class)
  void soItDoesWhileTheFormatIsHeld() {
    assertThat(redriveOfAReplacedLetter(Scenario.FIRST_HELD_SEED)).isEqualTo(new Answer.Count(0));
  }

  private static Answer redriveOfAReplacedLetter(long seed) {
    String steps = "enqueue\npoll\nbury\nenqueue run-again\npoll wait=1100\ncomplete\nredrive";
    return WorldDoor.play(Script.parse("seed " + seed + "\n" + steps), null)
        .history()
        .getLast()
        .answer();
  }

  /** Its workers get such jobs, and without tokens every client gets the schedules. */
  @Test
  void theLastReleasesClientsCanReadAJobWithATenant() throws IOException {
    NewJob template =
        new NewJob("", "q", "t", 0, 0, Map.of(), new byte[0])
            .with(new Standing("acme", Priority.HIGH));
    var view =
        new JobView(new JobKey(1, 2), Job.of(template, 1, 1), JobView.State.WAITING, 0, 1, "");
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, 1_000, template);

    assertThat(
            LastRelease.cannotRead(() -> {
              Node.codec().encode(new ShardReply.Page(1, 1, List.of(view), new byte[0]));
              Node.codec().encode(new ControlRequest.PutSchedule(1, "s", schedule));
            }))
        .isEmpty();
  }

  @Test
  void aNewAdvisoryFieldMayBeSentButNotStored() throws IOException {
    var plain = new MapUpdate(1, 1, null, List.of(), Map.of());
    var update = Records.with(MapUpdate.class, plain, "formatWait", FormatWait.NONE);
    List<String> older =
        LastRelease.declarations().stream()
            .filter(line -> !line.startsWith("FormatWait("))
            .map(line -> line.replaceFirst(", FormatWait\\? formatWait.*", ")"))
            .toList();

    assertThat(LastRelease.cannotRead(older, () -> Node.codec().encode(update))).isEmpty();
    assertThat(LastRelease.cannotRead(older, () -> Codec.of(MapUpdate.class).encode(update)))
        .containsExactly("ControlReply.MapUpdate.formatWait");
    assertThat(
            LastRelease.cannotRead(older, () -> Codec.of(FormatWait.class).encode(FormatWait.NONE)))
        .containsExactly("FormatWait");
  }
}
