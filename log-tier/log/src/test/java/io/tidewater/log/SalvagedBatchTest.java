package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage brings back the completions that a shard had yet to tell their batches. */
class SalvagedBatchTest {
  private final LogCluster cluster = Disasters.cluster(1, 1);
  private final ShardUser user = new ShardUser(cluster);

  @ParameterizedTest(name = "in a checkpoint: {0}")
  @ValueSource(booleans = {false, true})
  void aFinalJobAwaitsNoPartThatHadCompleted(boolean isInCheckpoint) {
    boolean[] isCut = {true};
    cluster.world.network().tap((_, _, each) -> !(isCut[0] && each instanceof BatchMessage));
    NewJob last = ShardUser.job("f", "final", 0).waiting(Awaits.of(3), null);
    var reply =
        (ShardReply.Enqueued)
            cluster.ask(
                "f",
                shard -> new ShardRequest.Enqueue(1, shard, 77, 0, new long[] {1}, List.of(last)));
    String batch = requireNonNull(reply.results().getFirst().batch());
    for (int part = 0; part < 3; part++) {
      user.enqueue(PartId.of(batch, part), "part");
      cluster.complete(PartId.of(batch, part));
    }
    if (isInCheckpoint) {
      cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    }
    assertThat(user.show("f").state()).isEqualTo(JobView.State.AWAITING);

    Disasters.loseIndexAndSalvage(cluster);
    isCut[0] = false;
    user.redriveSalvaged();
    cluster.world.runFor(2_000);

    assertThat(user.show("f").state()).isEqualTo(JobView.State.WAITING);
  }
}
