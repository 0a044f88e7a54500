package io.tidewater.client.core;

import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Requests that any node takes. One that gets no answer moves on to the next node. */
final class ControlCalls implements Part {
  private static final long RETRY_MILLIS = 100;

  private final class Pending extends PendingRequest {
    private final LongFunction<ControlRequest> question;
    private final long mapVersionMin;
    private final CompletableFuture<ControlReply> result = new CompletableFuture<>();
    private final Map<Peer, Try> passedOver = new LinkedHashMap<>();
    private int tries;
    private boolean isAnswered;

    Pending(LongFunction<ControlRequest> question, long mapVersionMin) {
      this.question = question;
      this.mapVersionMin = mapVersionMin;
    }

    @Override
    void failed(Failure failure) {
      stopListening();
      cluster.scheduler.fail(result, failure);
    }

    void accept(ControlReply answer) {
      isAnswered = true;
      SecondOpinion.seek(
          cluster,
          question,
          answer,
          best -> {
            if (inFlight.finish(this)) {
              cluster.scheduler.complete(result, best);
            }
          });
    }

    void stopListening() {
      List.copyOf(passedOver.values()).forEach(Try::drop);
    }
  }

  private final Cluster cluster;
  private final InFlight<Pending> inFlight;
  private final Scheduler.Alarm pause;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();
  private final Set<Try> tries = new LinkedHashSet<>();

  ControlCalls(Cluster cluster, long timeoutMillis) {
    this.cluster = cluster;
    inFlight = new InFlight<>(cluster, timeoutMillis);
    // Ringing is enough, since a flush follows.
    pause = cluster.scheduler.alarm(() -> {});
  }

  CompletableFuture<ControlReply> ask(LongFunction<ControlRequest> question, Caller caller) {
    return ask(question, caller, 0);
  }

  private CompletableFuture<ControlReply> ask(
      LongFunction<ControlRequest> question, Caller caller, long mapVersionMin) {
    Pending pending = new Pending(question, mapVersionMin);
    pending.sendFor(caller);
    inFlight.add(pending);
    waiting.add(pending);
    return pending.result;
  }

  /** Has some node write its audit line. */
  CompletableFuture<?> report(FinishedOperation finished, Caller caller) {
    return ask(
        id -> {
          ControlRequest.FetchMap fetch = cluster.mapRequest(id, 0);
          return new ControlRequest.FetchMap(
              id, fetch.knownVersion(), 0, fetch.view(), null, finished);
        },
        caller);
  }

  /** The map as some node has it now, or this client's if that is later. */
  CompletableFuture<Topology> refreshMap() {
    return refreshMap(0);
  }

  /** A map as late as that of the control group's leader, which alone answers for definitions. */
  CompletableFuture<Topology> presentMap() {
    return ask(id -> new ControlRequest.GetDefinitions(id, TypeName.ANY), Caller.PATIENT)
        .thenApply(found -> ((ControlReply.DefinitionsFound) found).mapVersion())
        .thenCompose(version -> refreshMap(Objects.requireNonNullElse(version, 0L)));
  }

  private CompletableFuture<Topology> refreshMap(long versionMin) {
    return ask(id -> cluster.mapRequest(id, 0), Caller.PATIENT, versionMin)
        .thenApply(update -> cluster.topology());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Either way the edit goes on, to its own timeout.
  private void resendWithNewMap(Pending edit) {
    refreshMap().whenComplete((map, failure) -> waiting.add(edit));
  }

  @Override
  public void reconsider() {
    for (Try open : List.copyOf(tries)) {
      if (open.pending.isDone()) {
        open.drop();
      } else if (open.peer.health() == Peer.Health.SILENT
          && open.repeatable
          && !open.isPassedOver
          && cluster.anyPeer() != null) {
        open.passOver();
      }
    }
  }

  @Override
  public boolean hasBeenUsed() {
    return inFlight.hasBeenUsed();
  }

  @Override
  public void flush() {
    while (!waiting.isEmpty() && !pause.isSet()) {
      Pending next = waiting.element();
      if (!next.isAnswered && next.goesOnIn(inFlight)) {
        Peer peer = next.tries == 0 ? cluster.anyPeer() : cluster.anotherPeer();
        if (peer == null) {
          return;
        }
        next.tries++;
        Try earlier = next.passedOver.remove(peer);
        if (earlier != null) {
          earlier.isPassedOver = false;
        } else {
          Try attempt = new Try(next, peer);
          tries.add(attempt);
          peer.start(attempt);
        }
      }
      waiting.remove();
    }
  }

  @Override
  public void abandon(String code, String reason) {
    inFlight.abandon(code, reason);
    waiting.clear();
  }

  private static String notInForceAt(List<Integer> shards) {
    return "the change is stored, but not yet in force at "
        + (shards.size() == 1 ? "shard " + shards.get(0) : "shards " + shards)
        + ", whose jobs may go on as before. It spreads by itself; send it again to have it"
        + " confirmed";
  }

  private final class Try extends Call {
    private final Pending pending;
    private final Peer peer;
    private final boolean landedBefore;
    private boolean repeatable = true;
    private boolean gathers;
    private boolean isPassedOver;

    Try(Pending pending, Peer peer) {
      super(Kind.PROMPT);
      this.pending = pending;
      this.peer = peer;
      landedBefore = pending.mayHaveLanded();
    }

    @Override
    Message request(long requestId) {
      ControlRequest request = pending.question.apply(requestId);
      repeatable = !(request instanceof ControlRequest.Init);
      gathers =
          request instanceof ControlRequest.GetStats || request instanceof ControlRequest.OkToStop;
      pending.setMayHaveLanded(true);
      return request instanceof ControlRequest.Edit edit
          ? edit.knowing(cluster.topology().map().version())
          : request;
    }

    @Override
    void answered(Reply reply) {
      cluster.learn(reply);
      if (reply instanceof Refusal.Rejected rejected) {
        pending.setMayHaveLanded(landedBefore);
        if (rejected.code().equals(ControlRequest.Edit.STALE)) {
          tries.remove(this);
          resendWithNewMap(pending);
          return;
        }
        inFlight.fail(pending, rejected.code(), rejected.message());
      } else if (reply instanceof Refusal.Redirect stored && stored.awaitedShards() != null) {
        inFlight.fail(pending, Failure.NOT_IN_FORCE, notInForceAt(stored.awaitedShards()));
      } else if (reply instanceof ControlReply answer
          && cluster.topology().map().version() >= pending.mapVersionMin) {
        pending.accept(answer);
      } else {
        if (reply instanceof Refusal.Redirect redirect
            && redirect.mapVersion() > cluster.topology().map().version()) {
          peer.probe();
        }
        pause.ringWithin(RETRY_MILLIS);
      }
      end();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      pending.setMayHaveLanded(landedBefore || mayHaveArrived);
      end();
    }

    /** A gathering may be what has silenced its node, and a repeat would only begin it again. */
    void passOver() {
      if (gathers) {
        isPassedOver = true;
        pending.passedOver.put(peer, this);
        waiting.add(pending);
      } else {
        drop();
      }
    }

    void drop() {
      forget();
      lost(true);
    }

    private void end() {
      tries.remove(this);
      pending.passedOver.remove(peer);
      if (!repeatable && pending.mayHaveLanded()) {
        inFlight.fail(pending, Failure.UNAVAILABLE, peer.address + " gave no definite answer");
      }
      if (pending.isDone() || pending.isAnswered) {
        pending.stopListening();
      } else if (!isPassedOver) {
        waiting.add(pending);
      }
    }
  }
}
