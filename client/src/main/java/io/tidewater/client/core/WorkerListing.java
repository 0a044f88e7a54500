package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One page of workers. A worker is known to several dispatchers, so each is asked for that page.
 */
final class WorkerListing implements Part {
  private static final int LIMIT_MAX = 1_000;
  private static final long WAIT_MILLIS = 2_000;

  final CompletableFuture<WorkerView.Page> result = new CompletableFuture<>();
  private final Cluster cluster;
  private final String queue;
  private final int limit;
  private final Scheduler.Alarm patience;
  private final Map<Integer, Ask> unanswered = new TreeMap<>();
  private final TreeMap<Long, WorkerView> workers = new TreeMap<>();
  private long fromId;
  private int awaited;
  private boolean answered;
  private boolean done;

  /** The cluster must have its map. */
  WorkerListing(Cluster cluster, String queue, int limit, @Nullable String cursor) {
    this.cluster = cluster;
    this.queue = queue;
    this.limit = limit;
    patience = cluster.scheduler.alarm(this::finish);
    String problem = queue.isEmpty() ? null : Limits.checkName("queue", queue);
    problem = problem != null ? problem : Limits.checkRange("limit", limit, 1, LIMIT_MAX);
    try {
      fromId = cursor == null || cursor.isEmpty() ? 0 : Long.parseLong(cursor);
    } catch (NumberFormatException e) {
      problem = "cursor is not from an earlier page";
    }
    if (problem != null) {
      abandon(Failure.INVALID, problem);
    } else {
      ask();
    }
  }

  boolean isDone() {
    return done;
  }

  @Override
  public void reconsider() {}

  @Override
  public void flush() {
    if (awaited == 0) {
      finish();
    }
  }

  @Override
  public void abandon(String code, String reason) {
    if (close()) {
      cluster.scheduler.fail(result, new Failure(code, reason, false));
    }
  }

  private void ask() {
    List<Integer> nodes =
        queue.isEmpty()
            ? cluster.topology().map().members().stream()
                .filter(member -> member.dispatch() && !member.down())
                .map(ClusterMap.Member::id)
                .toList()
            : cluster.peersOf(queue);
    patience.ringWithin(WAIT_MILLIS);
    for (int node : nodes) {
      Peer peer = cluster.peer(node);
      if (peer != null) {
        Ask ask = new Ask(node);
        unanswered.put(node, ask);
        awaited++;
        peer.start(ask);
      }
    }
  }

  private void finish() {
    if (!answered) {
      abandon(Failure.UNAVAILABLE, "no dispatcher answers" + cluster.problems());
    } else if (close()) {
      List<WorkerView> all = List.copyOf(workers.values());
      String cursor = all.size() > limit ? Long.toString(all.get(limit).id()) : null;
      cluster.scheduler.complete(
          result,
          new WorkerView.Page(
              all.subList(0, Math.min(limit, all.size())),
              cursor,
              List.copyOf(unanswered.keySet())));
    }
  }

  private boolean close() {
    boolean first = !done;
    if (first) {
      done = true;
      patience.cancel();
      unanswered.values().forEach(Call::forget);
    }
    return first;
  }

  private final class Ask extends Call {
    private final int node;

    Ask(int node) {
      super(Kind.PROMPT);
      this.node = node;
    }

    @Override
    Message request(long requestId) {
      return new WorkerRequest.ListWorkers(requestId, queue, fromId, limit + 1);
    }

    @Override
    void answered(Reply reply) {
      awaited--;
      if (reply instanceof Refusal.Rejected rejected) {
        abandon(rejected.code(), rejected.message());
      } else if (reply instanceof WorkerReply.Listed listed) {
        answered = true;
        unanswered.remove(node);
        listed.workers().forEach(worker -> workers.merge(worker.id(), worker, WorkerView::plus));
      }
    }

    @Override
    void lost(boolean mayHaveArrived) {
      awaited--;
    }
  }
}
