package io.tidewater.simulator.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.model.script.Grammar;
import io.tidewater.model.script.Script;
import io.tidewater.model.script.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class ScriptsTest {
  @SuppressWarnings("StreamResourceLeak") // JUnit closes it.
  static Stream<Path> scripts() throws IOException {
    return Files.list(Path.of("../model/scripts")).sorted();
  }

  /** A seed's timing changes with the code, so a race gets many. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("scripts")
  void aScriptThatOnceFailedPasses(Path file) throws IOException {
    Script script = Script.parse(Files.readString(file));
    for (int i = 0; i < 24; i++) {
      Trial trial = WorldDoor.play(new Script(script.seed() + i, script.steps()), null);
      assertThat(trial.judgedToEnd()).as(trial::toString).isTrue();
    }
  }

  @Test
  void drawnScriptsPassAndEveryPairOfFeaturesMeets() {
    assertThat(new CommandLine(new ScriptsMain()).execute("--seed", "0", "--quick")).isZero();
  }

  @Test
  void soDoScriptsWithSalvagesLossesAndMerges() {
    String[] arguments = "--seed 0 --count 120 --disasters --any-pairs --whole".split(" ", -1);
    assertThat(new CommandLine(new ScriptsMain()).execute(arguments)).isZero();
  }

  @Test
  @ExpectedToFail(value = "rate-late-after-split", withExceptions = AssertionError.class)
  void aRateThatHasBeenIdleSinceASplitHoldsNoJob() {
    String script =
        """
        seed 1
        set-rate to=1
        enqueue
        poll wait=1100
        complete
        split
        wait for=2500
        enqueue
        wait
        poll wait=1100
        """;
    Trial trial = WorldDoor.play(Script.parse(script), null);

    assertThat(trial.judgedToEnd()).as(trial::toString).isTrue();
  }

  @Test
  @ExpectedToFail(value = "rate-late-after-split", withExceptions = AssertionError.class)
  void norDoesAQueuesFirstRateIfItHadAConcurrencyBeforeTheSplit() {
    String script =
        """
        seed 1
        set-limit to=1
        enqueue
        poll
        complete
        set-limit
        split
        set-rate to=1
        wait for=2500
        enqueue
        wait
        poll wait=1100
        """;
    Trial trial = WorldDoor.play(Script.parse(script), null);

    assertThat(trial.judgedToEnd()).as(trial::toString).isTrue();
  }

  @Test
  void aKeysSequenceRisesThroughAPowerCutAndARestore() {
    String job = "enqueue order=k\npoll wait=1100\ncomplete\n";
    String script = "seed 84300068603\n" + job + "power-cut\n" + job + "restore\n" + job;
    Trial trial = WorldDoor.play(Script.parse(script), null);

    assertThat(trial.judgedToEnd()).as(trial::toString).isTrue();
  }

  /** About one seed in 30 has the letter age out between the restore and the merge. */
  @Test
  void aMergeRunsNoJobWhoseLetterAgesOutMeanwhile() {
    String steps =
        "enqueue\nlook\npoll\nmerge\nset-keep-dead to=50\nbackup\npoll\nbury\nmerge\npoll";
    for (long seed = 88_036_000_494L; seed < 88_036_000_794L; seed++) {
      Trial trial = WorldDoor.play(Script.parse("seed " + seed + "\n" + steps), null);
      assertThat(trial.judgedToEnd()).as(trial::toString).isTrue();
    }
  }

  @Test
  void aScriptReplaysExactlyFromItsPrintedTrial() {
    Trial first = WorldDoor.play(Grammar.draw(2, _ -> true), _ -> {});
    Trial again = WorldDoor.play(Script.parse(first.toString()), null);

    assertThat(again.history()).isNotEmpty().isEqualTo(first.history());
  }
}
