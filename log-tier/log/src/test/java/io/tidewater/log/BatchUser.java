package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.lead.outcomes.Reporter;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Plays producer, worker and operator for batches, in a cluster of one shard or two. */
final class BatchUser {
  /** Where a split divides the hashes. */
  private static final long MIDDLE = Long.MAX_VALUE / 2;

  final ShardUser user;
  final LogCluster cluster;

  /** Whether a batch's message gets through. */
  Predicate<BatchMessage> passes = _ -> true;

  private boolean isSplit;
  private long serial = 1_000_000;

  BatchUser(LogCluster cluster) {
    this.cluster = cluster;
    user = new ShardUser(cluster);
    cluster
        .world
        .network()
        .tap((_, _, each) -> !(each instanceof BatchMessage word) || passes.test(word));
  }

  BatchUser split() {
    cluster.startSplit();
    cluster.world.runFor(3_000);
    cluster.finishSplit();
    isSplit = true;
    return this;
  }

  static int shardOf(String id) {
    return JobKey.hashOf(id) < MIDDLE ? 1 : 2;
  }

  String open(String id, int parts, Awaits.After after) {
    NewJob job =
        ShardUser.job(id, "final", 0).waiting(new Awaits(parts, after, ShardUser.HOUR * 24), null);
    long[] serials = {++serial};
    Reply reply =
        cluster.ask(
            id, shard -> new ShardRequest.Enqueue(serial, shard, 77, 0, serials, List.of(job)));
    return requireNonNull(((ShardReply.Enqueued) reply).results().getFirst().batch());
  }

  /** Parts have a queue of their own. */
  String send(String batch, int part) {
    String id = PartId.of(batch, part);
    assertThat(cluster.enqueue(new NewJob(id, "parts", "part", 0, 0, Map.of(), new byte[0])))
        .isEqualTo(EnqueueResult.Status.SAVED);
    return id;
  }

  /** As its dispatcher. */
  void kill(String id) {
    var failure = new Outcome(user.lease(id), Action.FAIL_PERMANENTLY, "it failed", 0);
    int shard = isSplit ? shardOf(id) : 1;
    List<Outcome.Status> verdicts = new ArrayList<>();
    cluster.hosts.stream()
        .filter(host -> requireNonNull(host.program().groups.get(shard)).canPropose())
        .forEach(host ->
            host.execute(node ->
                requireNonNull(node.leaders.get(shard))
                    .settlement()
                    .settle(failure, Reporter.dispatcher(_ -> true), verdicts::add)));
    cluster.world.await("a verdict", () -> !verdicts.isEmpty(), 5_000);
    assertThat(verdicts).containsExactly(Outcome.Status.OK);
  }

  /** Of the shard that has this ID. Returns how many jobs it took. */
  int sweep(String id, Operation operation, Selection selection) {
    long lastHash = cluster.lastHashOfShardWith(JobKey.hashOf(id));
    Reply reply =
        cluster.ask(
            id,
            shard ->
                new ShardRequest.Sweep(
                    1, shard, operation, selection, false, 1_000, new byte[0], lastHash));
    return ((ShardReply.Page) reply).count();
  }

  /** After a second. */
  JobView show(String id) {
    cluster.world.runFor(1_000);
    return user.show(id);
  }

  static Progress progressOf(JobView finalJob) {
    return requireNonNull(finalJob.job().batch()).progress();
  }
}
