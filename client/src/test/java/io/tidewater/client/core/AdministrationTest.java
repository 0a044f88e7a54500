package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.Defined;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

@NullUnmarked
final class AdministrationTest {
  private static final Sweep DELETE_ALL =
      new Sweep(Operation.DELETE_DEAD, new Selection("", "", 0, Long.MAX_VALUE, List.of()), false);

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void aRestoreThatWasPutOffAndThenMeetsTheQuotaIsRefused() {
    Delivery job = FakeCluster.delivery(1, 1);
    var view = new JobView(job.lease().key(), job.job(), JobView.State.WAITING, 0, 0, "");
    CompletableFuture<Boolean> saved = cluster.core.startImport(9, null).save(List.of(view));
    Arrival<ShardRequest.Restore> first = cluster.expect(ShardRequest.Restore.class, 10);
    first.answer(new Refusal.Redirect(first.message().requestId(), 0, 0));
    Arrival<ShardRequest.Restore> second = cluster.expect(ShardRequest.Restore.class, 200);
    second.answer(new Refusal.Rejected(second.message().requestId(), Failure.QUOTA_EXHAUSTED, ""));
    cluster.run(5);

    Failure failure = saved.handle((done, thrown) -> Failure.of(thrown)).getNow(null);
    assertThat(failure.code()).isEqualTo(Failure.QUOTA_EXHAUSTED);
    assertThat(failure.mayBeDone()).isFalse();
  }

  @Test
  void thePresentMapIsNotTakenFromNodesThatAreBehind() {
    cluster.run(100);
    List.of(1, 2, 3).forEach(node -> cluster.staleMaps.put(node, cluster.topology().map()));
    cluster.publish(2, Map.of());
    Topology latest = cluster.topology();

    var present = cluster.core.presentTopology();
    var read = cluster.expect(ControlRequest.GetDefinitions.class, 10);
    var none = new Defined(Definitions.NONE, Map.of());
    read.answer(
        new ControlReply.DefinitionsFound(
            read.message().requestId(), none, latest.map().version()));
    cluster.run(1_000);
    assertThat(present).isNotDone();

    cluster.staleMaps.remove(3);
    cluster.run(5_000);
    assertThat(present.getNow(null).map()).isEqualTo(latest.map());
  }

  @Test
  void aQuestionIsAnsweredByANodeThatWasSilentWhileItWorkedOnIt() {
    var verdict = cluster.core.control(id -> new ControlRequest.OkToStop(id, List.of(1)));
    var first = cluster.expect(ControlRequest.OkToStop.class, 100);
    cluster.paused.add(first.node());
    cluster.expect(ControlRequest.OkToStop.class, 3_000);

    cluster.paused.clear();
    first.answer(new ControlReply.StopVerdict(first.message().requestId(), List.of()));
    cluster.run(10);

    assertThat(verdict).isCompleted();
  }

  @Test
  void nodesThatKeepFallingSilentAreAskedItOnceOnEachConnection() {
    var verdict = cluster.core.control(id -> new ControlRequest.OkToStop(id, List.of(1)));
    List<FakeCluster.FakeLink> asked = new ArrayList<>();
    while (!verdict.isDone()) {
      cluster.run(1);
      for (var question : cluster.take(ControlRequest.OkToStop.class)) {
        asked.add(question.link());
        cluster.paused.clear();
        cluster.paused.add(question.node());
      }
    }

    assertThat(asked).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @Test
  void clientsThatHaveTheSameMapShareOneCopy() {
    FakeCluster other = new FakeCluster();
    var own = cluster.core.refreshTopology();
    var others = other.core.refreshTopology();
    cluster.run(100);
    other.run(100);
    assertThat(own.getNow(null)).isNotNull().isSameAs(others.getNow(null));
  }

  @Test
  void aSweepResumesFromItsCursorAndFindsAShardSplitOffMeanwhile() {
    CompletableFuture<JobPage> one = cluster.core.sweep(DELETE_ALL, 10, null);
    page(cluster.expect(ShardRequest.Sweep.class, 10), 10, List.of(), new byte[] {42});
    cluster.publish(2, Map.of());
    CompletableFuture<JobPage> two = cluster.core.sweep(DELETE_ALL, 10, one.join().cursor());
    Arrival<ShardRequest.Sweep> stale = cluster.expect(ShardRequest.Sweep.class, 10);
    assertThat(stale.message().lastHash()).isEqualTo(Long.MAX_VALUE);
    stale.answer(new Refusal.Redirect(stale.message().requestId(), stale.node(), Long.MAX_VALUE));
    Arrival<ShardRequest.Sweep> parent = cluster.expect(ShardRequest.Sweep.class, 200);
    assertThat(parent.message().lastHash()).isLessThan(Long.MAX_VALUE);
    assertThat(parent.message().cursor()).containsExactly(42);
    page(parent, 3, List.of(), new byte[0]);
    Arrival<ShardRequest.Sweep> child = cluster.expect(ShardRequest.Sweep.class, 10);
    assertThat(List.of(child.message().shard(), child.message().limit())).containsExactly(2, 7);
    assertThat(child.message().cursor()).containsExactly(42);
    page(child, 4, List.of(), new byte[0]);
    assertThat(two).isCompletedWithValue(new JobPage(7, List.of(), null));
  }

  @Test
  void aSweepByKeyAsksOnlyTheShardsThatHaveOne() {
    cluster.publish(3, Map.of());
    List<JobKey> keys = List.of(new JobKey(Long.MAX_VALUE, 1), new JobKey(5, 1));
    Selection selection = new Selection("", "", 0, Long.MAX_VALUE, keys);
    CompletableFuture<JobPage> done =
        cluster.core.sweep(new Sweep(Operation.REDRIVE, selection, false), 10, null);
    for (JobKey key : List.of(keys.get(1), keys.get(0))) {
      Arrival<ShardRequest.Sweep> step = cluster.expect(ShardRequest.Sweep.class, 10);
      assertThat(step.message().selection().keys()).containsExactly(key);
      page(step, 1, List.of(), new byte[0]);
    }
    assertThat(done).isCompletedWithValue(new JobPage(2, List.of(), null));
  }

  @Test
  void aCursorFromNowhereIsRefused() {
    assertThatThrownBy(() -> cluster.core.sweep(DELETE_ALL, 10, "!").join())
        .hasMessageContaining("cursor");
  }

  @Test
  void oneTimeoutCoversAllTheStepsOfACancel() {
    CompletableFuture<Optional<JobView>> cancel = cluster.core.cancel(null, "a");
    var lookUp = cluster.expect(ShardRequest.Lookup.class, 10);
    cluster.run(1_000);
    found(lookUp, 1);
    cluster.run(9_100);
    assertThat(cancel).isCompletedExceptionally();
  }

  @Test
  void aLostCancelIsRepeatedOnlyForTheSameJob() {
    CompletableFuture<Optional<JobView>> cancel = cluster.core.cancel(null, "a");
    found(cluster.expect(ShardRequest.Lookup.class, 10), 1);
    cluster.expect(ShardRequest.Cancel.class, 10).link().breakOff();
    found(cluster.expect(ShardRequest.Lookup.class, 100), 1);
    cluster.expect(ShardRequest.Cancel.class, 10).link().breakOff();
    found(cluster.expect(ShardRequest.Lookup.class, 200), 2);
    assertThat(cluster.take(ShardRequest.Cancel.class)).isEmpty();
    assertThatThrownBy(() -> cancel.getNow(null)).matches(thrown -> Failure.of(thrown).mayBeDone());
  }

  @Test
  void aCancelThatAnotherNodeTurnsBackMayHaveWorkedAndSparesALaterJob() {
    cluster.publish(3, Map.of());
    cluster.core.limitLeaders(1);
    CompletableFuture<Optional<JobView>> cancel = cluster.core.cancel(null, "a");
    found(cluster.expect(ShardRequest.Lookup.class, 10), 1);
    Arrival<ShardRequest.Cancel> first = cluster.expect(ShardRequest.Cancel.class, 10);
    first.answer(new Refusal.Redirect(first.message().requestId(), first.node(), 0));
    found(cluster.expect(ShardRequest.Lookup.class, 100), 2);
    assertThat(cluster.take(ShardRequest.Cancel.class)).isEmpty();
    assertThatThrownBy(() -> cancel.getNow(null)).matches(thrown -> Failure.of(thrown).mayBeDone());
  }

  @Test
  void aControlRequestLeavesASilentNode() {
    CompletableFuture<ControlReply> verdict =
        cluster.core.control(id -> new ControlRequest.OkToStop(id, List.of(1)));
    int silent = cluster.expect(ControlRequest.OkToStop.class, 10).node();
    cluster.paused.add(silent);
    Arrival<ControlRequest.OkToStop> again = cluster.expect(ControlRequest.OkToStop.class, 320);
    again.answer(new ControlReply.StopVerdict(again.message().requestId(), List.of()));
    cluster.run(1);
    assertThat(verdict).isCompleted();
  }

  @Test
  void foundingIsNeverRepeated() {
    CompletableFuture<ControlReply> init =
        cluster.core.control(id -> new ControlRequest.Init(id, 3, 3));
    cluster.expect(ControlRequest.Init.class, 10).link().breakOff();
    cluster.run(1_000);
    assertThat(cluster.take(ControlRequest.Init.class)).isEmpty();
    assertThatThrownBy(() -> init.getNow(null)).matches(thrown -> Failure.of(thrown).mayBeDone());
  }

  @Test
  void connectingFailsAsSoonAsEverySeedHasAndNamesThem() {
    cluster.dead.addAll(List.of(1, 2, 3));
    CompletableFuture<Topology> connected = cluster.core.connected();
    cluster.run(400);
    assertThatThrownBy(() -> connected.getNow(null))
        .hasMessageContaining("n:3: connection refused");
  }

  @Test
  void aFirstMapForAnyOtherCallWaitsForAClusterThatIsDown() {
    cluster.dead.addAll(List.of(1, 2, 3));
    CompletableFuture<Topology> map = cluster.core.topology();
    cluster.run(2_000);
    assertThat(map).isNotDone();
    cluster.dead.clear();
    cluster.run(2_000);
    assertThat(map).isCompleted();
  }

  private void found(Arrival<ShardRequest.Lookup> lookup, long sequence) {
    Job job = FakeCluster.delivery(1, sequence).job();
    page(
        lookup,
        1,
        List.of(
            new JobView(
                new JobKey(JobKey.hashOf("a"), sequence), job, JobView.State.WAITING, 0, 0, "")),
        new byte[0]);
  }

  private void page(
      Arrival<? extends Request> arrival, int count, List<JobView> jobs, byte[] cursor) {
    arrival.answer(new ShardReply.Page(arrival.message().requestId(), count, jobs, cursor));
    cluster.run(5);
  }
}
