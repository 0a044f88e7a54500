package io.tidewater.server.scenarios.time;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader is paused with its clocks, and keeps the lead as its peers are away. */
final class PausedLeaderEnqueueTest {
  private SmallCluster cluster = new SmallCluster(1);
  private final List<Message> replies = new ArrayList<>();

  @Test
  void aPlainJobThatItSavesAsItWakesIsDatedNoEarlierThanItWasSent() {
    cluster.world.runFor(5_000);

    long sentAtMillis =
        sendAsItWakes("job", enqueueOf(List.of("job")), 900, /* pausesPeers= */ true);

    assertThat(dateOf("job")).isGreaterThan(sentAtMillis - 250);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void soAreAnOrderKeysJobsWithAPeerDownAndEachRunsOnceInItsTurn(long seed) {
    cluster = new SmallCluster(seed);
    List<String> ids =
        IntStream.range(0, 5).mapToObj(n -> OrderedId.whole("key", "j" + n)).toList();
    cluster.host(leaderOf(ids.getFirst()) % 3 + 1).crash();
    cluster.world.runFor(5_000);

    long sentAtMillis =
        sendAsItWakes(ids.getFirst(), enqueueOf(ids), 3_000, /* pausesPeers= */ false);

    assertThat(ids).allSatisfy(id -> assertThat(dateOf(id)).isGreaterThan(sentAtMillis - 250));
    for (String id : ids) {
      List<Delivery> turn = cluster.deliveries(List.of(), 10, 30_000);
      assertThat(turn).extracting(each -> each.job().id()).containsExactly(id);
      cluster.tellDispatcher(Outcome.of(turn.getFirst().lease(), Outcome.Action.COMPLETE));
    }
    assertThat(cluster.lease(0)).isEmpty();
  }

  @Test
  void soIsAJobOfAShardWithOneCopy() {
    cluster = new SmallCluster(1, 1, HostedNode::on);
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);

    long sentAtMillis =
        sendAsItWakes("job", enqueueOf(List.of("job")), 900, /* pausesPeers= */ true);

    assertThat(dateOf("job")).isGreaterThan(sentAtMillis - 250);
  }

  @Test
  @ExpectedToFail(
      value = "woken-leader-is-lost-before-it-dates-again",
      withExceptions = AssertionError.class)
  void soIsOneIfThatLeaderCrashesAtOnce() {
    cluster.world.runFor(5_000);
    Host<?> leader = cluster.host(leaderOf("job"));
    var link = leader.connect(replies::add);
    cluster.world.runFor(100);
    leader.pauseWithClocks();
    cluster.hosts.stream().filter(host -> !host.isPaused()).forEach(Host::pause);
    cluster.world.runFor(900);

    long sentAtMillis = Host.EPOCH_MILLIS + cluster.world.nowMillis();
    link.send(enqueueOf(List.of("job")));
    leader.resume();
    cluster.world.runFor(20);
    leader.crash();
    cluster.hosts.stream().filter(Host::isUp).forEach(Host::resume);
    cluster.world.runFor(3_000);

    assertThat(cluster.lookUp("job").getFirst().job().enqueuedAtMillis())
        .isGreaterThan(sentAtMillis - 250);
  }

  @Test
  void aCompletionAsItWakesIsRememberedAndKeptForTheWholeTerm() {
    Policy terms = Policy.EMPTY.withRemember(5_000L).withKeepFinished(5_000L);
    cluster.ask(
        1,
        new ControlRequest.ChangePolicy(
            1, new TypeName(QUEUE, "*"), new PolicyChange(terms, List.of())));
    cluster.host(leaderOf("job") % 3 + 1).crash();
    cluster.world.runFor(5_000);
    cluster.enqueue("job");
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.world.runFor(2_000);
    var completion = Outcome.of(lease, Outcome.Action.COMPLETE);

    sendAsItWakes(
        "job",
        new ShardRequest.Settle(1, shardOf("job").id(), false, List.of(completion)),
        3_000,
        /* pausesPeers= */ false);
    cluster.world.runFor(2_000);

    assertThat(cluster.lookUp("job")).extracting(JobView::state).contains(JobView.State.COMPLETED);
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    cluster.world.runFor(2_000);
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  /** Returns the true time of sending, two seconds later. */
  private long sendAsItWakes(String id, Request request, long pauseMillis, boolean pausesPeers) {
    Host<?> leader = cluster.host(leaderOf(id));
    var link = leader.connect(replies::add);
    cluster.world.runFor(100);
    leader.pauseWithClocks();
    cluster.hosts.stream().filter(host -> pausesPeers && !host.isPaused()).forEach(Host::pause);
    // What the peers say meanwhile would show it the pause before the request does.
    List<Integer> peers =
        cluster.hosts.stream().map(Host::id).filter(n -> n != leader.id()).toList();
    cluster.world.network().partition(List.of(leader.id()), pausesPeers ? List.of() : peers);
    cluster.world.runFor(pauseMillis);

    long sentAtMillis = Host.EPOCH_MILLIS + cluster.world.nowMillis();
    link.send(request);
    cluster.world.runFor(10);
    cluster.world.network().heal();
    cluster.hosts.forEach(Host::resume);
    cluster.world.runFor(2_000);
    assertThat(replies).hasSize(1);
    return sentAtMillis;
  }

  private Request enqueueOf(List<String> ids) {
    return new ShardRequest.Enqueue(
        1,
        shardOf(ids.getFirst()).id(),
        77,
        1,
        LongStream.rangeClosed(1, ids.size()).toArray(),
        ids.stream().map(id -> new NewJob(id, QUEUE, "t", 0, 0, Map.of(), new byte[1])).toList());
  }

  private long dateOf(String id) {
    List<JobView> found = cluster.lookUp(id);
    assertThat(found).hasSize(1);
    return found.getFirst().job().enqueuedAtMillis();
  }

  private int leaderOf(String id) {
    return shardOf(id).preferredLeader();
  }

  private ClusterMap.Shard shardOf(String id) {
    Host<HostedNode> any = cluster.hosts.stream().filter(Host::isUp).findFirst().orElseThrow();
    return Objects.requireNonNull(any.program().node().topology().shardOf(JobKey.hashOf(id)));
  }
}
