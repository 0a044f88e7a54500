package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client goes on from where it believes that a shard ends, and so could pass over a child. */
class SweepBesideSplitTest {
  @ParameterizedTest
  @EnumSource(Operation.class)
  void aShardThatHasGivenHashesAwayTurnsBackASweepOfItsOldRange(Operation operation) {
    var cluster = new LogCluster(1, 8 << 20);
    cluster.enqueueAtOnce("job", 50);
    cluster.startSplit();
    cluster.world.await(
        "the split is done, though no map says so",
        () -> !cluster.host(1).program().log.finishedSplits().isEmpty(),
        5_000);

    List<Message> replies = new ArrayList<>();
    cluster
        .host(1)
        .connect(replies::add)
        .send(ShardUser.step(operation, ShardUser.ALL, new byte[0]));
    cluster.world.runFor(1_000);

    assertThat(replies).singleElement().isInstanceOf(Refusal.Redirect.class);
  }
}
