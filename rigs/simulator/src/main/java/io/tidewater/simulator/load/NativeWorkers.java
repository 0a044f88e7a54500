package io.tidewater.simulator.load;

import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.protocol.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Makes the model's calls in one life of a client, with a subscription for each of its workers. */
final class NativeWorkers {
  private final Client client;
  private final Map<Answer.Offer, Function<Outcome, CompletableFuture<Answer>>> handlers =
      new HashMap<>();

  NativeWorkers(Client client) {
    this.client = client;
  }

  CompletableFuture<Answer> send(Call call) {
    if (call instanceof Call.Poll poll && poll.taker() == Call.Taker.WORKER) {
      return new Worker(poll).offered;
    }
    if (call instanceof Call.Report report) {
      var handler = handlers.remove(report.offer());
      if (handler != null) {
        return handler.apply(NativeCalls.outcomeOf(report));
      }
    }
    return NativeCalls.send(client.core(), call);
  }

  /** It stops taking jobs at its first, or when its wait is over. */
  private final class Worker implements Subscription.Listener {
    final CompletableFuture<Answer> offered = new CompletableFuture<>();
    private final CompletableFuture<Answer> settled = new CompletableFuture<>();
    private final Subscription subscription;

    @SuppressWarnings("FutureReturnValueIgnored") // A failure is passed on.
    Worker(Call.Poll call) {
      subscription = client.core().subscribe(NativeCalls.demandOf(call), this);
      client.after(call.waitMillis(), subscription::stop);
      subscription
          .stopped()
          .whenComplete((_, failure) -> {
            if (failure == null) {
              offered.complete(new Answer.Offers(List.of()));
              settled.complete(new Answer.Unknown());
            } else {
              offered.completeExceptionally(failure);
              settled.completeExceptionally(failure);
            }
          });
    }

    @Override
    public void start(Lease lease) {
      subscription.stop();
      lease.attach(this);
      Answer.Offer offer = NativeCalls.offerOf(lease.delivery());
      handlers.put(offer, outcome -> end(lease, outcome));
      offered.complete(new Answer.Offers(List.of(offer)));
    }

    private CompletableFuture<Answer> end(Lease lease, Outcome outcome) {
      if (outcome.action() == Outcome.Action.COMPLETE) {
        subscription.complete(lease, outcome.result());
      } else {
        subscription.finish(lease, outcome.action(), outcome.error(), outcome.millis());
      }
      return settled;
    }

    @Override
    public void putOff(String reason) {
      if (!offered.isDone()) {
        subscription.stop(new Failure("dispatch_memory_full", reason, false));
      }
    }

    @Override
    public void confirmed(Lease lease, Outcome outcome, Outcome.Status status) {
      // The others were given back unstarted.
      if (lease.attachment() != null) {
        settled.complete(status == Outcome.Status.OK ? new Answer.Ok() : new Answer.Stale());
      }
    }
  }
}
