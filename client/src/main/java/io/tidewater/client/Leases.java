package io.tidewater.client;

import io.tidewater.client.core.Caller;
import io.tidewater.client.core.Completed;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.OutcomeBatch;
import io.tidewater.client.core.Poll;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.WorkerTag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes jobs on request and reports their outcomes, for programs that cannot be a {@link Worker}.
 * Nothing is renewed for them. No method blocks.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results are passed on to other futures.
public final class Leases {
  private static final long PATIENCE_NANOS = 500_000_000;

  private static final long EXPANDED_BYTES_MAX = 10 << 20;

  /** A wait for jobs. */
  public final class Request {
    private final CompletableFuture<List<Delivery>> jobs = new CompletableFuture<>();
    private @Nullable Poll poll;
    private volatile long waitedMillis;

    private Request() {}

    /** The jobs as soon as there is one, or none after the wait. Cancelling it gives them back. */
    public CompletableFuture<List<Delivery>> jobs() {
      return jobs;
    }

    /**
     * Once it has jobs: their leases were granted no sooner than this after the call. Count the
     * leases from then, as the jobs may have been held up on their way.
     */
    public long waitedMillis() {
      return waitedMillis;
    }

    /** Ends the wait now. Jobs that are already on their way still make up the result. */
    public void end() {
      engine.run(() -> Objects.requireNonNull(poll).end());
    }

    private void start(Demand demand, long waitMillis) {
      poll = engine.core().poll(demand, waitMillis);
      poll.jobs().whenComplete(this::conclude);
      jobs.whenComplete((leased, thrown) -> {
        if (jobs.isCancelled()) {
          end();
        }
      });
    }

    private void conclude(List<Delivery> leased, @Nullable Throwable thrown) {
      if (thrown != null) {
        jobs.completeExceptionally(TidewaterException.translate(thrown));
      } else {
        List<Delivery> usable = expand(leased);
        waitedMillis = Objects.requireNonNull(poll).waitedMillis();
        if (!jobs.complete(usable)) {
          usable.forEach(this::release);
        }
      }
    }

    /** A dispatcher bounds a delivery by its compressed size, so the plain size is bounded here. */
    private List<Delivery> expand(List<Delivery> leased) {
      List<Delivery> usable = new ArrayList<>(leased.size());
      long bytes = 0;
      for (Delivery each : leased) {
        bytes += each.job().plainBytes();
        if (bytes > EXPANDED_BYTES_MAX) {
          release(each);
          continue;
        }
        try {
          usable.add(each.with(each.lease(), Compression.expand(each.job())));
        } catch (JobFailure e) {
          engine
              .core()
              .report(
                  new Outcome(
                      each.lease(), e.action(), String.valueOf(e.getMessage()), Outcome.BY_POLICY));
        }
      }
      return usable;
    }

    private void release(Delivery job) {
      engine.core().report(Outcome.givingBack(job.lease()));
    }
  }

  private final Engine engine;
  private final Caller caller;

  Leases(Engine engine) {
    this(engine, Caller.PATIENT);
  }

  private Leases(Engine engine, Caller caller) {
    this.engine = engine;
    this.caller = caller;
  }

  /** For Tidewater's own gateway: one that sends extensions only while this caller waits. */
  public Leases onBehalfOf(Caller other) {
    return new Leases(engine, other);
  }

  /**
   * Asks for up to {@code max} jobs.
   *
   * @param types empty for all
   * @param leaseMillis 0 for the policy's
   */
  public Request lease(
      String queue, List<String> types, int max, long waitMillis, long leaseMillis) {
    Demand demand = new Demand(Objects.requireNonNull(queue, "queue"), types, max, leaseMillis);
    return lease(demand.with(WorkerTag.ofPoller(queue, ProcessName.DEFAULT, "", max)), waitMillis);
  }

  /** Likewise, with every option, as a gateway needs. */
  public Request lease(Demand demand, long waitMillis) {
    Objects.requireNonNull(demand.queue(), "queue");
    Request request = new Request();
    engine.run(() -> request.start(demand, waitMillis));
    return request;
  }

  /**
   * For Tidewater's own gateway: completes once no job can be on its way to a request, even one
   * that has ended, and every outcome until then has its result.
   */
  public CompletableFuture<?> settled() {
    return engine.call(core -> core.pollsSettled().thenApply(done -> true));
  }

  /**
   * For Tidewater's own gateway: completes a job, and in the same step adds its payload to a queue
   * with these headers. False if the job was gone, or had a newer payload. The lease still needs an
   * outcome, to free its slot.
   */
  public CompletableFuture<Boolean> move(
      LeaseToken lease, String queue, Map<String, String> headers) {
    return move(lease, queue, headers, null);
  }

  /** Also false unless this is still the {@code RedrivePolicy} of the job's queue. */
  public CompletableFuture<Boolean> move(
      LeaseToken lease, String queue, Map<String, String> headers, @Nullable String redrivePolicy) {
    Objects.requireNonNull(lease.key(), "lease");
    Objects.requireNonNull(queue, "queue");
    Map<String, String> own = new LinkedHashMap<>(headers);
    return engine.call(core -> core.move(lease, queue, own, redrivePolicy));
  }

  /**
   * Completes a job, and in the same step enqueues up to 100 others, which have no IDs. If it fails
   * with {@link TidewaterException.NotDone}, as when there is no room for them, the lease stays. It
   * may be repeated for two minutes, and then gives the same answer.
   */
  public CompletableFuture<Completed> complete(Outcome completion, List<NewJob> followUps) {
    Objects.requireNonNull(completion.lease().key(), "lease");
    List<NewJob> jobs = followUps.stream().map(job -> Producer.prepare(job, false)).toList();
    return jobs.isEmpty()
        ? report(List.of(completion)).thenApply(statuses -> Completed.withNone(statuses.get(0)))
        : engine.call(core -> core.complete(completion, jobs));
  }

  /**
   * Gives {@code OK}, {@code STALE} or, if the cluster did not answer in time, {@code UNKNOWN} for
   * each. It fails with a {@link TidewaterException} if one is invalid, in which case none is sent,
   * or if the cluster refuses them all. Beside others, one that is forbidden is {@code STALE}.
   */
  public CompletableFuture<List<Outcome.Status>> report(List<Outcome> outcomes) {
    return report(outcomes, false);
  }

  /**
   * Likewise, but once an extension has its answer, the others get half a second more and are then
   * {@code UNKNOWN}. A worker must hear of it before its lease ends, whichever shard is down.
   */
  public CompletableFuture<List<Outcome.Status>> reportWithPromptExtensions(
      List<Outcome> outcomes) {
    return report(outcomes, true);
  }

  private CompletableFuture<List<Outcome.Status>> report(
      List<Outcome> outcomes, boolean promptExtensions) {
    List<Outcome> copy = List.copyOf(outcomes);
    for (Outcome outcome : copy) {
      Objects.requireNonNull(outcome.lease().key(), "lease");
      Objects.requireNonNull(outcome.action(), "action");
      String problem = Limits.check(outcome);
      if (problem != null) {
        return CompletableFuture.failedFuture(
            new TidewaterException.NotDone(Failure.INVALID, problem));
      }
    }
    return engine.call(core -> {
      OutcomeBatch batch = new OutcomeBatch(core, copy, caller);
      if (promptExtensions && copy.size() > 1) {
        batch.firstExtension().thenRun(() -> engine.after(PATIENCE_NANOS, batch::giveUp));
      }
      return batch.statuses();
    });
  }
}
