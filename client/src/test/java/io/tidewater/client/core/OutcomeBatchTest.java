package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OutcomeBatchTest {
  @Test
  void aForbiddenSqsDeletionAtAnotherDispatcherDoesNotPassForDone() {
    FakeCluster cluster = new FakeCluster();
    List<Outcome> outcomes =
        List.of(completion(1, 1), completion(2, LeaseToken.VISIBILITY_BIT | 2), completion(2, 3));
    var statuses = new OutcomeBatch(cluster.core, outcomes, Caller.PATIENT).statuses();
    cluster.run(20);
    for (var report : cluster.take(WorkerRequest.Report.class)) {
      long id = report.message().requestId();
      report.answer(
          report.node() == 1
              ? new WorkerReply.Settled(id, List.of(Outcome.Status.OK), null)
              : new Refusal.Rejected(id, "forbidden", "no work right"));
    }
    cluster.run(20);

    assertThat(statuses)
        .isCompletedWithValue(
            List.of(Outcome.Status.OK, Outcome.Status.UNKNOWN, Outcome.Status.STALE));
  }

  private static Outcome completion(int dispatcher, long leaseId) {
    return Outcome.of(
        new LeaseToken(new JobKey(1, leaseId & 0xff), 1, dispatcher, leaseId),
        Outcome.Action.COMPLETE);
  }
}
