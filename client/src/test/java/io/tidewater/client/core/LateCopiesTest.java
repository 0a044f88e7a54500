package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;

/** An operator's requests carry what a node needs to make a late copy harmless. */
@NullUnmarked
final class LateCopiesTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void aSweepsResendSaysWhichTryItReplaces() {
    Selection all = new Selection("", "", 0, Long.MAX_VALUE, List.of());
    CompletableFuture<JobPage> done =
        cluster.core.sweep(new Sweep(Operation.PURGE, all, false), 10, null);
    Arrival<ShardRequest.Sweep> first = cluster.expect(ShardRequest.Sweep.class, 10);
    first.link().breakOff();
    Arrival<ShardRequest.Sweep> second = cluster.expect(ShardRequest.Sweep.class, 200);
    assertThat(first.message().attempt()).isNotNull();
    assertThat(second.message().attempt())
        .isEqualTo(new ShardRequest.Attempt(first.message().attempt().call(), 2));
    answer(second, List.of());
    assertThat(done).isCompleted();

    done = cluster.core.sweep(new Sweep(Operation.PURGE, all, false), 10, null);
    assertThat(cluster.expect(ShardRequest.Sweep.class, 10).message().attempt())
        .as("the next step takes no more of a shard's marks")
        .isEqualTo(new ShardRequest.Attempt(first.message().attempt().call(), 3, 3L));
    assertThat(done).isNotDone();
  }

  @Test
  void aSweepEndsAtTheLatestShardsBoundInEveryTryAndStep() {
    cluster.publish(3, Map.of());
    var purge =
        new Sweep(Operation.PURGE, new Selection("", "", 0, Long.MAX_VALUE, List.of()), false);
    CompletableFuture<JobPage> done = cluster.core.sweep(purge, 10, null);
    Arrival<ShardRequest.Sweep> first = cluster.expect(ShardRequest.Sweep.class, 10);
    cluster.boundMillis = 2_000;
    first.link().breakOff();
    Arrival<ShardRequest.Sweep> resend = cluster.expect(ShardRequest.Sweep.class, 200);
    resend.answer(new ShardReply.Page(resend.message().requestId(), 10, List.of(), new byte[] {1}));
    cluster.run(5);
    assertThat(cluster.core.sweep(purge, 10, done.join().cursor())).isNotDone();
    assertThat(List.of(first, resend, cluster.expect(ShardRequest.Sweep.class, 10)))
        .extracting(step -> step.message().selection().toMillis())
        .containsOnly(1_003L);
  }

  @Test
  void aProxysRepeatOfAnSdksRetryNeedNotCountPastTheFirstGatewaysTries() {
    CallName first = new CallName(7, 1);
    long highest = 0;
    for (int request = 0; request < 300; request++) {
      first.startRequest();
      highest = first.nextTry().number();
    }
    assertThat(new CallName(7, 1).nextTry().number()).isEqualTo(highest);
    assertThat(new CallName(7, 2).nextTry().number()).isGreaterThan(highest);
  }

  @Test
  void aCancelNamesItsJobAndLooksAgainIfThatHasGone() {
    CompletableFuture<Optional<JobView>> cancel = cluster.core.cancel(null, "a");
    for (long sequence = 1; sequence <= 2; sequence++) {
      JobKey key = new JobKey(JobKey.hashOf("a"), sequence);
      JobView view =
          new JobView(
              key, FakeCluster.delivery(1, sequence).job(), JobView.State.WAITING, 0, 0, "");
      answer(cluster.expect(ShardRequest.Lookup.class, 10), List.of(view));
      Arrival<ShardRequest.Cancel> request = cluster.expect(ShardRequest.Cancel.class, 10);
      assertThat(request.message().only()).isEqualTo(key);
      answer(request, List.of());
    }
    answer(cluster.expect(ShardRequest.Lookup.class, 10), List.of());
    assertThat(cancel).isCompletedWithValue(Optional.empty());
  }

  @Test
  void aStaleEditIsSentAgainWithTheNewestMap() {
    CompletableFuture<ControlReply> done =
        cluster.core.control(id -> new ControlRequest.PutLimit(id, "mail", null));
    Arrival<ControlRequest.PutLimit> first = cluster.expect(ControlRequest.PutLimit.class, 10);
    cluster.publish(1, Map.of());
    first.answer(new Refusal.Rejected(first.message().requestId(), ControlRequest.Edit.STALE, ""));
    assertThat(cluster.expect(ControlRequest.PutLimit.class, 10).message().knownVersion())
        .isEqualTo(cluster.topology().map().version());
    assertThat(done).isNotDone();
  }

  @Test
  void anEditThatIsOnlyStoredFailsAsOfUnknownEffect() {
    var done = cluster.core.control(id -> new ControlRequest.PutLimit(id, "mail", null));
    var first = cluster.expect(ControlRequest.PutLimit.class, 10);
    first.answer(new Refusal.Redirect(first.message().requestId(), 0, 0, List.of(3)));
    cluster.run(5);
    Failure failure = done.handle((reply, thrown) -> Failure.of(thrown)).getNow(null);
    assertThat(failure)
        .hasMessageContaining("stored, but not yet in force at shard 3")
        .returns(Failure.NOT_IN_FORCE, Failure::code)
        .returns(true, Failure::mayBeDone);
  }

  private void answer(Arrival<? extends Request> arrival, List<JobView> jobs) {
    arrival.answer(
        new ShardReply.Page(arrival.message().requestId(), jobs.size(), jobs, new byte[0]));
    cluster.run(5);
  }
}
