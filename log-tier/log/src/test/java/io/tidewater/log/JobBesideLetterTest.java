package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard goes on from an earlier stage of a job, and a later stage turns up as a dead letter. */
class JobBesideLetterTest {
  private final ShardUser lost = new ShardUser();
  private final ShardUser survivor = new ShardUser();

  JobBesideLetterTest() {
    survivor.enqueue("doc", "first");
  }

  private static List<JobView> backUp(ShardUser user) {
    return user.sweep(Operation.EXPORT, ALL);
  }

  /** What the lost disk has of the job once it has been redriven. */
  private JobView laterStage(boolean diesAgain) {
    lost.run("doc", Action.FAIL_PERMANENTLY);
    lost.sweep(Operation.REDRIVE, ALL);
    if (diesAgain) {
      lost.run("doc", Action.FAIL_PERMANENTLY);
    }
    return JobViews.inDoubt(backUp(lost).getFirst(), lost.cluster.host(1).wallMillis());
  }

  private List<JobView> jobAndLetterOfItsEdit(boolean diesAgain) {
    lost.restore(backUp(survivor));
    lost.edit("doc", "edited", 0);
    JobView letter = laterStage(diesAgain);
    survivor.salvage(letter, letter);
    assertThat(survivor.contents()).containsExactly("first WAITING", "edited DEAD");
    return backUp(survivor);
  }

  @ParameterizedTest(name = "edited before the loss: {0}, leased: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aLetterOfTheVerySameJobChangesNothing(boolean isEdited, boolean isLeased) {
    if (isEdited) {
      survivor.edit("doc", "edited", 0);
    }
    lost.restore(backUp(survivor));
    if (isLeased) {
      survivor.record(survivor.lease("doc"), ShardUser.HOUR);
    }
    List<String> before = survivor.contents();
    assertThat(before).singleElement().asString().startsWith(isEdited ? "edited" : "first");

    survivor.salvage(laterStage(true));

    assertThat(survivor.contents()).isEqualTo(before);
  }

  @Test
  void keepDeadTakesNoJobWithALetterThatTurnsUp() {
    survivor.cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeepDead(1L)));
    lost.restore(backUp(survivor));

    survivor.salvage(laterStage(true));
    survivor.cluster.world.runFor(2_000);

    assertThat(survivor.contents()).containsExactly("first WAITING");
  }

  @ParameterizedTest(name = "dead on the lost disk: {0}, the letter comes first: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRestoreBringsBothBackOnce(boolean diesAgain, boolean letterFirst) {
    List<JobView> backup = jobAndLetterOfItsEdit(diesAgain);
    var restored = new ShardUser();
    restored.cluster.setClusterId(2);

    for (int run = 0; run < 2; run++) {
      restored.restore(letterFirst ? backup.reversed() : backup);
      assertThat(restored.contents()).containsExactlyInAnyOrder("first WAITING", "edited DEAD");
    }
  }

  @Test
  void aMergeGivesARunningJobNoPayloadOfASalvagedLetter() {
    List<JobView> backup = jobAndLetterOfItsEdit(false);
    var target = new ShardUser();
    target.restore(backup.getFirst());
    target.record(target.lease("doc"), ShardUser.HOUR);

    target.merge(backup);

    assertThat(target.contents()).containsExactly("first LEASED", "edited DEAD");
  }

  @Test
  void aRestoreKeepsASalvagedLetterBesideALaterEdit() {
    jobAndLetterOfItsEdit(false);
    survivor.cluster.world.runFor(10_000);
    survivor.edit("doc", "the last edit", 0);
    var restored = new ShardUser();

    restored.restore(backUp(survivor));

    assertThat(restored.contents())
        .containsExactlyInAnyOrder("the last edit WAITING", "edited DEAD");
  }

  @Test
  void aRestoreKeepsAJobBesideASalvagedLetterThatWasRedrivenAndDied() {
    jobAndLetterOfItsEdit(false);
    survivor.run("doc", Action.FAIL_PERMANENTLY);
    long firstHasDied = survivor.cluster.host(1).wallMillis();
    survivor.cluster.world.runFor(1_000);
    survivor.sweep(Operation.REDRIVE, ALL.onlySalvaged());
    survivor.run("doc", Action.FAIL_PERMANENTLY);
    survivor.sweep(Operation.REDRIVE, ShardUser.between(0, firstHasDied));
    List<String> before = survivor.contents();
    var restored = new ShardUser();

    restored.restore(backUp(survivor));

    assertThat(restored.contents()).containsExactlyInAnyOrderElementsOf(before);
  }
}
