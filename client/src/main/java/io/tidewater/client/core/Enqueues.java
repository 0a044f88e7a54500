package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;

/** Names, checks and saves jobs. A job keeps its serial, by which a shard knows a resend. */
final class Enqueues extends Batcher<Enqueues.Pending> {
  private static final long SEARCH_ROUND_MILLIS = 50;

  final class Pending extends PendingRequest {
    private final NewJob job;
    private final long hash;
    private final int bytes;
    private final ClientCore.EnqueueListener listener;

    private Pending(NewJob job, ClientCore.EnqueueListener listener) {
      this.job = job;
      this.listener = listener;
      hash = JobKey.hashOf(job.id());
      bytes = ClientCore.bytesOf(job);
    }

    @Override
    void failed(Failure failure) {
      cluster.scheduler.defer(() -> listener.failed(job.id(), failure));
    }
  }

  private final long sender;
  private final HomeShards homes;

  Enqueues(Cluster cluster, long timeoutMillis) {
    super(cluster, new InFlight<>(cluster, timeoutMillis), Call.Kind.BULK, SEARCH_ROUND_MILLIS);
    sender = cluster.random.nextLong();
    homes = new HomeShards(cluster, sender, this::delayMillisAt);
  }

  void enqueue(NewJob given, ClientCore.EnqueueListener listener) {
    NewJob job = given.id().isEmpty() ? named(given) : given;
    String problem = Limits.check(job);
    if (problem != null) {
      Failure failure = new Failure(Failure.INVALID, problem, false);
      cluster.scheduler.defer(() -> listener.failed(given.id(), failure));
      return;
    }
    Pending pending = new Pending(job, listener);
    inFlight.add(pending);
    carry(pending);
  }

  @Override
  public void flush() {
    homes.endRun();
    super.flush();
  }

  @Override
  long hashOf(Pending pending) {
    return pending.hash;
  }

  @Override
  int bytesOf(Pending pending) {
    return pending.bytes;
  }

  @Override
  boolean mayShare(Pending first, Pending next) {
    return true;
  }

  @Override
  Request pack(long requestId, int shard, List<Pending> items) {
    long[] serials = new long[items.size()];
    List<NewJob> jobs = new ArrayList<>(serials.length);
    for (int i = 0; i < serials.length; i++) {
      serials[i] = items.get(i).serial();
      jobs.add(items.get(i).job);
    }
    return new ShardRequest.Enqueue(requestId, shard, sender, inFlight.floor(), serials, jobs);
  }

  @Override
  void unpack(Reply reply, List<Pending> items) {
    if (!(reply instanceof ShardReply.Enqueued enqueued)
        || enqueued.results().size() != items.size()) {
      return;
    }
    for (int i = 0; i < items.size(); i++) {
      Pending pending = items.get(i);
      EnqueueResult result = enqueued.results().get(i);
      if (result.status() != EnqueueResult.Status.UNKNOWN && inFlight.finish(pending)) {
        conclude(pending, result);
        ClusterMap.Shard full =
            result.status() == EnqueueResult.Status.QUOTA_EXHAUSTED
                ? cluster.topology().shardOf(pending.hash)
                : null;
        if (full != null) {
          homes.leave(full.id());
        }
      }
    }
  }

  private void conclude(Pending pending, EnqueueResult result) {
    switch (result.status()) {
      case INVALID -> pending.failed(new Failure(Failure.INVALID, result.message(), false));
      case FORBIDDEN -> pending.failed(new Failure(Failure.FORBIDDEN, result.message(), false));
      // Room may free up before a copy that is still on its way arrives.
      case QUOTA_EXHAUSTED ->
          pending.failed(
              new Failure(Failure.QUOTA_EXHAUSTED, result.message(), pending.isAstray()));
      default -> cluster.scheduler.defer(() -> pending.listener.saved(pending.job.id(), result));
    }
  }

  private NewJob named(NewJob job) {
    return job.withId(homes.nextId(ClientCore.bytesOf(job)));
  }
}
