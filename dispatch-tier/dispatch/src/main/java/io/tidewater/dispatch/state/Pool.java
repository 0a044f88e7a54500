package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Lag;
import io.tidewater.dispatch.policy.SlotController;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.TypeSet;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The subscriptions, or the polls, of one queue that list the same types. */
public final class Pool {
  public static final int BYTES = 1_024;

  private static final long SILENCE_MIN = 5 * Nanos.SECOND;

  /** No types means all. Lists are told apart by their digests. */
  public record Key(List<String> types, long digest, boolean polled) {
    public Key(List<String> types, boolean polled) {
      this(types, WorkerRequest.Poll.digestOf(types), polled);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && digest == key.digest && polled == key.polled;
    }

    @Override
    public int hashCode() {
      return 2 * Long.hashCode(digest) + (polled ? 1 : 0);
    }

    /** Each name comes with the claim that its type may make. */
    public long bytes() {
      long bytes = BYTES;
      for (String type : types) {
        bytes += 96 + type.length() + Claim.BYTES;
      }
      return bytes;
    }
  }

  private final JobQueue queue;
  private final Key key;
  private final PoolSlots slots = new PoolSlots(this);
  private final SlotController<TypeDemand> controller;
  private final DownstreamLine line = new DownstreamLine();

  /** In order of arrival. */
  private final SequencedSet<Taker> takers = new LinkedHashSet<>();

  private int running;
  private int failures;
  private int suspectSlots;
  private boolean suspectStartedLast;
  private int freeSlots;
  private long usedAt;
  private boolean hasStartedJobs;

  /** Whether the scheduler is to look at it in the next flush. */
  private boolean woken;

  private final Collection<String> types;

  /** Takers with free slots, longest unserved first, but for those in mid-turn. */
  private final Chain<Taker> ready = new Chain<>();

  /** Likewise, for those whose worker may have frozen, or lags behind its link. */
  private final Chain<Taker> doubtful = new Chain<>();

  /** Of the jobs that its takers were given, and their sockets have yet to take. */
  private long unsentBytes;

  public Pool(JobQueue queue, Key key, Lag lag) {
    controller = new SlotController<>(slots, lag);
    this.queue = queue;
    this.key = key;
    this.types = isSparse() ? key.types() : new HashSet<>(key.types());
  }

  public JobQueue queue() {
    return queue;
  }

  public Key key() {
    return key;
  }

  public PoolSlots slotCounts() {
    return slots;
  }

  public SlotController<TypeDemand> controller() {
    return controller;
  }

  public SequencedSet<Taker> takers() {
    return takers;
  }

  public int running() {
    return running;
  }

  public int suspectSlots() {
    return suspectSlots;
  }

  public boolean suspectStartedLast() {
    return suspectStartedLast;
  }

  public int freeSlots() {
    return freeSlots;
  }

  public DownstreamLine line() {
    return line;
  }

  public boolean hasStartedJobs() {
    return hasStartedJobs;
  }

  public long usedAt() {
    return usedAt;
  }

  /** Whether it has claims only for the types that its queue's {@link Matcher} brings. */
  public boolean isSparse() {
    return key.types() instanceof TypeSet;
  }

  /** Follows any gain in free slots. */
  void lookForTypes() {
    if (queue.matcher() != null && isSparse()) {
      queue.matcher().slotFreed(this);
    }
  }

  public boolean handles(String type) {
    return types.isEmpty() || types.contains(type);
  }

  public boolean takesEveryType() {
    return !isSparse() && types.isEmpty() && !takers.isEmpty();
  }

  /** For pollers this is an estimate: what they run, and what they are asking for. */
  public int slots() {
    return running + freeSlots;
  }

  /** False if it is on the {@link Agenda} already. */
  boolean enterAgenda() {
    boolean was = woken;
    woken = true;
    return !was;
  }

  public void leaveAgenda() {
    woken = false;
  }

  void countFreeSlots(int change) {
    freeSlots += change;
    Invariant.check(freeSlots >= 0, "only slots that were offered are withdrawn", queue.name());
  }

  void countSuspectSlots(int change) {
    suspectSlots += change;
    Invariant.check(suspectSlots >= 0, "a suspect leaves its slot once", queue.name());
  }

  int failures() {
    return failures;
  }

  void countFailure() {
    failures++;
  }

  void leaseStarted(Lease lease) {
    suspectStartedLast = lease.isSuspect();
    hasStartedJobs = true;
    running++;
  }

  void leaseStopped(long now) {
    running--;
    usedAt = now;
  }

  public void remove(Taker taker, long now) {
    takers.remove(taker);
    usedAt = now;
  }

  public boolean hasIdleWorker() {
    return freeSlots > 0 && !controller.hasWaiters();
  }

  /** A poller that has been away for over a second is gone. */
  public boolean isPolled(long now) {
    return key.polled() && (!takers.isEmpty() || now - usedAt <= Nanos.SECOND);
  }

  /** Pollers say nothing while they are full, so only a silence beyond their jobs' runs tells. */
  public boolean isSilent(long now) {
    return key.polled()
        && takers.isEmpty()
        && now - usedAt > SILENCE_MIN + 2 * controller.typicalRun();
  }

  public boolean isUnused() {
    return takers.isEmpty() && running == 0;
  }

  public long unsentBytes() {
    return unsentBytes;
  }

  public void countUnsent(long change) {
    unsentBytes += change;
  }

  public int takersWithRoom() {
    return ready.size() + doubtful.size();
  }

  public Stream<Taker> takersOfferingSlots() {
    return Stream.concat(ready.stream(), doubtful.stream());
  }

  /** Only while there is a free slot. */
  public Taker nextTaker() {
    return ready.isEmpty() ? doubtful.first() : ready.first();
  }

  /** Those that have been free longest, until their free slots add up to the given number. */
  public List<Taker> freeTakers(int slots) {
    List<Taker> found = new ArrayList<>();
    int lacking = slots;
    for (var next = ready.stream().iterator(); lacking > 0 && next.hasNext(); ) {
      Taker taker = next.next();
      found.add(taker);
      lacking -= taker.slots() - taker.busy();
    }
    return found;
  }

  void list(Taker taker, boolean isDoubtful) {
    (isDoubtful ? doubtful : ready).add(taker.inLine());
    lookForTypes();
  }

  void listFirst(Taker taker) {
    unlist(taker);
    ready.addFirst(taker.inLine());
  }

  void unlist(Taker taker) {
    ready.remove(taker.inLine());
    doubtful.remove(taker.inLine());
  }
}
