package io.tidewater.client.core;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports outcomes: to the lease's dispatcher, and to the job's shard if the dispatcher is gone,
 * silent, or no longer holds the lease. One other node takes those to all the shards, or thousands
 * of workers would each dial every leader when their dispatcher fails.
 *
 * <p>A try that was given up on may arrive after a later extension. So each names the revision of
 * the lease that it replaces, and is tried again with the true one if that is another.
 */
final class Settlements extends Batcher<Settlements.Pending> {
  /** Thousands of workers may be searching at once, and no job waits for them. */
  private static final long SEARCH_ROUND_MILLIS = 150;

  final class Pending extends PendingRequest {
    private final Outcome outcome;
    private final Caller caller;
    private final CompletableFuture<Outcome.Status> result = new CompletableFuture<>();

    /** The next extension of the same lease, if it came while this one was open. */
    private @Nullable Pending later;

    private long revision = Revision.FIRST.number();

    /** Whether its last try was refused, and has shown the revision for the next. */
    private boolean hasNewRevision;

    private Pending(Outcome outcome, Caller caller) {
      this.outcome = outcome;
      this.caller = caller;
    }

    private Outcome toSend() {
      hasNewRevision = false;
      if (!isOrdered(outcome)) {
        return outcome;
      }
      // A caller that has given up may have made the latest revision itself, through another node.
      revision = caller.waits() ? revision : Revision.ANY_IF_REPEATED;
      return outcome.replacing(revision);
    }

    private void answered(Outcome.Status status, @Nullable Long shownRevision) {
      if (status == Outcome.Status.OK || status == Outcome.Status.STALE) {
        if (inFlight.finish(this)) {
          forget();
          cluster.scheduler.complete(result, status);
        }
      } else if (isOrdered(outcome) && shownRevision != null && shownRevision != revision) {
        foundRevision(shownRevision);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure is passed on.
    private void foundRevision(long shownRevision) {
      if (later == null) {
        if (revision == Revision.ANY_IF_REPEATED) {
          // Its caller has gone, so this ends it.
          sendFor(caller);
        }
        revision = shownRevision;
        hasNewRevision = true;
      } else if (inFlight.finish(this)) {
        // Another try would undo the later one, which stands in for it.
        later.result.whenComplete((decided, failure) -> {
          if (failure == null) {
            cluster.scheduler.complete(result, decided);
          } else {
            result.completeExceptionally(failure);
          }
        });
      }
    }

    private void forget() {
      if (isOrdered(outcome)) {
        lastExtensions.remove(outcome.lease(), this);
      }
    }

    @Override
    void failed(Failure failure) {
      forget();
      cluster.scheduler.fail(result, failure);
    }
  }

  private final List<Pending> fresh = new ArrayList<>();
  private final ArrayDeque<Report> reports = new ArrayDeque<>(4);
  private final Map<LeaseToken, Pending> lastExtensions = new HashMap<>();
  private final boolean ordersExtensions;

  /**
   * @param ordersExtensions false if a lease's extensions all ask for the same, as with a {@link
   *     Subscription}. A late copy then undoes nothing
   */
  Settlements(Cluster cluster, long timeoutMillis, Call.Kind kind, boolean ordersExtensions) {
    super(
        cluster,
        new Leaders(cluster, cluster.helpers),
        new InFlight<>(cluster, timeoutMillis),
        kind,
        SEARCH_ROUND_MILLIS);
    this.ordersExtensions = ordersExtensions;
  }

  /** The result is {@code OK} or {@code STALE}. */
  CompletableFuture<Outcome.Status> report(Outcome outcome) {
    return report(outcome, Caller.PATIENT);
  }

  /**
   * An extension whose caller has gone can only repeat the lease's last one. Any other late outcome
   * finds nothing to undo, and is worth having.
   */
  CompletableFuture<Outcome.Status> report(Outcome outcome, Caller caller) {
    Pending pending = new Pending(outcome, caller);
    inFlight.add(pending);
    // A node would reject the whole batch, and with it other callers' outcomes.
    String problem = Limits.check(outcome);
    if (problem != null) {
      inFlight.fail(pending, Failure.INVALID, problem);
    } else {
      fresh.add(pending);
      Pending earlier = isOrdered(outcome) ? lastExtensions.put(outcome.lease(), pending) : null;
      if (earlier != null) {
        earlier.later = pending;
      }
    }
    return pending.result;
  }

  private boolean isOrdered(Outcome outcome) {
    return ordersExtensions && outcome.action() == Outcome.Action.EXTEND;
  }

  /**
   * Extends the lease of a job that has yet to start. That shows that the job is unfinished, and
   * puts a limited one on record, so that it counts whichever node fails. It asks again if the
   * answer is itself too old. {@code then} gets null if the job may not start, and gives it back.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure is passed on as null.
  void check(Delivery job, Freshness before, Consumer<@Nullable Freshness> then) {
    long askedAt = cluster.scheduler.now();
    long millis =
        job.leaseMillis() <= Limits.LEASE_MILLIS_MAX ? job.leaseMillis() : Outcome.BY_POLICY;
    report(new Outcome(job.lease(), Outcome.Action.EXTEND, "", millis, true))
        .whenComplete((status, failure) -> {
          long now = cluster.scheduler.now();
          Freshness after = before.checked(askedAt, now);
          if (status != Outcome.Status.OK) {
            then.accept(null);
          } else if (after.holdsAt(now)) {
            then.accept(after);
          } else {
            check(job, after, then);
          }
        });
  }

  /** Gives back jobs that nobody is going to start. */
  @SuppressWarnings("FutureReturnValueIgnored") // At worst the lease expires.
  void release(List<Delivery> jobs) {
    for (Delivery job : jobs) {
      report(Outcome.givingBack(job.lease()));
    }
  }

  @Override
  public void reconsider() {
    fresh.removeIf(pending -> pending.isDone());
    for (Report report : List.copyOf(reports)) {
      report.detourIfSilent();
    }
    super.reconsider();
  }

  @Override
  public void flush() {
    if (!fresh.isEmpty()) {
      if (cluster.hasMap()) {
        sendFresh();
      } else {
        cluster.seekMap();
      }
    }
    super.flush();
  }

  @Override
  public void abandon(String code, String reason) {
    fresh.clear();
    super.abandon(code, reason);
  }

  @Override
  long hashOf(Pending pending) {
    return pending.outcome.lease().key().hash();
  }

  @Override
  int bytesOf(Pending pending) {
    return 256 + 3 * pending.outcome.error().length() + pending.outcome.resultBytes();
  }

  @Override
  int resultBytesOf(Pending pending) {
    return pending.outcome.error().length() + pending.outcome.resultBytes();
  }

  @Override
  boolean mayShare(Pending first, Pending next) {
    return first.mayHaveLanded() == next.mayHaveLanded();
  }

  @Override
  Request pack(long requestId, int shard, List<Pending> items) {
    return new ShardRequest.Settle(
        requestId, shard, items.get(0).mayHaveLanded(), outcomesOf(items));
  }

  @Override
  void unpack(Reply reply, List<Pending> items) {
    takeResults(reply, items);
  }

  @Override
  boolean hasAdvanced(Pending pending) {
    return pending.hasNewRevision;
  }

  private void takeResults(Reply reply, List<Pending> items) {
    if (reply instanceof WorkerReply.Settled settled && settled.results().size() == items.size()) {
      for (int i = 0; i < items.size(); i++) {
        Pending pending = items.get(i);
        pending.answered(settled.results().get(i), settled.revisionOf(pending.outcome.lease()));
      }
    }
  }

  private void sendFresh() {
    List<Report> filling = new ArrayList<>(1);
    for (Pending pending : fresh) {
      if (!pending.goesOnIn(inFlight)) {
        continue;
      }
      Peer dispatcher = cluster.peer(pending.outcome.lease().dispatcher());
      // A dispatcher is told while its connection lasts, even a silent one: only that frees a slot.
      // A subscription that is still connecting may have named the lease as busy.
      if (dispatcher == null
          || !(dispatcher.isUsable() || dispatcher.isConnected() || dispatcher.hasSubscription())) {
        carry(pending);
        continue;
      }
      Report report = reportTo(dispatcher, filling);
      report.items.add(pending);
      report.bytes += bytesOf(pending);
      report.resultBytes += resultBytesOf(pending);
      if (report.bytes >= BATCH_BYTES) {
        filling.remove(report);
        report.send();
      }
    }
    fresh.clear();
    filling.forEach(Report::send);
  }

  private Report reportTo(Peer dispatcher, List<Report> filling) {
    for (Report report : filling) {
      if (report.dispatcher.id == dispatcher.id) {
        return report;
      }
    }
    Report report = new Report(dispatcher);
    filling.add(report);
    return report;
  }

  private static List<Outcome> outcomesOf(List<Pending> items) {
    List<Outcome> outcomes = new ArrayList<>(items.size());
    items.forEach(pending -> outcomes.add(pending.toSend()));
    return outcomes;
  }

  /** A try at the lease's dispatcher. */
  private final class Report extends Call {
    private final Peer dispatcher;
    private final List<Pending> items = new ArrayList<>(2);
    private int bytes;
    private int resultBytes;

    Report(Peer dispatcher) {
      super(Settlements.this.kind);
      this.dispatcher = dispatcher;
    }

    void send() {
      items.forEach(pending -> pending.setMayHaveLanded(true));
      reports.add(this);
      dispatcher.start(this);
      detourIfSilent();
    }

    void detourIfSilent() {
      if (dispatcher.health() == Peer.Health.SILENT) {
        forget();
        lost(true);
      }
    }

    @Override
    int resultBytes() {
      return resultBytes;
    }

    @Override
    Message request(long requestId) {
      return new WorkerRequest.Report(requestId, outcomesOf(items));
    }

    @Override
    void answered(Reply reply) {
      if (reply instanceof Refusal.Rejected rejected) {
        for (Pending pending : items) {
          pending.setMayHaveLanded(false);
          inFlight.fail(pending, rejected.code(), rejected.message());
        }
      } else if (reply instanceof WorkerReply.Settled settled
          && settled.results().size() == items.size()) {
        takeResults(reply, items);
        for (int i = 0; i < items.size(); i++) {
          items.get(i).setMayHaveLanded(settled.results().get(i) != Outcome.Status.ELSEWHERE);
        }
      }
      end();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      items.forEach(pending -> pending.setMayHaveLanded(mayHaveArrived));
      end();
    }

    private void end() {
      reports.remove(this);
      for (Pending pending : items) {
        if (pending.hasNewRevision) {
          fresh.add(pending);
        } else if (!pending.isDone()) {
          carry(pending);
        }
      }
    }
  }
}
