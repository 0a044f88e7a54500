package io.tidewater.dispatch.state;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.platform.Invariant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The dispatcher's slots and bytes, summed from the things that hold them. */
public final class Recount {
  private enum Account {
    BYTES,
    BUFFERED_JOBS,
    LEASES,
    RUNNING_JOBS,
    ADOPTED_JOBS,
    BUSY_SLOTS,
    FREE_SLOTS,
    TAKERS_WITH_ROOM
  }

  private record Entry(Account account, Object owner) {}

  private record Balance(Entry entry, long counted, long booked) {}

  private final Map<Entry, Long> counted = new HashMap<>();

  public void add(Use use, long bytes) {
    count(Account.BYTES, use, bytes);
  }

  /** With its jobs. */
  public void add(Session session) {
    add(Use.SESSIONS, Session.BYTES);
    add(Use.CREDIT, session.creditBytes());
    session.openPulls().values().forEach(pull -> add(Use.BUFFER, pull.bytesMax()));
    for (HeldJob held : session.jobs().values()) {
      switch (held) {
        case Lease lease -> addLease(lease);
        case BufferedJob job -> {
          add(Use.BUFFER, job.weightBytes());
          count(Account.BUFFERED_JOBS, job.type(), job.relayed().isSuspect() ? 0 : 1);
        }
      }
    }
  }

  /** With its subscriptions and polls. */
  public void add(Worker worker) {
    add(Use.WORKERS, Worker.BYTES + (long) Worker.STRAY_BYTES * worker.strays().size());
    worker.strays().values().forEach(taker -> count(Account.BUSY_SLOTS, taker, 1));
    for (Taker taker : worker.takers().values()) {
      add(Use.WORKERS, Taker.bytesWith(taker.tag()));
      count(Account.FREE_SLOTS, taker.pool(), taker.freeSlots());
      count(Account.TAKERS_WITH_ROOM, taker.pool(), Math.min(1, taker.freeSlots()));
      if (taker.adoptions() != null) {
        taker.adoptions().recount(this);
      }
    }
  }

  void addAdopted(Claim claim) {
    add(Use.LEASES, Adoptions.JOB_BYTES);
    count(Account.ADOPTED_JOBS, claim.pool(), 1);
  }

  private void addLease(Lease lease) {
    add(Use.LEASES, Lease.BYTES);
    Stream.of(lease.extension(), lease.ending())
        .filter(Objects::nonNull)
        .forEach(report -> add(Use.LEASES, report.extraBytes()));
    count(Account.LEASES, lease.type(), 1);
    if (lease.running()) {
      count(Account.RUNNING_JOBS, lease.type(), 1);
      count(Account.RUNNING_JOBS, lease.claim().pool(), 1);
      count(Account.BUSY_SLOTS, lease.taker(), 1);
    }
  }

  public void check(Memory memory, Collection<JobQueue> queues) {
    for (Use use : Use.values()) {
      compare(Account.BYTES, use, memory.bytesOf(use));
    }
    for (JobQueue queue : queues) {
      for (JobType type : queue.types().values()) {
        compare(Account.BUFFERED_JOBS, type, type.buffered());
        compare(Account.LEASES, type, type.leases());
        compare(Account.RUNNING_JOBS, type, type.running());
      }
      for (Pool pool : queue.pools().values()) {
        compare(Account.RUNNING_JOBS, pool, pool.running());
        compare(Account.RUNNING_JOBS, pool, pool.controller().runs() - pool.controller().adopted());
        compare(Account.ADOPTED_JOBS, pool, pool.controller().adopted());
        compare(Account.FREE_SLOTS, pool, pool.freeSlots());
        compare(Account.TAKERS_WITH_ROOM, pool, pool.takersWithRoom());
        pool.takers().forEach(taker -> compare(Account.BUSY_SLOTS, taker, taker.busy()));
      }
    }
  }

  private void count(Account account, Object owner, long amount) {
    counted.merge(new Entry(account, owner), amount, Long::sum);
  }

  private void compare(Account account, Object owner, long booked) {
    var entry = new Entry(account, owner);
    var balance = new Balance(entry, counted.getOrDefault(entry, 0L), booked);
    Invariant.check(balance.counted == booked, "a running total equals its recount", balance);
  }
}
