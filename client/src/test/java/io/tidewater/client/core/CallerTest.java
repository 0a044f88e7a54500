package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

/** Once its caller has gone, a change that has begun gets no further try. */
@NullUnmarked
final class CallerTest {
  private static final Outcome EXTENSION =
      Outcome.of(FakeCluster.delivery(1, 1).lease(), Outcome.Action.EXTEND);
  private static final Outcome REPEAT = EXTENSION.replacing(Revision.ANY_IF_REPEATED);
  private static final Selection ALL = new Selection("", "", 0, Long.MAX_VALUE, List.of());

  private final FakeCluster cluster = new FakeCluster();
  private boolean waits = true;
  private final Caller caller = () -> waits;

  @Test
  void aPurgeIsNotResent() {
    var done = cluster.core.sweep(new Sweep(Operation.PURGE, ALL, false, caller), 10, null);
    cluster.expect(ShardRequest.Sweep.class, 10).link().breakOff();
    endsWithNoMore(ShardRequest.Sweep.class, done);
  }

  @Test
  void norDoesItGoOnToTheNextShard() {
    cluster.publish(2, Map.of());
    var done = cluster.core.sweep(new Sweep(Operation.PURGE, ALL, false, caller), 10, null);
    answer(cluster.expect(ShardRequest.Sweep.class, 10), List.of());
    endsWithNoMore(ShardRequest.Sweep.class, done);
  }

  @Test
  void aCancelSparesTheJobThatItsLookUpFindsLater() {
    var done = cluster.core.cancel(null, "a", null, caller);
    JobKey key = new JobKey(JobKey.hashOf("a"), 1);
    JobView job =
        new JobView(key, FakeCluster.delivery(1, 1).job(), JobView.State.WAITING, 0, 0, "");
    answer(cluster.expect(ShardRequest.Lookup.class, 10), List.of(job));
    endsWithNoMore(ShardRequest.Cancel.class, done);
  }

  @Test
  void anEditThatAnotherHasOvertakenIsNotRenewed() {
    var done = cluster.core.control(id -> new ControlRequest.PutLimit(id, "mail", null), caller);
    var first = cluster.expect(ControlRequest.PutLimit.class, 10);
    first.answer(new Refusal.Rejected(first.message().requestId(), ControlRequest.Edit.STALE, ""));
    endsWithNoMore(ControlRequest.PutLimit.class, done);
  }

  @Test
  void anExtensionGoesOnOnlyAsARepeatOfTheLast() {
    var done = cluster.core.report(EXTENSION, caller);
    var first = cluster.expect(WorkerRequest.Report.class, 10);
    assertThat(first.message().outcomes()).containsExactly(EXTENSION.replacing(0));
    first.link().breakOff();
    waits = false;
    var second = cluster.expect(ShardRequest.Settle.class, 2_000);
    assertThat(second.message().outcomes()).containsExactly(REPEAT);
    showLaterRevision(second);
    endsWithNoMore(ShardRequest.Settle.class, done);
  }

  @Test
  void norDoesItTakeUpTheRevisionThatItsDispatcherShows() {
    var done = cluster.core.report(EXTENSION, caller);
    var first = cluster.expect(WorkerRequest.Report.class, 10);
    waits = false;
    showLaterRevision(first);
    refuseRepeat();
    endsWithNoMore(WorkerRequest.Report.class, done);
    assertThat(cluster.take(ShardRequest.Settle.class)).isEmpty();
  }

  @Test
  void norOnceItsBatchHasBeenAnswered() {
    var batch = new OutcomeBatch(cluster.core, List.of(EXTENSION), caller);
    var first = cluster.expect(WorkerRequest.Report.class, 10);
    batch.giveUp();
    assertThat(batch.statuses()).isCompletedWithValue(List.of(Outcome.Status.UNKNOWN));
    showLaterRevision(first);
    refuseRepeat();
    cluster.run(2_000);

    assertThat(cluster.take(WorkerRequest.Report.class)).isEmpty();
    assertThat(cluster.take(ShardRequest.Settle.class)).isEmpty();
  }

  private void refuseRepeat() {
    var repeat = cluster.expect(WorkerRequest.Report.class, 10);
    assertThat(repeat.message().outcomes()).containsExactly(REPEAT);
    showLaterRevision(repeat);
  }

  private static void showLaterRevision(FakeCluster.Arrival<? extends Request> extension) {
    extension.answer(
        new WorkerReply.Settled(
            extension.message().requestId(),
            List.of(Outcome.Status.UNKNOWN),
            Map.of(EXTENSION.lease().leaseId(), 1L)));
  }

  @Test
  void aNewPayloadIsNotResent() {
    var done = enqueue(true);
    cluster.expect(ShardRequest.Enqueue.class, 10).link().breakOff();
    endsWithNoMore(ShardRequest.Enqueue.class, done);
  }

  @Test
  void whatCanUndoNothingIsSentAllTheSame() {
    waits = false;
    assertThat(enqueue(false)).isNotDone();
    cluster.expect(ShardRequest.Enqueue.class, 10);
    var completed =
        cluster.core.report(
            Outcome.of(FakeCluster.delivery(1, 1).lease(), Outcome.Action.COMPLETE), caller);
    cluster.expect(WorkerRequest.Report.class, 10);
    assertThat(completed).isNotDone();
    assertThat(cluster.core.sweep(new Sweep(Operation.PURGE, ALL, true, caller), 10, null))
        .isNotDone();
    cluster.expect(ShardRequest.Sweep.class, 10);
  }

  private void endsWithNoMore(Class<? extends Request> type, CompletableFuture<?> done) {
    waits = false;
    cluster.run(2_000);
    assertThat(cluster.take(type)).isEmpty();
    assertThat(done).isCompletedExceptionally();
  }

  private CompletableFuture<String> enqueue(boolean runsAgain) {
    CompletableFuture<String> done = new CompletableFuture<>();
    NewJob job = new NewJob("a", "q", "t", 0, 0, Map.of(), new byte[0], 0, 0, runsAgain, null);
    cluster.core.enqueueAll(
        List.of(job),
        null,
        caller,
        place ->
            new ClientCore.EnqueueListener() {
              @Override
              public void saved(String id, EnqueueResult result) {
                done.complete(id);
              }

              @Override
              public void failed(String id, Failure failure) {
                done.completeExceptionally(failure);
              }
            });
    return done;
  }

  private static void answer(Arrival<? extends Request> arrival, List<JobView> jobs) {
    arrival.answer(
        new ShardReply.Page(arrival.message().requestId(), jobs.size(), jobs, new byte[0]));
  }
}
