package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merging a backup of jobs that have moved on since takes none of them back. */
class OlderBackupTest {
  private final ShardUser source = new ShardUser();
  private final ShardUser target = new ShardUser();

  OlderBackupTest() {
    source.cluster.setClusterId(2);
  }

  private List<JobView> backUp() {
    return Stream.of(Operation.EXPORT, Operation.EXPORT_FINISHED)
        .flatMap(operation -> source.sweep(operation, ALL).stream())
        .toList();
  }

  @Test
  void theLeaseOfAReplacedPayloadHoldsUpNoJobThatIsPastIt() {
    source.edit("doc", "first", 0);
    LeaseToken lease = source.lease("doc");
    source.record(lease, HOUR);
    source.edit("doc", "second", 0);
    List<JobView> older = backUp();
    source.report(lease, Action.COMPLETE, 0);

    target.restore(backUp());
    target.cluster.world.runFor(10_000);
    target.restore(older);

    assertThat(target.show("doc").state()).isEqualTo(JobView.State.WAITING);
  }

  @ParameterizedTest(name = "in the same cluster: {0}, the next is cancelled: {1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRecordShowsItsJobsCompletionThoughALaterJobHasOneToo(boolean isSame, boolean cancels) {
    Stream.of(source, target)
        .forEach(user -> user.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR)));
    source.enqueue("doc", "first");
    List<JobView> older = backUp();
    source.cluster.world.runFor(10);
    source.run("doc", Action.COMPLETE);
    source.enqueue("doc", "next");
    if (cancels) {
      source.cluster.cancel("doc");
    } else {
      source.run("doc", Action.COMPLETE);
    }
    target.restore(backUp());

    ShardUser merged = isSame ? source : target;
    merged.restore(older);

    assertThat(merged.contents()).isEmpty();
  }

  @Test
  void soItDoesForEachDeadLetterThatHasCompletedSince() {
    source.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    List<LeaseToken> leases = Stream.of("one", "two", "three").map(this::bury).toList();
    List<JobView> older = backUp();
    source.report(leases.getFirst(), Action.COMPLETE, 0);
    source.report(leases.getLast(), Action.COMPLETE, 0);
    source.enqueue("doc", "next");
    source.run("doc", Action.COMPLETE);
    var before = source.contents();

    source.restore(older);

    assertThat(source.contents()).isEqualTo(before).hasSize(1);
  }

  private LeaseToken bury(String payload) {
    source.enqueue("doc", payload);
    LeaseToken lease = source.lease("doc");
    source.report(lease, Action.FAIL_PERMANENTLY, 0);
    source.cluster.world.runFor(10);
    return lease;
  }
}
