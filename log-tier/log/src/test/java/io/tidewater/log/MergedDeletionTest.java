package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Records;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A dead letter of a queue that was deleted elsewhere holds its ID only if its job did so here. */
class MergedDeletionTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser(Disasters.cluster(1, 1));

  MergedDeletionTest() {
    source.cluster.setClusterId(2);
    source.cluster.rememberRareIdsFor(HOUR);
    target.cluster.rememberRareIdsFor(HOUR);
    source.enqueue("doc", "first");
  }

  private List<JobView> backUp() {
    return source.sweep(Operation.EXPORT, ALL);
  }

  private void die() {
    source.run("doc", Action.FAIL_PERMANENTLY);
    source.cluster.world.runFor(10);
  }

  private void dieAgain() {
    source.sweep(Operation.REDRIVE, ALL);
    die();
  }

  private void mergeWithDeletion() {
    for (JobView letter : backUp()) {
      target.restore(Records.with(JobView.class, letter, "sequel", JobView.Sequel.QUEUE_DELETED));
    }
    assertThat(target.cluster.lookUp("doc"))
        .map(JobView::state)
        .containsExactly(JobView.State.DEAD);
  }

  @Test
  void aJobThatWaitedHereKeepsItsId() {
    target.restore(backUp());
    die();

    mergeWithDeletion();

    assertThat(target.enqueue("doc", "again")).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void soDoesOneThatWasRedrivenThere() {
    die();
    target.restore(backUp());
    dieAgain();

    mergeWithDeletion();

    assertThat(target.enqueue("doc", "again")).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void andOneWhoseDamagedRecordTheLetterMends() throws IOException {
    target.restore(backUp());
    target.cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    Disasters.garbleIn("spill", target.cluster.host(1), "first");
    assertThat(target.show("doc").lastError()).startsWith("damaged");
    die();

    mergeWithDeletion();

    assertThat(target.enqueue("doc", "again")).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void aLetterThatHeldNoIdHereGainsNone() {
    die();
    mergeWithDeletion();
    dieAgain();

    mergeWithDeletion();

    assertThat(target.enqueue("doc", "again")).isEqualTo(Status.SAVED);
  }
}
