package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A completion's follow-ups are made once, in the entry that finishes its job. */
class FollowUpTest {
  private final ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
  private final LogCluster cluster = user.cluster;

  private static ShardRequest completing(int shard, LeaseToken lease, String... queues) {
    List<NewJob> jobs =
        Stream.of(queues)
            .map(queue -> new NewJob("", queue, "next", 0, 0, Map.of(), new byte[1_000]))
            .toList();
    return new ShardRequest.FollowUp(1, shard, Outcome.of(lease, Action.COMPLETE), jobs);
  }

  private List<String> complete(LeaseToken lease) {
    return ((ShardReply.FollowedUp) cluster.ask("doc", shard -> completing(shard, lease, "a", "b")))
        .ids();
  }

  private List<String> queues() {
    return user.sweep(Operation.LIST_WAITING, ShardUser.ALL).stream()
        .map(view -> view.job().queue())
        .toList();
  }

  @Test
  void aRepeatIsToldTheSameIdsAfterASplitAndMakesNothing() {
    user.enqueue("doc", "x");
    LeaseToken lease = user.lease("doc");
    LeaseToken other = user.lease("doc");
    List<String> ids = complete(lease);
    assertThat(ids).hasSize(2).doesNotHaveDuplicates();
    cluster.startSplit();
    cluster.world.runFor(5_000);
    cluster.finishSplit();
    ids.forEach(cluster::complete);

    assertThat(complete(lease)).isEqualTo(ids);
    assertThat(complete(other)).isEmpty();
    assertThat(ids).allMatch(id -> cluster.lookUp(id).isEmpty());
  }

  @Test
  void aRepeatWithOtherFollowUpsIsRefusedAlsoAfterAPowerCut() {
    user.enqueue("doc", "x");
    LeaseToken lease = user.lease("doc");
    List<String> ids = complete(lease);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());

    for (String[] other : new String[][] {{"a"}, {"a", "c"}, {"a", "b", "c"}}) {
      Reply reply = cluster.ask("doc", shard -> completing(shard, lease, other));
      assertThat(((Refusal.Rejected) reply).code()).isEqualTo("invalid");
    }
    assertThat(complete(lease)).isEqualTo(ids);
    assertThat(queues()).containsExactly("a", "b");
  }

  @Test
  void aCancelledJobAndAnOutdatedRunMakeNone() {
    user.enqueue("doc", "old");
    LeaseToken old = user.lease("doc");
    user.edit("doc", "new", 0);
    assertThat(complete(old)).isEmpty();
    assertThat(queues()).containsExactly("q");

    LeaseToken lease = user.lease("doc");
    user.report(lease, Action.EXTEND, ShardUser.HOUR);
    cluster.cancel("doc");
    assertThat(complete(lease)).isEmpty();
    assertThat(queues()).isEmpty();
  }

  @Test
  void oneFullQueueRefusesThemAllAndTheLeaseStays() {
    cluster.setPolicies(Map.of(new TypeName("b", "*"), Policy.EMPTY.withQueueQuota(1L)));
    cluster.enqueueIn("b", "filler");
    user.enqueue("doc", "x");
    LeaseToken lease = user.lease("doc");
    user.report(lease, Action.EXTEND, ShardUser.HOUR);

    Reply reply = cluster.ask("doc", shard -> completing(shard, lease, "a", "b"));

    assertThat(((Refusal.Rejected) reply).code()).isEqualTo("quota_exhausted");
    assertThat(user.show("doc").state()).isEqualTo(JobView.State.LEASED);
    assertThat(queues()).containsExactly("b");
    cluster.cancelIn("b", "filler");
    cluster.world.runFor(3_000);
    assertThat(complete(lease)).hasSize(2);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13})
  void aPowerCutLeavesTheJobOrAllItsFollowUps(int millis) {
    user.enqueue("doc", "x");
    String[] many = Collections.nCopies(100, "a").toArray(String[]::new);
    cluster.host(1).connect(_ -> {}).send(completing(1, user.lease("doc"), many));
    cluster.world.runFor(millis);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());

    assertThat(queues()).isIn(List.of("q"), List.of(many));
  }
}
