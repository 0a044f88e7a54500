package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ControlRequest.ChangePolicy;
import io.tidewater.protocol.message.ControlRequest.FetchMap;
import io.tidewater.protocol.message.ControlRequest.GetStats;
import io.tidewater.protocol.message.ControlRequest.OkToStop;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestsTest {
  private static final TypeName MAIL = new TypeName("default", "mail");

  @Test
  void changesToOnePolicyThroughDifferentNodesMergeAndClear() {
    TestCluster cluster = TestCluster.founded(1, 5);
    cluster.send(4, id -> new ChangePolicy(id, MAIL, set(policy(5_000L, null))));
    cluster.send(5, id -> new ChangePolicy(id, MAIL, set(policy(null, 2.5))));
    cluster.world.runFor(200);
    assertThat(cluster.running())
        .allMatch(node -> policy(5_000L, 2.5).equals(node.map().policies().get(MAIL)));

    var cleared =
        (ControlReply.PolicyFound)
            cluster.ask(
                2,
                id ->
                    new ChangePolicy(
                        id,
                        MAIL,
                        new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.LEASE_MS))));
    assertThat(cleared.state().own()).isEqualTo(policy(null, 2.5));
    assertThat(cleared.state().inForce().leaseMillis()).isEqualTo(30_000);

    cluster.ask(4, id -> new ChangePolicy(id, MAIL, PolicyChange.DELETE));
    assertThat(cluster.node(4).map().policies()).isEmpty();
  }

  @Test
  void marksOfUseLeaveRoomForOtherPolicies() {
    TestCluster cluster = TestCluster.founded(1, 3);
    PolicyChange mark = UseMarks.addingTo(Policy.EMPTY);
    for (int i = 0; i < UseMarks.COUNT_MAX; i++) {
      TypeName name = new TypeName("q".repeat(76) + i, "*");
      cluster.send(1, id -> new ChangePolicy(id, name, mark));
      if (i % 100 == 99) {
        cluster.world.runFor(200);
      }
    }
    assertThat(cluster.map().policies()).hasSize(UseMarks.COUNT_MAX);
    long version = cluster.map().version();
    assertThat(cluster.ask(1, id -> new ChangePolicy(id, new TypeName("more", "*"), mark)))
        .isInstanceOf(Refusal.Rejected.class);
    assertThat(cluster.map().version()).isEqualTo(version);
    assertThat(cluster.ask(1, id -> new ChangePolicy(id, MAIL, set(policy(5_000L, null)))))
        .isInstanceOf(ControlReply.PolicyFound.class);
  }

  @Test
  void aRefusedMarkOfUseCommitsNothingAndHoldsUpNoEdit() {
    TestCluster cluster = TestCluster.founded(1, 3);
    TypeName queue = new TypeName("mail", "*");
    cluster.ask(1, id -> new ChangePolicy(id, queue, set(policy(5_000L, null))));
    long version = cluster.node(1).map().version();

    PolicyChange mark = UseMarks.addingTo(Policy.EMPTY);
    var refusal = (Refusal.Rejected) cluster.ask(1, id -> new ChangePolicy(id, queue, mark));

    assertThat(refusal.code()).isEqualTo(PolicyChange.CONFLICT);
    assertThat(cluster.node(1).map().version()).isEqualTo(version);
    assertThat(cluster.ask(1, id -> new ChangePolicy(id, queue, PolicyChange.DELETE, version)))
        .isInstanceOf(ControlReply.PolicyFound.class);
  }

  private static void fillPolicies(TestCluster cluster) {
    int names = 0;
    for (int chars : new int[] {30_000, 1_000, 30, 0}) {
      PolicyChange change = set(Policy.EMPTY.withLabels(Map.of("k", "v".repeat(chars))));
      Reply reply;
      do {
        TypeName name = new TypeName("q", "t" + names++);
        reply = cluster.ask(1, id -> new ChangePolicy(id, name, change));
      } while (reply instanceof ControlReply.PolicyFound);
    }
  }

  @Test
  void aLimitHasRoomWhenThePoliciesAreFullAndAPauseWhenTheLimitsAre() {
    TestCluster cluster = TestCluster.founded(1, 3);
    fillPolicies(cluster);
    PolicyChange rate = set(Policy.EMPTY.withRate(1.0));
    int limits = 0;
    Reply reply;
    do {
      TypeName name = TypeName.ofTenant("q".repeat(128), "t".repeat(120) + limits++);
      reply = cluster.ask(1, id -> new ChangePolicy(id, name, rate));
    } while (reply instanceof ControlReply.PolicyFound);

    assertThat(limits).isGreaterThan(500);
    TypeName longest = new TypeName("q".repeat(128), "t".repeat(128));
    assertThat(
            cluster.ask(1, id -> new ChangePolicy(id, longest, set(Policy.EMPTY.withPaused(true)))))
        .isInstanceOf(ControlReply.PolicyFound.class);
  }

  @Test
  void aRestoreKeepsItsPlaceWhenThePoliciesAreFull() {
    TestCluster cluster = TestCluster.founded(1, 3);
    fillPolicies(cluster);
    int full = cluster.map().policies().size();

    var place = PolicyChange.restoring(Policy.EMPTY.withLabels(Map.of("k", "v".repeat(1_000))));
    for (int i = 0; i < 100; i++) {
      TypeName name = new TypeName("tidewater.restore", "t" + i);
      cluster.ask(1, id -> new ChangePolicy(id, name, place));
    }

    assertThat(cluster.map().policies()).hasSizeBetween(full + 50, full + 70);
  }

  @Test
  void manySmallLabelsCountForTheMemoryThatTheyTake() {
    TestCluster cluster = TestCluster.founded(1, 3);
    Map<String, String> labels =
        IntStream.range(0, 4_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> ""));
    PolicyChange change = set(Policy.EMPTY.withLabels(labels));
    for (int i = 0; i < 40; i++) {
      TypeName name = new TypeName("q", "t" + i);
      cluster.ask(1, id -> new ChangePolicy(id, name, change));
    }
    assertThat(cluster.map().policies()).hasSizeBetween(20, 25);
    cluster.ask(1, id -> new ChangePolicy(id, MAIL, PolicyChange.restoring(change.set())));
    assertThat(cluster.map().policies()).as("a backup's are taken all the same").containsKey(MAIL);
  }

  @Test
  void anInvalidPolicyIsRefusedByTheNameOfItsField() {
    TestCluster cluster = TestCluster.founded(1, 3);
    var refusal =
        (Refusal.Rejected)
            cluster.ask(2, id -> new ChangePolicy(id, MAIL, set(policy(1L, Double.NaN))));
    assertThat(refusal.message()).startsWith("rate_per_s");
    assertThat(cluster.map().policies()).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.tidewater.control.FoundingTest#seeds")
  void theLastPolicyWrittenReachesEveryNodeWithinASecondOnAPoorNetwork(long seed) {
    TestCluster cluster = TestCluster.founded(seed, 6);
    cluster.world.network().setLoss(0.02);
    cluster.world.network().setDuplication(0.3);
    cluster.world.network().setReordering(0.1, 30);
    for (long lease = 1; lease <= 20; lease++) {
      Policy policy = policy(lease, null);
      assertThat(cluster.ask(1 + (int) lease % 6, id -> new ChangePolicy(id, MAIL, set(policy))))
          .isInstanceOf(ControlReply.PolicyFound.class);
    }
    cluster.world.runFor(1_000);
    assertThat(cluster.running())
        .allMatch(node -> policy(20L, null).equals(node.map().policies().get(MAIL)));
  }

  @Test
  void aControlReplicaThatMissedMoreThanTheLogHoldsIsSentTheState() {
    TestCluster cluster = TestCluster.founded(1, 3);
    List<Message> states = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof ControlMessage.State) || states.add(message));
    cluster.machine(3).crash();
    for (int round = 0; round < 200; round++) {
      Map<String, String> labels = Map.of("round", round + "x".repeat(20_000));
      var policy = Policy.EMPTY.withLabels(labels);
      assertThat(cluster.ask(1, id -> new ChangePolicy(id, MAIL, set(policy))))
          .isInstanceOf(ControlReply.PolicyFound.class);
    }
    cluster.machine(3).start();
    cluster.awaitSteady();
    assertThat(states).isNotEmpty();

    cluster.machine(1).crash();
    cluster.machine(1).drive().wipe();
    cluster.machine(2).powerLoss();
    cluster.machine(1).start();
    cluster.machine(2).start();
    cluster.awaitSteady();
    var state =
        (ControlReply.PolicyFound)
            cluster.ask(1, id -> new ChangePolicy(id, MAIL, set(policy(7L, null))));
    assertThat(state.state().own().labels()).isEqualTo(Map.of("round", "199" + "x".repeat(20_000)));
  }

  @Test
  void withoutTheControlGroupPoliciesCanBeNeitherReadNorChanged() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.ask(3, id -> new ChangePolicy(id, MAIL, set(policy(5_000L, null))));
    cluster.machine(1).crash();
    cluster.machine(2).crash();
    assertThat(cluster.ask(3, id -> new ChangePolicy(id, MAIL, PolicyChange.DELETE)))
        .isInstanceOf(Refusal.Redirect.class);
    assertThat(cluster.ask(3, id -> new ControlRequest.GetPolicy(id, MAIL)))
        .isInstanceOf(Refusal.Redirect.class);
  }

  @Test
  void notEvenALeaderGivesAPolicyThatTheOthersMayHaveChanged() {
    for (int alone = 1; alone <= 3; alone++) {
      TestCluster cluster = TestCluster.founded(1, 3);
      long version = cluster.map().version();
      assertThat(cluster.ask(alone, id -> new ControlRequest.GetPolicy(id, MAIL)))
          .isInstanceOf(ControlReply.PolicyFound.class);
      assertThat(cluster.map().version()).isEqualTo(version);
      cluster.machine(alone % 3 + 1).crash();
      cluster.machine((alone + 1) % 3 + 1).crash();
      assertThat(cluster.ask(alone, id -> new ControlRequest.GetPolicy(id, MAIL)))
          .isInstanceOf(Refusal.Redirect.class);
    }
  }

  @Test
  void aWatcherGetsTheNextChangeAsADelta() {
    TestCluster cluster = TestCluster.founded(1, 3);
    ClusterMap known = cluster.map();
    List<Reply> replies = cluster.send(3, id -> new FetchMap(id, known.version(), 30_000));
    cluster.world.runFor(2_000);
    assertThat(replies).isEmpty();

    cluster.ask(1, id -> new ChangePolicy(id, MAIL, set(policy(5_000L, null))));
    cluster.world.runFor(100);
    var update = (ControlReply.MapUpdate) replies.getFirst();
    assertThat(update.whole()).isNull();
    assertThat(update.applyTo(known)).isEqualTo(cluster.map());
    assertThat(update.leaders()).isEqualTo(Map.of(1, 1, 2, 2, 3, 3));
  }

  @Test
  void statsAreSummedInATreeThatRoutesAroundSilentNodes() {
    TestCluster cluster = TestCluster.founded(1, 60);
    List<Integer> lost = List.of(2, 3, 13);
    lost.forEach(node -> cluster.machine(node).pause());
    cluster.world.runFor(1_500);
    int[] answersToTheRoot = {0};
    cluster
        .world
        .network()
        .tap((_, to, message) -> {
          answersToTheRoot[0] += to == 60 && message instanceof ControlMessage.Gathered ? 1 : 0;
          return true;
        });
    var stats = (ControlReply.Stats) cluster.ask(60, id -> new GetStats(id, true, true));

    assertThat(stats.stats().silent()).isEqualTo(lost);
    assertThat(stats.stats().nodes()).hasSize(57);
    assertThat(stats.stats().unfinished()).isEqualTo(60);
    assertThat(stats.stats().logTypes())
        .singleElement()
        .satisfies(type -> {
          assertThat(type.unfinished()).isEqualTo(60 - stats.stats().shardsMissing().size());
          assertThat(type.oldestDueAtMillis()).isEqualTo(1_001);
        });
    assertThat(answersToTheRoot[0]).isLessThan(15);
  }

  @Test
  void aNodeMayStopOnlyWhileEveryGroupWouldKeepAMajority() {
    TestCluster cluster = TestCluster.founded(1, 3);
    assertThat(objections(cluster, 2)).isEmpty();
    assertThat(objections(cluster, 2, 3)).hasSize(4);
    cluster.machine(3).crash();
    assertThat(objections(cluster, 2))
        .contains("shard 1 would keep 1 of its 3 replicas in good health, and needs 2");
    assertThat(objections(cluster, 3)).isEmpty();
  }

  @Test
  void theFormatIsRaisedOnlyAsFarAsEveryNodeReads() {
    TestCluster cluster = TestCluster.founded(1, 3);
    assertThat(cluster.ask(2, id -> new ControlRequest.RaiseFormat(id, ClusterMap.FORMAT_MAX + 1)))
        .hasFieldOrPropertyWithValue("code", "node_too_old");
    assertThat(cluster.ask(2, id -> new ControlRequest.RaiseFormat(id, ClusterMap.FORMAT_MAX)))
        .isInstanceOf(ControlReply.Done.class);
    // An upgrade script may ask for a format that the cluster has passed by itself.
    assertThat(cluster.ask(2, id -> new ControlRequest.RaiseFormat(id, ClusterMap.FORMAT_MIN)))
        .isInstanceOf(ControlReply.Done.class);
  }

  @Test
  void theListOfNodesShowsWhoIsSilent() {
    TestCluster cluster = TestCluster.founded(1, 3);
    cluster.machine(1).powerLoss();
    cluster.world.runFor(4_000);
    var list = (ControlReply.Nodes) cluster.ask(3, ControlRequest.ListNodes::new);
    assertThat(list.list().nodes())
        .extracting(NodeView::responsive)
        .containsExactly(false, true, true);
    assertThat(list.list().nodes().stream().mapToInt(NodeView::leaderships).sum()).isEqualTo(3);
  }

  private static List<String> objections(TestCluster cluster, Integer... nodes) {
    return ((ControlReply.StopVerdict) cluster.ask(1, id -> new OkToStop(id, List.of(nodes))))
        .objections();
  }

  private static Policy policy(@Nullable Long leaseMillis, @Nullable Double ratePerSecond) {
    return Policy.EMPTY.withLease(leaseMillis).withRate(ratePerSecond);
  }

  private static PolicyChange set(Policy policy) {
    return new PolicyChange(policy, List.of());
  }
}
