package io.tidewater.dispatch.state;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.message.DispatchMessage.Loss;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The running leases that one crash would take down together: those of a connection, or of a poller
 * that gives its name. Unnamed pollers at an address count as one too, though they may be a whole
 * fleet behind a proxy, and so does a Java process that leases by hand.
 */
public final class Company {
  /** An expired lease, of this dispatcher or another. */
  public record Lost(
      long leaseId, String queue, JobKey job, long startedAt, long at, long lengthMillis) {
    public Lost(Lease lease, long at) {
      this(
          lease.token().leaseId(),
          lease.type().queue().name(),
          lease.key(),
          lease.startedAt(),
          at,
          lease.lengthMillis());
    }
  }

  /** A whole fleet's jobs may be lost a few times, and must not queue up at its one address. */
  private static final int LOSSES_TO_TAKE_TURNS = 4;

  /** How long a running suspect keeps others out. It grows fourfold with each further loss. */
  private static final long TURN = 5 * Nanos.SECOND;

  private final boolean mayBeFleet;

  /** Both in order of their start. */
  private final Chain<Lease> leases = new Chain<>();

  private final SequencedSet<Lease> suspects = new LinkedHashSet<>(0);
  private int polls;
  private long lastLossAt = Nanos.NEVER;
  private long lastSharedLossAt = Nanos.NEVER;

  /** The job that was last spared for leases that are all still open, and how often in a row. */
  private @Nullable JobKey spared;

  private int timesSpared;
  private long sparedLeaseId;
  private long sparedAt = Nanos.NEVER;

  public Company(boolean mayBeFleet) {
    this.mayBeFleet = mayBeFleet;
  }

  void countPolls(int change) {
    polls += change;
  }

  void add(Lease lease, Chain.Link<Lease> place) {
    leases.add(place);
    if (lease.isSuspect()) {
      suspects.add(lease);
    }
  }

  void remove(Lease lease, Chain.Link<Lease> place) {
    leases.remove(place);
    if (lease.startedAt() < sparedAt && !lease.key().equals(spared)) {
      spared = null;
    }
    if (lease.isSuspect()) {
      suspects.remove(lease);
    }
  }

  public int size() {
    return leases.size();
  }

  public boolean isAway() {
    return leases.isEmpty() && polls == 0;
  }

  /** How many suspects like this one may start here now, if so many may run together. */
  public int roomFor(BufferedJob job, boolean wasOnlyLate, int together, long now) {
    int losses = job.relayed().sharedLosses();
    if (!takesTurns(losses, wasOnlyLate)) {
      return together;
    }
    int room = together;
    for (var each = suspects.reversed().iterator(); room > 0 && each.hasNext(); ) {
      Lease other = each.next();
      if (takesTurns(other.sharedLosses(), other.wasOnlyLate())
          && now - other.startedAt() < turnOf(other)) {
        room = other.type().equals(job.type()) && other.sharedLosses() == losses ? room - 1 : 0;
      }
    }
    return room;
  }

  private boolean takesTurns(int losses, boolean wasOnlyLate) {
    return !mayBeFleet || (losses >= LOSSES_TO_TAKE_TURNS && !wasOnlyLate);
  }

  /** The turn has no end once a loss would be charged whatever its company. */
  public static long turnOf(Lease lease) {
    return lease.sharedLosses() >= Relayed.SHARED_LOSSES_MAX
        ? Long.MAX_VALUE
        : TURN << (2 * (lease.sharedLosses() - Relayed.LOSSES_OF_A_SUSPECT));
  }

  public void noteLoss(Lease lease, long at) {
    if (lastLossAt > lease.startedAt()) {
      lastSharedLossAt = Math.max(lastSharedLossAt, at);
    }
    lastLossAt = Math.max(lastLossAt, at);
  }

  long lastLossAt() {
    return lastLossAt;
  }

  /** For a lease that has stopped, and whose loss has been noted. */
  public Loss judge(Lost lost, long now) {
    return lastSharedLossAt > lost.startedAt ? Loss.SHARED : judgeByOpenLeases(lost, now);
  }

  Loss judgeByOpenLeases(Lost lost, long now) {
    List<Lease> open =
        leases.stream()
            .filter(any -> mayExplain(any, lost))
            .limit(Relayed.SHARED_LOSSES_MAX)
            .toList();
    if (open.isEmpty() || open.getFirst().startedAt() >= lost.at) {
      return Loss.OWN;
    }
    // In a fleet some short job is always open, which says nothing of a crash.
    long silence = mayBeFleet ? Lease.tellingSilence(lost.lengthMillis) : 0;
    if (now - open.getFirst().startedAt() < silence) {
      return Loss.NOT_YET_KNOWN;
    }
    return lost.leaseId == sparedLeaseId || trySpare(lost, open.size()) ? Loss.SHARED : Loss.OWN;
  }

  /**
   * Another queue's poller at the address may well be another process. Its lease counts only if it
   * is about to run out too, as it would after a crash of both.
   */
  private boolean mayExplain(Lease open, Lost lost) {
    return !mayBeFleet
        || open.type().queue().name().equals(lost.queue)
        || (open.deadline() - lost.at) / Nanos.MILLI <= lost.lengthMillis;
  }

  /** A run can crash its process only once, so each open lease explains one loss at most. */
  private boolean trySpare(Lost lost, int openLeases) {
    int times = lost.job.equals(spared) ? timesSpared : 0;
    if (times >= openLeases) {
      return false;
    }
    spared = lost.job;
    sparedLeaseId = lost.leaseId;
    timesSpared = times + 1;
    sparedAt = lost.at;
    return true;
  }
}
