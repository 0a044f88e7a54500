package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job goes to another queue in one step, as for an SQS redrive policy. */
class MoveTest {
  private final ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
  private final LogCluster cluster = user.cluster;

  private static ShardRequest moving(int shard, LeaseToken lease) {
    return new ShardRequest.Move(1, shard, lease, "spent", Map.of("from", "q"));
  }

  private Reply move(String id, LeaseToken lease) {
    return cluster.ask(id, shard -> moving(shard, lease));
  }

  private List<String> queues() {
    return user.sweep(Operation.LIST_WAITING, ALL).stream()
        .map(view -> view.job().queue())
        .toList();
  }

  @Test
  void aRepeatBringsBackNoCopyThatHasBeenDeleted() {
    user.enqueue("doc", "x");
    LeaseToken lease = user.lease("doc");
    move("doc", lease);
    JobView copy = user.sweep(Operation.LIST_WAITING, ALL).getFirst();
    assertThat(ShardUser.payloadOf(copy)).isEqualTo("x");
    assertThat(copy.job().headers()).containsEntry("from", "q");
    cluster.complete(copy.job().id());

    move("doc", lease);

    assertThat(queues()).isEmpty();
  }

  @Test
  void anotherClustersLeaseMovesNoJobThatHasItsKey() {
    user.enqueue("doc", "x");
    var foreign = new LeaseToken(user.show("doc").key(), 1, 1, 1, 0, null, null, 12_345);

    assertThat(((ShardReply.Page) move("doc", foreign)).count()).isZero();
    assertThat(queues()).containsExactly("q");
  }

  @Test
  void twoMovesAtOnceMakeOneCopy() {
    user.enqueue("doc", "x");

    user.race(moving(1, user.lease("doc")), moving(1, user.lease("doc")));

    assertThat(queues()).containsExactly("spent");
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13})
  void aPowerCutLeavesTheJobOrItsCopy(int millis) {
    cluster.rememberRareIdsFor(HOUR);
    user.enqueue("doc", "larger than an entry".repeat(10_000));
    cluster.host(1).connect(_ -> {}).send(moving(1, user.lease("doc")));
    cluster.world.runFor(millis);

    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());

    assertThat(queues()).hasSize(1);
    assertThat(user.enqueue("doc", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aNewerPayloadStaysUntilItIsLeasedItself() {
    user.enqueue("doc", "old");
    LeaseToken old = user.lease("doc");
    user.report(old, Action.EXTEND, HOUR);
    user.edit("doc", "new", 0);

    assertThat(((ShardReply.Page) move("doc", old)).count()).isZero();
    user.report(old, Action.RELEASE, 0);
    assertThat(queues()).containsExactly("q");

    move("doc", user.lease("doc"));
    assertThat(queues()).containsExactly("spent");
    assertThat(user.contents()).containsExactly("new WAITING");
  }

  @Test
  void aFullTargetRefusesAndTheJobStays() {
    cluster.setPolicies(Map.of(new TypeName("spent", "*"), Policy.EMPTY.withQueueQuota(1L)));
    cluster.enqueueIn("spent", "filler");
    user.enqueue("doc", "x");

    assertThat(move("doc", user.lease("doc"))).isInstanceOf(Refusal.Rejected.class);
    assertThat(cluster.lookUp("doc")).hasSize(1);
  }

  @Test
  void noCopyIsLostInASplit() {
    List<String> ids = IntStream.range(0, 40).mapToObj(i -> "doc" + i).toList();
    ids.forEach(id -> user.enqueue(id, "x"));
    cluster.startSplit();

    for (String id : ids) {
      move(id, user.lease(id));
      cluster.world.runFor(100);
    }
    cluster.world.runFor(5_000);

    assertThat(ids).allMatch(id -> cluster.lookUp(id).isEmpty());
    assertThat(cluster.unfinishedOn(1)).isEqualTo(ids.size());
  }

  @ParameterizedTest(name = "job {0} of 1,500")
  @ValueSource(ints = {0, 1_499})
  void anExportGoesOnToACopyOnlyIfItMayHaveMissedTheOriginal(int moved) {
    cluster.enqueueAtOnce("job", 1_500);
    ShardReply.Page page = export(new byte[0]);
    int count = page.count();

    move("job" + moved, user.lease("job" + moved));
    while (page.cursor().length > 0) {
      page = export(page.cursor());
      count += page.count();
    }

    assertThat(count).isEqualTo(1_500);
  }

  private ShardReply.Page export(byte[] cursor) {
    return (ShardReply.Page) cluster.ask("", _ -> ShardUser.step(Operation.EXPORT, ALL, cursor));
  }
}
