package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplacedDuringPullTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final String ID = RelayRig.idOf(TYPE);
  private static final int REPLACED_AT_MILLIS = 20;
  private static final int END_MILLIS = 60;

  /** The pull comes at each moment from well before the delayed payload to well after it. */
  @Test
  void aJobThatIsSentIsNeverShownAsDelayed() {
    assertThat(IntStream.range(0, END_MILLIS).mapToObj(ReplacedDuringPullTest::isSentIfPulledAt))
        .contains(true, false);
  }

  private static boolean isSentIfPulledAt(int pulledAtMillis) {
    var rig = new RelayRig();
    rig.enqueue(TYPE, 0);
    rig.world.runFor(300);
    rig.node.drive().setReadDelayMillis(2);
    rig.node.drive().setLatencyMicros(8_000);
    int shard = rig.shardOf(ID);
    NewJob delayed =
        new NewJob(ID, TYPE.queue(), TYPE.type(), 60_000, 0, Map.of(), new byte[1])
            .withOptions(0, true);
    List<JobView> shown = new ArrayList<>();
    var link =
        rig.node.connect(reply -> {
          if (reply instanceof ShardReply.Page page) {
            shown.addAll(page.jobs());
          }
        });
    for (int now = 0; now < END_MILLIS; now++) {
      if (now == pulledAtMillis) {
        rig.first.execute(dispatcher -> dispatcher.pull(List.of(TYPE)));
      }
      if (now == REPLACED_AT_MILLIS) {
        link.send(new ShardRequest.Enqueue(1, shard, 8, 1, new long[] {1}, List.of(delayed)));
      }
      link.send(new ShardRequest.Lookup(2L + now, shard, List.of(TYPE.queue()), ID, false));
      rig.world.runFor(1);
    }
    rig.world.await("every look-up is answered", () -> shown.size() == END_MILLIS, 5_000);
    rig.world.runFor(300);

    boolean isSent = rig.first.program().jobIds.contains(ID);
    if (isSent) {
      assertThat(shown)
          .as("pulled at %d ms", pulledAtMillis)
          .extracting(JobView::state)
          .doesNotContain(JobView.State.DELAYED);
    }
    return isSent;
  }
}
