package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Chain;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.message.WorkerReply.Deliveries;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers a flush's jobs into one message a taker, and counts their bytes until they have left.
 *
 * <p>Free slots say nothing of what a link carries. So a pool may have only as much unsent as all
 * pools together leave free of half the memory. Workers whose links lag get half of that, and come
 * last, which leaves room for the others.
 */
public final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  private static final long STUCK_AFTER = Nanos.SECOND;

  private static final long LAGS_AFTER = 100 * Nanos.MILLI;

  /** The more jobs share a thin link at once, the longer each takes, until its lease runs out. */
  private static final long LAGGING_BYTES_MAX = 16 << 20;

  private final Memory memory;
  private final Agenda agenda;
  private final List<Taker> filled = new ArrayList<>();
  private final Chain<Worker> sending = new Chain<>();
  private final Set<Worker> closing = new LinkedHashSet<>();
  private ClusterMap map = ClusterMap.NONE;

  public Outbox(Memory memory, Agenda agenda) {
    this.memory = memory;
    this.agenda = agenda;
  }

  public void mapChanged(ClusterMap next) {
    map = next;
  }

  /** A confirmed change has reached every dispatcher, but perhaps not the caller's gateway. */
  private @Nullable String redrivePolicyOf(Lease lease) {
    if (!lease.taker().visibilityTimeouts() || lease.token().attempt() == 1) {
      return null;
    }
    Policy policy = SqsLabels.policyOf(lease.type().queue().name(), map);
    return Objects.requireNonNullElse(SqsLabels.redrivePolicy(policy), "");
  }

  /** Whether the pool's next taker may be given a job now. The pool must have a free slot. */
  public boolean hasRoomFor(Pool pool) {
    long room = memory.limitBytes() / 2 - memory.bytesOf(Use.UNSENT);
    if (pool.nextTaker().worker().isLagging()) {
      room = Math.min(room / 2, LAGGING_BYTES_MAX);
    }
    return pool.unsentBytes() == 0 || pool.unsentBytes() < room;
  }

  public void add(Lease lease, BufferedJob job, long now) {
    boolean expires = lease.startsBy() != Long.MAX_VALUE;
    Taker taker = lease.taker();
    Worker worker = taker.worker();
    if (taker.outbox() == null) {
      filled.add(taker);
    }
    var delivery =
        new Delivery(
            lease.token(),
            job.relayed().job(),
            lease.lengthMillis(),
            job.type().policy().maxRunMillis(),
            Suspects.turnMillisOf(lease, job, now),
            expires ? true : null,
            expires ? (lease.startsBy() - now) / Nanos.MILLI : null,
            redrivePolicyOf(lease));
    int bytes = job.weightBytes() - Lease.BYTES;
    memory.move(Use.BUFFER, Use.UNSENT, bytes);
    boolean limited = job.type().throttle().isLimited() || delivery.job().sequence() != null;
    int jobs = taker.addToOutbox(delivery, bytes, limited);
    if (worker.unsentBytes() == 0) {
      sending.add(worker.amongSending());
    }
    worker.queued(bytes, now);
    taker.pool().countUnsent(bytes);
    if (worker.isClogged()) {
      worker.takers().values().forEach(Taker::refresh);
    } else if (jobs % Taker.TURN_JOBS == 0 && !taker.pool().key().polled()) {
      taker.requeue();
    } else {
      taker.refresh();
    }
  }

  /**
   * Calls {@code answered} for each poll that got jobs. {@code clockMillis} is {@code now} on the
   * node's clock.
   */
  public void send(Consumer<Taker> answered, long now, long clockMillis) {
    for (Taker taker : filled) {
      List<Delivery> jobs = Objects.requireNonNull(taker.outbox());
      var deliveries = new Deliveries(taker.id(), jobs, Slack.millisOf(taker, jobs), clockMillis);
      Worker worker = taker.worker();
      int bytes = taker.outboxBytes();
      taker.clearOutbox();
      if (taker.pool().key().polled()) {
        answered.accept(taker);
      } else {
        taker.requeue();
      }
      worker.link().send(deliveries, () -> gone(worker, taker.pool(), bytes, now));
    }
    filled.clear();
  }

  /**
   * One stuck socket holds little, but many could keep their pool from its sound workers. Their
   * leases will expire. A link that is only slow is kept, as what it has carried would be wasted.
   */
  public void closeStuckLinks(long now) {
    long unsentBytes = memory.bytesOf(Use.UNSENT);
    if (unsentBytes < Math.min(memory.limitBytes() / 8, LAGGING_BYTES_MAX)) {
      return;
    }
    for (Worker worker : sending.stream().toList()) {
      worker.watchLink(LAGS_AFTER, now);
      if (unsentBytes >= memory.limitBytes() / 4 && worker.isStuck(STUCK_AFTER, now)) {
        LOG.warn(
            "Closing a worker's connection: it has left {} bytes unread", worker.unsentBytes());
        sending.remove(worker.amongSending());
        closing.add(worker);
        worker.link().close();
      }
    }
  }

  public void recount(Recount recount) {
    sending.stream().forEach(worker -> recount.add(Use.UNSENT, worker.unsentBytes()));
    closing.forEach(worker -> recount.add(Use.UNSENT, worker.unsentBytes()));
  }

  private void gone(Worker worker, Pool pool, int bytes, long sentAt) {
    boolean wasClogged = worker.isClogged();
    pool.countUnsent(-bytes);
    agenda.wake(pool);
    memory.free(Use.UNSENT, bytes);
    worker.sent(bytes, sentAt);
    if (worker.unsentBytes() == 0) {
      sending.remove(worker.amongSending());
      closing.remove(worker);
    }
    if (wasClogged) {
      worker.takers().values().forEach(agenda::refresh);
    }
  }
}
