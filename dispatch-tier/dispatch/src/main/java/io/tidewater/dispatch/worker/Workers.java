package io.tidewater.dispatch.worker;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.lease.Inheritance;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.lease.Strays;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Answer;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves workers' requests: subscriptions, polls and reports. */
public final class Workers {
  /** A job whose enqueue has just been answered may still be on its way here. */
  private static final long POLL_WAIT_MIN = 50 * Nanos.MILLI;

  /** A poll is not told that there is nothing while jobs are being fetched, up to this long. */
  private static final long POLL_WAIT_FOR_PULLS = 500 * Nanos.MILLI;

  private final Takers takers;
  private final Catalog catalog;
  private final Agenda agenda;
  private final Leases leases;
  private final Strays strays;
  private final LostDeliveries lost;
  private final Inheritance inheritance;
  private final Clock clock;

  public Workers(
      Takers takers,
      Catalog catalog,
      Agenda agenda,
      Leases leases,
      Strays strays,
      Inheritance inheritance,
      Clock clock) {
    this.takers = takers;
    this.catalog = catalog;
    this.agenda = agenda;
    this.leases = leases;
    this.strays = strays;
    this.inheritance = inheritance;
    this.clock = clock;
    lost = new LostDeliveries(catalog, leases, takers);
  }

  public void serve(Link link, WorkerRequest request, long now) {
    Worker worker = takers.workerOn(link);
    if (worker != null) {
      heard(worker, now);
    }
    switch (request) {
      case WorkerRequest.Report report -> report(link, worker, report, now);
      case WorkerRequest.Subscribe subscribe -> subscribe(link, worker, subscribe, now);
      case WorkerRequest.Poll poll -> poll(link, worker, poll, now);
      case WorkerRequest.Lost notice -> lost.note(notice);
      case WorkerRequest.ListWorkers list ->
          link.send(WorkerList.answer(list, catalog, leases, inheritance, clock.wallMillis(), now));
      case WorkerRequest.EndPoll(long id) -> {
        Taker poll = worker == null ? null : worker.takers().get(id);
        if (poll != null && poll.pool().key().polled()) {
          takers.endEmpty(poll, now);
        }
      }
    }
  }

  public void tick(long now) {
    lost.tick(now);
    takers.tick(now);
  }

  private void heard(Worker worker, long now) {
    if (worker.hear(now)) {
      for (Taker taker : worker.takers().values()) {
        taker.requeue();
        agenda.wake(taker.pool());
      }
    }
  }

  private void report(Link link, @Nullable Worker worker, WorkerRequest.Report report, long now) {
    if (RequestChecks.rejects(link, report.requestId(), RequestChecks.check(report))) {
      return;
    }
    List<Outcome> outcomes = report.outcomes();
    if (outcomes.isEmpty()) {
      link.send(new WorkerReply.Settled(report.requestId(), List.of()));
    }
    var answer =
        new Answer(
            outcomes.size(),
            (results, revisions) ->
                link.send(new WorkerReply.Settled(report.requestId(), results, revisions)));
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      if (worker != null && outcome.action() != Outcome.Action.EXTEND) {
        strays.reported(worker, outcome.lease(), now);
      }
      leases.receive(outcome, answer, i, now);
    }
  }

  private void subscribe(
      Link link, @Nullable Worker worker, WorkerRequest.Subscribe request, long now) {
    long id = request.subscription();
    if (lost.turnsAway(link, id, request.queue())) {
      return;
    }
    Taker taker = worker == null ? null : worker.takers().get(id);
    boolean isPoll = taker != null && taker.pool().key().polled();
    if (RequestChecks.rejects(
        link, id, isPoll ? "a poll has this number" : RequestChecks.check(request))) {
      return;
    }
    if (request.slots() == 0) {
      if (taker != null) {
        takers.end(taker, now);
      }
      link.send(new WorkerReply.Deliveries(id, List.of()));
      return;
    }
    if (taker == null) {
      taker =
          takers.open(
              link, id, request.queue(), new Pool.Key(request.types(), false), request.tag(), now);
    }
    if (taker != null) {
      taker.take(request);
      countRunningJobs(taker, request, now);
      agenda.refresh(taker);
    }
  }

  private void countRunningJobs(Taker taker, WorkerRequest.Subscribe request, long now) {
    Pool pool = taker.pool();
    Function<String, @Nullable JobType> types =
        name -> pool.handles(name) ? catalog.spareType(pool.queue(), name, now) : null;
    for (LeaseToken token : request.busy()) {
      if (!leases.moveTo(taker, token)) {
        strays.add(taker, token);
        String type = request.busyTypes() == null ? null : request.busyTypes().get(token.leaseId());
        if (type != null) {
          strays.adopt(taker, token, types.apply(type), now);
        }
      }
    }
    strays.setForeign(
        taker, request.foreign() == null ? Map.of() : request.foreign().byType(), types, now);
  }

  private void poll(Link link, @Nullable Worker worker, WorkerRequest.Poll request, long now) {
    long id = request.requestId();
    if (lost.turnsAway(link, id, request.queue())) {
      return;
    }
    boolean taken = worker != null && worker.takers().containsKey(id);
    if (RequestChecks.rejects(
        link, id, taken ? "another request has this number" : RequestChecks.check(request))) {
      return;
    }
    Pool.Key key = keyOf(request);
    if (key == null) {
      link.send(
          new Refusal.Rejected(
              id, WorkerRequest.Poll.UNKNOWN_TYPES, "send the list of types again"));
      return;
    }
    Taker poll = takers.open(link, id, request.queue(), key, request.tag(), now);
    if (poll != null) {
      long wait = Math.max(POLL_WAIT_MIN, request.waitMillis() * Nanos.MILLI);
      poll.take(request, now + wait, now + POLL_WAIT_FOR_PULLS);
      takers.awaitDeadline(poll);
      agenda.refresh(poll);
    }
  }

  /** Null if it names by digest a list that no pool has. */
  private Pool.@Nullable Key keyOf(WorkerRequest.Poll request) {
    if (request.typesDigest() == 0) {
      return new Pool.Key(request.types(), true);
    }
    JobQueue queue = catalog.find(request.queue());
    var key = new Pool.Key(List.of(), request.typesDigest(), true);
    Pool pool = queue == null ? null : queue.pools().get(key);
    return pool == null ? null : pool.key();
  }
}
