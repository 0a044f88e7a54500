package io.tidewater.dispatch.worker;

import io.tidewater.dispatch.buffer.Prefetcher;
import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.lease.Strays;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pollers;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerReply;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The workers' open subscriptions and polls, and the memory that their records take. */
public final class Takers {
  /** The Java client asks again this long after it was refused. */
  private static final long RETRY = 5 * Nanos.SECOND;

  private final int self;
  private final RandomGenerator random;
  private final Memory memory;

  private final Catalog catalog;
  private final Agenda agenda;
  private final Strays strays;
  private final Pollers pollers;
  private final Prefetcher prefetcher;
  private final Map<Link, Worker> byLink = new LinkedHashMap<>();
  private final TreeSet<Taker> polls =
      new TreeSet<>(
          Comparator.<Taker>comparingLong(poll -> poll.deadline())
              .thenComparingLong(poll -> poll.serial()));

  /** In order of arrival. */
  private final SequencedSet<Taker> all = new LinkedHashSet<>();

  private Executor gate = Runnable::run;
  private long takersMade;
  private long tidiesAt;
  private long drawEndsAt;
  private int rivals;
  private int rivalsBefore;
  private boolean cutOff;
  private boolean isolated;

  public Takers(
      int self,
      RandomGenerator random,
      Memory memory,
      Catalog catalog,
      Agenda agenda,
      Strays strays,
      Pollers pollers,
      Prefetcher prefetcher) {
    this.self = self;
    this.random = random;
    this.memory = memory;

    this.catalog = catalog;
    this.agenda = agenda;
    this.strays = strays;
    this.pollers = pollers;
    this.prefetcher = prefetcher;
  }

  public void admitBy(Executor newGate) {
    gate = newGate;
  }

  @Nullable Worker workerOn(Link link) {
    return byLink.get(link);
  }

  /** Null if the request was refused. */
  @Nullable Taker open(
      Link link, long id, String queueName, Pool.Key key, @Nullable WorkerTag tag, long now) {
    JobQueue queue = catalog.find(queueName);
    Pool pool = queue == null ? null : queue.pools().get(key);
    if (pool == null && RequestChecks.rejects(link, id, RequestChecks.checkTypes(key.types()))) {
      return null;
    }
    int bytes = Taker.bytesWith(tag) + (byLink.containsKey(link) ? 0 : Worker.BYTES);
    long allBytes = bytes + (pool == null ? JobQueue.BYTES + catalog.bytesToAdd(key) : 0);
    // Nobody is evicted for the sake of slots that would be idle.
    boolean fits = makeRoom(allBytes, pool == null || pool.freeSlots() == 0, now);
    if (fits) {
      prefetcher.makeRoom(allBytes, now);
    }
    pool = fits ? poolOf(queueName, key, now) : null;
    Worker worker = byLink.get(link);
    if (pool == null
        || !memory.tryRecord(
            Use.WORKERS, Taker.bytesWith(tag) + (worker == null ? Worker.BYTES : 0))) {
      link.send(noRoomFor(id));
      return null;
    }
    if (worker == null) {
      worker = new Worker(link, takersMade, Math.min(memory.limitBytes() / 16, 4 << 20));
      worker.hear(now);
      byLink.put(link, worker);
    }
    var taker = new Taker(worker, id, pool, takersMade++, now);
    taker.identify(tag, key.polled() ? pollers.companyOf(tag) : null);
    worker.takers().put(id, taker);
    pool.takers().add(taker);
    all.add(taker);
    gate.execute(() -> allowJobs(taker));
    if (cutOff) {
      askToRecheck(link);
    }
    return taker;
  }

  private void allowJobs(Taker taker) {
    taker.allowJobs();
    if (!taker.ended() && taker.slots() > 0) {
      agenda.refresh(taker);
    }
  }

  void awaitDeadline(Taker poll) {
    polls.add(poll);
  }

  void tick(long now) {
    while (!polls.isEmpty() && polls.first().deadline() <= now) {
      Taker poll = polls.removeFirst();
      if (!poll.mayGetJobs()
          || (now < poll.deadlineMax() && catalog.expectsJobsSoon(poll.pool().queue()))) {
        poll.waitUntil(now + 1);
        polls.add(poll);
      } else {
        endEmpty(poll, now);
      }
    }
  }

  public void closed(Link link, long now) {
    Worker worker = byLink.get(link);
    if (worker != null) {
      worker.noteGone();
    }
    forget(link, now);
  }

  private void forget(Link link, long now) {
    Worker worker = byLink.remove(link);
    if (worker != null) {
      List.copyOf(worker.takers().values()).forEach(taker -> end(taker, now));
      memory.free(Use.WORKERS, Worker.BYTES);
    }
  }

  public void end(Taker taker, long now) {
    taker.end();
    taker.worker().takers().remove(taker.id());
    taker.pool().remove(taker, now);
    polls.remove(taker);
    all.remove(taker);
    strays.forget(taker, now);
    memory.free(Use.WORKERS, Taker.bytesWith(taker.tag()));
  }

  public void dismiss(Taker taker, Reply lastWord, long now) {
    end(taker, now);
    taker.worker().link().send(lastWord);
  }

  public void recount(Recount recount) {
    byLink.values().forEach(recount::add);
  }

  public void setCutOff(boolean cutOff) {
    this.cutOff = cutOff;
    byLink.keySet().forEach(this::askToRecheck);
  }

  public void setIsolated(boolean isolated) {
    this.isolated = isolated;
  }

  /** The answer to the worker's probe says whether it needs another dispatcher. */
  private void askToRecheck(Link worker) {
    worker.send(new WorkerReply.Recheck(0, self));
  }

  void endEmpty(Taker taker, long now) {
    long id = taker.id();
    dismiss(
        taker,
        cutOff || isolated
            ? new Refusal.Redirect(id, 0, 0)
            : new WorkerReply.Deliveries(id, List.of()),
        now);
  }

  private @Nullable Pool poolOf(String queueName, Pool.Key key, long now) {
    JobQueue queue = catalog.queue(queueName);
    if (queue != null && queue.pools().containsKey(key)) {
      return queue.pools().get(key);
    }
    Pool pool = queue == null ? null : catalog.addPool(queue, key);
    if (pool != null) {
      for (JobType type : Catalog.typesOf(pool)) {
        agenda.offer(type);
        prefetcher.consider(type, now);
      }
    }
    return pool;
  }

  private static Reply noRoomFor(long requestId) {
    String why = "workers and their lists of types fill this node's dispatch memory; raise it";
    return new Refusal.Rejected(requestId, "dispatch_memory_full", why);
  }

  /** Where workers are too many for the memory, those that have had a turn make way. */
  private boolean makeRoom(long bytes, boolean mayEvict, long now) {
    if (!fits(bytes) && now >= tidiesAt) {
      tidiesAt = now + RETRY / 50;
      List.copyOf(byLink.values()).forEach(worker -> forgetIfUnused(worker, now));
      catalog.forgetUnusedPools(now);
    }
    boolean wins = mayEvict && !fits(bytes) && winsDraw(now);
    while (wins
        && !fits(bytes)
        && bytes <= memory.recordBudgetBytes(Use.WORKERS)
        && !all.isEmpty()
        && now - all.getFirst().admittedAt() >= RETRY / 2) {
      evict(all.getFirst(), now);
    }
    return fits(bytes);
  }

  /** Those that were refused ask again together, and the first must have no better chance. */
  private boolean winsDraw(long now) {
    if (now >= drawEndsAt) {
      rivalsBefore = now >= drawEndsAt + RETRY ? 0 : rivals;
      rivals = 0;
      drawEndsAt = now + RETRY;
    }
    return random.nextInt(1 + 2 * Math.max(rivals++, rivalsBefore)) < Math.max(1, all.size());
  }

  private boolean fits(long bytes) {
    return bytes <= memory.recordRoomBytes(Use.WORKERS);
  }

  private void evict(Taker taker, long now) {
    if (taker.pool().key().polled()) {
      endEmpty(taker, now);
    } else {
      dismiss(taker, noRoomFor(taker.id()), now);
    }
    forgetIfUnused(taker.worker(), now);
    catalog.forgetIfUnused(taker.pool(), now);
  }

  private void forgetIfUnused(Worker worker, long now) {
    if (worker.takers().isEmpty()) {
      forget(worker.link(), now);
    }
  }
}
