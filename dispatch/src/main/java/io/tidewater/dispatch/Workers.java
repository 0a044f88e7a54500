package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Serves workers' requests: subscriptions, polls and reports. */
final class Workers {
  /** A job whose enqueue has just been answered may still be on its way here. */
  private static final long POLL_WAIT_MIN = 50 * Nanos.MILLI;

  /** A poll is not told that there is nothing while jobs are being fetched, up to this long. */
  private static final long POLL_WAIT_FOR_PULLS = 500 * Nanos.MILLI;

  /** The Java client asks again this long after it was refused. */
  private static final long RETRY = 5 * Nanos.SECOND;

  private final Memory memory;
  private final Records records;
  private final Rota<Taker> rota;
  private final Catalog catalog;
  private final Agenda agenda;
  private final Leases leases;
  private final Strays strays;
  private final LostDeliveries lost;
  private final Prefetcher prefetcher;
  private final Map<Link, Worker> byLink = new LinkedHashMap<>();
  private final TreeSet<Taker> polls =
      new TreeSet<>(
          Comparator.<Taker>comparingLong(poll -> poll.deadline)
              .thenComparingLong(poll -> poll.serial));
  private long takersMade;

  Workers(
      Memory memory,
      Records records,
      Catalog catalog,
      Agenda agenda,
      Leases leases,
      Strays strays,
      Prefetcher prefetcher) {
    this.memory = memory;
    this.records = records;
    rota = records.newRota(Use.WORKERS, RETRY, new WorkerTurns());
    this.catalog = catalog;
    this.agenda = agenda;
    this.leases = leases;
    this.strays = strays;
    lost = new LostDeliveries(catalog, leases, this);
    this.prefetcher = prefetcher;
  }

  void receive(Link link, WorkerRequest request, long now) {
    Worker worker = byLink.get(link);
    if (worker != null) {
      heard(worker, now);
    }
    switch (request) {
      case WorkerRequest.Report report -> report(link, worker, report, now);
      case WorkerRequest.Subscribe subscribe -> subscribe(link, worker, subscribe, now);
      case WorkerRequest.Poll poll -> poll(link, worker, poll, now);
      case WorkerRequest.EndPoll(long id) -> {
        Taker poll = worker == null ? null : worker.takers.get(id);
        if (poll != null && poll.pool.key.polled()) {
          endEmpty(poll, now);
        }
      }
    }
  }

  void closed(Link link, long now) {
    Worker worker = byLink.remove(link);
    if (worker != null) {
      List.copyOf(worker.takers.values()).forEach(taker -> end(taker, now));
      memory.free(Use.WORKERS, Worker.BYTES);
    }
  }

  void tick(long now) {
    lost.tick(now);
    while (!polls.isEmpty() && polls.first().deadline <= now) {
      Taker poll = polls.removeFirst();
      if (poll.pool.queue.openPulls > 0 && now < poll.deadlineMax) {
        poll.deadline = now + 1;
        polls.add(poll);
      } else {
        endEmpty(poll, now);
      }
    }
  }

  void end(Taker taker, long now) {
    taker.ended = true;
    taker.refresh();
    taker.worker.takers.remove(taker.id);
    taker.pool.takers.remove(taker);
    taker.pool.usedAt = now;
    polls.remove(taker);
    rota.remove(taker);
    strays.forget(taker);
    memory.free(Use.WORKERS, Taker.BYTES);
  }

  void dismiss(Taker taker, Reply lastWord, long now) {
    end(taker, now);
    taker.worker.link.send(lastWord);
  }

  private void endEmpty(Taker taker, long now) {
    dismiss(taker, new WorkerReply.Deliveries(taker.id, List.of()), now);
  }

  private void heard(Worker worker, long now) {
    worker.heardAt = now;
    if (worker.isDoubtful()) {
      worker.standing = Worker.Standing.HEARD;
      for (Taker taker : worker.takers.values()) {
        taker.requeue();
        agenda.wake(taker.pool);
      }
    }
  }

  private void report(Link link, @Nullable Worker worker, WorkerRequest.Report report, long now) {
    if (rejects(link, report.requestId(), RequestChecks.check(report))) {
      return;
    }
    List<Outcome> outcomes = report.outcomes();
    if (outcomes.isEmpty()) {
      link.send(new WorkerReply.Settled(report.requestId(), List.of()));
    }
    var answer =
        new Answer(
            outcomes.size(),
            results -> link.send(new WorkerReply.Settled(report.requestId(), results)));
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = withShortError(outcomes.get(i));
      if (worker != null && outcome.action() != Outcome.Action.EXTEND) {
        strays.reported(worker, outcome.lease());
      }
      leases.receive(outcome, answer, i, now);
    }
  }

  private void subscribe(
      Link link, @Nullable Worker worker, WorkerRequest.Subscribe request, long now) {
    long id = request.subscription();
    Taker taker = worker == null ? null : worker.takers.get(id);
    boolean isPoll = taker != null && taker.pool.key.polled();
    if (rejects(link, id, isPoll ? "a poll has this number" : RequestChecks.check(request))) {
      return;
    }
    if (request.slots() == 0) {
      if (taker != null) {
        end(taker, now);
      } else if (request.tellsOfLoss()) {
        lost.note(request);
      }
      link.send(new WorkerReply.Deliveries(id, List.of()));
      return;
    }
    if (taker == null) {
      taker = open(link, id, request.queue(), new Pool.Key(request.types(), false), now);
    }
    if (taker != null) {
      taker.slots = request.slots();
      taker.leaseMillis = request.leaseMillis();
      for (LeaseToken token : request.busy()) {
        if (!leases.moveTo(taker, token)) {
          strays.add(taker, token);
        }
      }
      agenda.refresh(taker);
    }
  }

  private void poll(Link link, @Nullable Worker worker, WorkerRequest.Poll request, long now) {
    long id = request.requestId();
    boolean taken = worker != null && worker.takers.containsKey(id);
    if (rejects(
        link, id, taken ? "another request has this number" : RequestChecks.check(request))) {
      return;
    }
    Taker poll = open(link, id, request.queue(), new Pool.Key(request.types(), true), now);
    if (poll != null) {
      poll.slots = request.max();
      poll.leaseMillis = request.leaseMillis();
      poll.deadline = now + Math.max(POLL_WAIT_MIN, request.waitMillis() * Nanos.MILLI);
      poll.deadlineMax = now + POLL_WAIT_FOR_PULLS;
      polls.add(poll);
      agenda.refresh(poll);
    }
  }

  /** Null if the request was refused. */
  private @Nullable Taker open(Link link, long id, String queueName, Pool.Key key, long now) {
    JobQueue queue = catalog.find(queueName);
    Pool pool = queue == null ? null : queue.pools.get(key);
    if (pool == null && rejects(link, id, RequestChecks.checkTypes(key.types()))) {
      return null;
    }
    int bytes = Taker.BYTES + (byLink.containsKey(link) ? 0 : Worker.BYTES);
    long allBytes = bytes + (pool == null ? JobQueue.BYTES + key.bytes() : 0);
    // Nobody is evicted for the sake of slots that would be idle.
    boolean fits =
        (pool == null || pool.freeSlots == 0 || rota.fits(allBytes))
            && records.makeRoom(rota, allBytes, now);
    prefetcher.makeRoom(allBytes, now);
    pool = fits ? poolOf(queueName, key, now) : null;
    Worker worker = byLink.get(link);
    if (pool == null
        || !memory.tryRecord(Use.WORKERS, Taker.BYTES + (worker == null ? Worker.BYTES : 0))) {
      link.send(noRoomFor(id));
      return null;
    }
    if (worker == null) {
      worker = new Worker(link, Math.min(memory.limitBytes() / 16, 4 << 20));
      worker.heardAt = now;
      byLink.put(link, worker);
    }
    var taker = new Taker(worker, id, pool, takersMade++, now);
    worker.takers.put(id, taker);
    pool.takers.add(taker);
    rota.add(taker);
    return taker;
  }

  private @Nullable Pool poolOf(String queueName, Pool.Key key, long now) {
    JobQueue queue = catalog.queue(queueName);
    if (queue != null && queue.pools.containsKey(key)) {
      return queue.pools.get(key);
    }
    Pool pool = queue == null ? null : catalog.addPool(queue, key);
    if (pool != null) {
      for (JobType type : pool.queue.types.values()) {
        if (pool.handles(type.name)) {
          agenda.offer(type);
          prefetcher.consider(type, now);
        }
      }
    }
    return pool;
  }

  private static Reply noRoomFor(long requestId) {
    String why = "workers and their lists of types fill this node's dispatch memory; raise it";
    return new Refusal.Rejected(requestId, "dispatch_memory_full", why);
  }

  private static boolean rejects(Link link, long requestId, @Nullable String problem) {
    if (problem != null) {
      link.send(new Refusal.Rejected(requestId, "invalid", problem));
    }
    return problem != null;
  }

  private static Outcome withShortError(Outcome outcome) {
    if (outcome.error().length() <= Limits.ERROR_CHARS_MAX) {
      return outcome;
    }
    String error = outcome.error().substring(0, Limits.ERROR_CHARS_MAX);
    return new Outcome(outcome.lease(), outcome.action(), error, outcome.millis());
  }

  private final class WorkerTurns implements Rota.Rules<Taker> {
    private long tidiesAt;

    /** Forgets the connections and pools that have nothing open. */
    @Override
    public void tidy(long now) {
      if (now >= tidiesAt) {
        tidiesAt = now + RETRY / 50;
        List.copyOf(byLink.values()).forEach(worker -> forgetIfUnused(worker, now));
        List.copyOf(catalog.queues()).stream()
            .flatMap(queue -> List.copyOf(queue.pools.values()).stream())
            .forEach(pool -> catalog.forgetIfUnused(pool, now));
      }
    }

    @Override
    public boolean hasHadTurn(Taker taker, long now) {
      return now - taker.admittedAt >= RETRY / 2;
    }

    @Override
    public void evict(Taker taker, long now) {
      if (taker.pool.key.polled()) {
        endEmpty(taker, now);
      } else {
        dismiss(taker, noRoomFor(taker.id), now);
      }
      forgetIfUnused(taker.worker, now);
      catalog.forgetIfUnused(taker.pool, now);
    }

    private void forgetIfUnused(Worker worker, long now) {
      if (worker.takers.isEmpty()) {
        closed(worker.link, now);
      }
    }
  }
}
