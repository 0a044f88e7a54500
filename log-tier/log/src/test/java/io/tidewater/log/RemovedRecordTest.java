package io.tidewater.log;

import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a removal leaves behind comes from its job's newest record, for which it waits. */
class RemovedRecordTest {
  private static final Selection RARE = new Selection("q", "rare", 0, Long.MAX_VALUE, List.of());

  private final LogCluster cluster = new LogCluster(1, 4_000_000);
  private final ShardUser user = new ShardUser(cluster);

  @BeforeEach
  void enqueueAndEdit() {
    cluster.setRarePolicy(Policy.EMPTY.withRemember(HOUR).withKeepFinished(HOUR));
    user.enqueue("doc", "first");
    user.edit("doc", "x".repeat(2_000), 60_000);
  }

  @Test
  void aPurgedJobsRecordHasItsNewestPayloadsTimes() {
    long dueAtMillis = user.show("doc").job().dueAtMillis();

    user.sweep(Operation.PURGE, RARE);

    assertThat(lookUp()).map(view -> view.job().dueAtMillis()).containsExactly(dueAtMillis);
  }

  @ParameterizedTest(name = "by a purge: {0}")
  @ValueSource(booleans = {true, false})
  void aJobThatIsDamagedAtTheLeaderLeavesItsRecord(boolean purges) {
    damageForAWhile();

    if (purges) {
      user.sweep(Operation.PURGE, RARE);
    } else {
      cluster.cancel("doc");
    }

    assertThat(lookUp()).map(JobView::state).containsExactly(JobView.State.CANCELLED);
  }

  @Test
  void aLetterThatIsDamagedAtTheLeaderLeavesItsIdHeld() {
    user.run("doc", Action.FAIL_PERMANENTLY);
    damageForAWhile();

    user.sweep(Operation.DELETE_DEAD, RARE);

    assertThat(user.enqueue("doc", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  private void damageForAWhile() {
    for (int i = 0; cluster.spilledBytesOn(1) == 0; i++) {
      cluster.enqueueIn("other", "push" + i);
      cluster.cancelIn("other", "push" + i);
    }
    cluster.world.runFor(3_000);
    long mendedFrom = cluster.world.nowMillis() + 1_000;
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(message instanceof LogMessage.Fetch) || cluster.world.nowMillis() >= mendedFrom);
    Drive drive = cluster.host(1).drive();
    drive
        .fileSizes()
        .subMap("spill/", "spill0")
        .forEach((name, bytes) -> {
          if (bytes > 2_000) {
            drive.flipBit(name, 40);
            drive.flipBit(name, 1_000);
          }
        });
  }

  private List<JobView> lookUp() {
    var request = new ShardRequest.Lookup(1, 1, List.of("q"), "doc", true, true, null);
    return ((ShardReply.Page) cluster.ask("doc", _ -> request)).jobs();
  }
}
