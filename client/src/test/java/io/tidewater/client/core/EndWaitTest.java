package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class EndWaitTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void aReadThatOutlastsTheWaitIsMadeAgain() {
    var result = cluster.core.lookUp("q", "a", null, 200, Caller.PATIENT);

    answerAfter(300, JobView.State.WAITING);
    assertThat(result).isNotDone();
    answerAfter(0, JobView.State.LEASED);

    assertThat(result)
        .isCompletedWithValueMatching(job -> job.orElseThrow().state() == JobView.State.LEASED);
  }

  private void answerAfter(long millis, JobView.State state) {
    var read = cluster.expect(ShardRequest.Lookup.class, 10);
    var key = new JobKey(JobKey.hashOf("a"), 1);
    var job = new JobView(key, FakeCluster.delivery(1, 1).job(), state, 0, 0, "");
    cluster.run(millis);
    read.answer(new ShardReply.Page(read.message().requestId(), 1, List.of(job), new byte[0]));
    cluster.run(5);
  }
}
