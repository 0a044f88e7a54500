package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Names, checks and saves jobs. A job keeps its serial, by which a shard knows a resend. Jobs with
 * one ID or order key are out in one batch at a time, since a shard may turn a batch away and take
 * the next.
 */
final class Enqueues extends Batcher<Enqueues.Pending> {
  private static final long SEARCH_ROUND_MILLIS = 50;

  /** Jobs that were handed over together. */
  private static final class Group {
    /** By a gateway, which a shard knows by the origins in its requests. */
    boolean isPassedOn;

    Caller caller = Caller.PATIENT;
    boolean waitsForLeaders = true;

    /** One has run out of time. Its caller may repeat it, so no later one may go ahead. */
    boolean isLate;
  }

  final class Pending extends PendingRequest {
    private final NewJob job;
    private final Origin origin;
    private final Group group;
    private final long hash;
    private final int bytes;
    private final ClientCore.EnqueueListener listener;
    private boolean mayHaveLandedBefore;
    private boolean isSentBack;

    private Pending(NewJob job, Origin origin, Group group, ClientCore.EnqueueListener listener) {
      this.job = job;
      this.origin = origin;
      this.group = group;
      this.listener = listener;
      hash = JobKey.hashOf(job.id());
      bytes = ClientCore.bytesOf(job);
    }

    @Override
    void failed(Failure failure) {
      // A timeout is no refusal, even if the job never left.
      boolean timedOut = failure.code().equals(Failure.UNAVAILABLE);
      group.isLate |= timedOut && !isSentBack;
      Failure told = timedOut ? new Failure(failure.code(), failure.reason(), true) : failure;
      cluster.scheduler.defer(() -> listener.failed(job.id(), told));
    }
  }

  private final long sender;
  private final long timeoutMillis;
  private final HomeShards homes;
  private final Map<Long, Pending> lastOutByHash = new HashMap<>();

  Enqueues(Cluster cluster, long timeoutMillis) {
    super(cluster, new InFlight<>(cluster, timeoutMillis), Call.Kind.BULK, SEARCH_ROUND_MILLIS);
    this.timeoutMillis = timeoutMillis;
    sender = cluster.random.nextLong();
    homes = new HomeShards(cluster, sender, this::delayMillisAt);
  }

  void enqueue(NewJob job, ClientCore.EnqueueListener listener) {
    enqueue(job, Origin.NONE, new Group(), listener);
  }

  void enqueueAll(
      List<NewJob> jobs,
      @Nullable List<Origin> origins,
      Caller caller,
      IntFunction<ClientCore.EnqueueListener> listeners) {
    Group group = new Group();
    group.isPassedOn = origins != null;
    group.waitsForLeaders = caller.waitsForLeaders();
    // Other jobs replace nothing, and their producer may not care to wait for the answer.
    if (jobs.stream().anyMatch(NewJob::runsAgain)) {
      group.caller = caller;
    }
    for (int i = 0; i < jobs.size(); i++) {
      Origin origin = origins == null ? Origin.NONE : origins.get(i);
      enqueue(jobs.get(i), origin, group, listeners.apply(i));
    }
  }

  String newIdFor(NewJob job) {
    return OrderedId.whole(
        OrderedId.keyOf(job.id()), homes.nextId(job.queue(), ClientCore.bytesOf(job)));
  }

  private void enqueue(
      NewJob given, Origin origin, Group group, ClientCore.EnqueueListener listener) {
    NewJob job = OrderedId.isUnnamed(given.id()) ? given.withId(newIdFor(given)) : given;
    String problem = Limits.check(job);
    if (problem != null) {
      Failure failure = new Failure(Failure.INVALID, problem, false);
      cluster.scheduler.defer(() -> listener.failed(given.id(), failure));
      return;
    }
    Pending pending = new Pending(job, origin, group, listener);
    pending.sendFor(group.caller);
    inFlight.add(pending);
    carry(pending);
  }

  @Override
  long timeoutMillis() {
    return timeoutMillis;
  }

  /** It would be saved just after its caller gave up, and the caller's repeat would be too. */
  @Override
  boolean isTooLate(Pending pending, int shard) {

    if (pending.mayHaveLanded()) {
      return false;
    }
    long leftMillis = pending.deadlineMillis() - cluster.scheduler.now();
    pending.group.isLate |=
        leftMillis < timeoutMillis / 2
            && leftMillis < timeoutMillis / 60 + 2 * delayMillisAt(shard);
    return pending.group.isLate;
  }

  /**
   * A gateway's caller that numbers its jobs sends one batch at a time, and repeats what is
   * unknown. So it is told at once, or all its other jobs would wait for this shard too. Those that
   * must follow this one are in the same line, and go back with it.
   */
  @Override
  void leaderless(Pending pending) {
    if (!pending.origin.equals(Origin.NONE) || !pending.group.waitsForLeaders) {
      pending.isSentBack = true;
      inFlight.fail(pending, Failure.UNAVAILABLE, "its shard has no leader");
    }
  }

  /** One that has ended is below the floor, or fenced, so no copy of it can follow this one. */
  @Override
  boolean mustWait(Pending pending) {
    Pending earlier = lastOutByHash.get(pending.hash);
    return earlier != null && !earlier.isDone();
  }

  @Override
  void returned(Pending pending) {
    lastOutByHash.remove(pending.hash, pending);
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
    boolean hasOrigins = false;
    for (int i = 0; i < serials.length; i++) {
      Pending pending = items.get(i);
      serials[i] = pending.serial();
      jobs.add(pending.job);
      hasOrigins |= pending.group.isPassedOn;
      pending.mayHaveLandedBefore = pending.mayHaveLanded();
      lastOutByHash.put(pending.hash, pending);
    }
    List<Origin> origins = hasOrigins ? items.stream().map(each -> each.origin).toList() : null;
    return new ShardRequest.Enqueue(
        requestId, shard, sender, inFlight.floor(), serials, jobs, origins);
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
      // The token may have had the right at an earlier try.
      case FORBIDDEN ->
          pending.failed(
              new Failure(Failure.FORBIDDEN, result.message(), pending.mayHaveLandedBefore));
      // Room may free up before a copy that is still on its way arrives.
      case QUOTA_EXHAUSTED ->
          pending.failed(
              new Failure(Failure.QUOTA_EXHAUSTED, result.message(), pending.isAstray()));
      default -> cluster.scheduler.defer(() -> pending.listener.saved(pending.job.id(), result));
    }
  }
}
