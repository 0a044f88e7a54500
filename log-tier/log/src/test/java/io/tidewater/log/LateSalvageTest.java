package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job ends in a history that is lost, and again in the shard, before the lost disk turns up. */
class LateSalvageTest {
  private static final long REMEMBER_MILLIS = 60_000;

  private final ShardUser lost = new ShardUser();
  private final ShardUser survivor = new ShardUser();

  LateSalvageTest() {
    lost.cluster.rememberRareIdsFor(REMEMBER_MILLIS);
    survivor.cluster.rememberRareIdsFor(REMEMBER_MILLIS);
    survivor.enqueue("doc", "first");
    lost.restore(backUp(survivor));
    lost.cluster.world.runFor(1_000);
  }

  private static List<JobView> backUp(ShardUser user) {
    return user.sweep(Operation.EXPORT, ALL);
  }

  private void diesTwiceOnTheLostDisk() {
    lost.run("doc", Action.FAIL_PERMANENTLY);
    lost.sweep(Operation.REDRIVE, ALL);
    lost.run("doc", Action.FAIL_PERMANENTLY);
  }

  private void endInTheShard(Action action) {
    survivor.cluster.world.runFor(40_000);
    survivor.run("doc", action);
  }

  private void diskTurnsUp() {
    survivor.salvage(backUp(lost).toArray(JobView[]::new));
  }

  private List<String> afterARestore() {
    var restored = new ShardUser();
    restored.restore(backUp(survivor));
    return restored.contents();
  }

  @ParameterizedTest(name = "edited on the lost disk: {0}")
  @ValueSource(booleans = {false, true})
  void anOldLetterReplacesNoNewOne(boolean isEdited) {
    if (isEdited) {
      lost.edit("doc", "edited", 0);
    }
    diesTwiceOnTheLostDisk();
    endInTheShard(Action.FAIL_PERMANENTLY);
    long diedAt = survivor.show("doc").atMillis();

    diskTurnsUp();

    assertThat(backUp(survivor).getFirst().atMillis()).isEqualTo(diedAt);
    assertThat(survivor.contents())
        .isEqualTo(isEdited ? List.of("first DEAD", "edited DEAD") : List.of("first DEAD"))
        .isEqualTo(afterARestore());
  }

  @ParameterizedTest(name = "the lost edit died: {0}")
  @ValueSource(booleans = {false, true})
  void aLostEditShortensNoHold(boolean dies) {
    lost.edit("doc", "edited", 0);
    lost.run("doc", dies ? Action.FAIL_PERMANENTLY : Action.COMPLETE);
    endInTheShard(Action.COMPLETE);

    diskTurnsUp();
    survivor.cluster.world.runFor(REMEMBER_MILLIS - 10_000);

    assertThat(survivor.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void butALongerHoldIsTaken() {
    survivor.run("doc", Action.COMPLETE);
    lost.cluster.world.runFor(40_000);
    lost.edit("doc", "edited", 0);
    lost.run("doc", Action.COMPLETE);
    survivor.cluster.world.runFor(45_000);

    diskTurnsUp();
    survivor.cluster.world.runFor(30_000);

    assertThat(survivor.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aLostCompletionTakesNoLetterOutOfALaterRestore() {
    lost.run("doc", Action.COMPLETE);
    endInTheShard(Action.FAIL_PERMANENTLY);

    diskTurnsUp();

    assertThat(afterARestore()).containsExactly("first DEAD");
    assertThat(survivor.enqueue("doc", "repeat")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aRestoreKeepsALostLetterOfAJobThatHasCompletedSince() {
    survivor.cluster.setPolicies(
        Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeepFinished(ShardUser.HOUR)));
    lost.run("doc", Action.FAIL_PERMANENTLY);
    endInTheShard(Action.COMPLETE);
    diskTurnsUp();
    var restored = new ShardUser();

    restored.restore(survivor.sweep(Operation.EXPORT_FINISHED, ALL));
    restored.restore(backUp(survivor));

    assertThat(restored.contents()).containsAll(survivor.contents());
  }
}
