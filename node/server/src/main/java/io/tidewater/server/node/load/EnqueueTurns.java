package io.tidewater.server.node.load;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets senders' enqueues into the log tier by start-time fair queueing: of those that wait, the one
 * that has had the fewest bytes goes next. Every job needs the {@link Governor}'s credit. A sender
 * has room of its own for a few unanswered bytes, and shares the governor's window for the rest.
 * For the log's thread.
 */
public final class EnqueueTurns {
  private static final long OWN_BYTES = 64 << 10;

  /** How long a sender counts as heavy, and the window as shared with a light one. */
  private static final long REMEMBERED_NANOS = 10_000_000_000L;

  /** The delay that is allowed beyond twice the unloaded time, while light senders share it. */
  private static final long SHARED_QUEUEING_NANOS = 5_000_000;

  /** Among heavy senders alone it matters more that a slow sync costs no throughput. */
  private static final long QUEUEING_NANOS = 250_000_000;

  /** With more than this waiting for its turn, a sender's socket is not read. */
  private static final long WAITING_BYTES_MAX = 512 << 10;

  private static final Comparator<Sender> BY_TURN =
      Comparator.<Sender>comparingLong(sender -> sender.turn).thenComparingLong(each -> each.id);

  private final Clock clock;
  private final Governor governor;
  private final UnloadedTimes unloaded;

  /** The waiting senders whose next request fits in their own room. */
  private final NavigableSet<Sender> light = new TreeSet<>(BY_TURN);

  private final NavigableSet<Sender> heavy = new TreeSet<>(BY_TURN);

  /** Virtual time, in bytes. A sender that has been quiet begins here. */
  private long presentTurn;

  private long lastSenderId;
  private long lastLightId;
  private long sharedUntilNanos;
  private long usedWindowBytes;

  /** Once an epoch the window runs empty, or a standing queue would pass for unloaded. */
  private boolean emptiesWindow;

  public EnqueueTurns(Clock clock, Governor governor) {
    this.clock = clock;
    this.governor = governor;
    sharedUntilNanos = clock.monotonicNanos();
    unloaded = new UnloadedTimes(sharedUntilNanos);
  }

  /** Starts what there is room for, and returns whether there was any. */
  public boolean serve() {
    boolean any = false;
    for (Sender sender = next(); sender != null; sender = next()) {
      any = true;
      sender.startNext();
    }
    return any;
  }

  private @Nullable Sender next() {
    if (!governor.hasCredit()) {
      return null;
    }
    Sender first = light.isEmpty() ? null : light.first();
    if (heavy.isEmpty() || !windowHasRoom()) {
      return first;
    }
    return first != null && BY_TURN.compare(first, heavy.first()) < 0 ? first : heavy.first();
  }

  private boolean windowHasRoom() {
    emptiesWindow &= usedWindowBytes > 0;
    return !emptiesWindow && usedWindowBytes < governor.windowBytes();
  }

  public boolean isAnyWaiting() {
    return !light.isEmpty() || !heavy.isEmpty();
  }

  /** Learns from an enqueue that went through the log, and returns its time in queues. */
  private long timeSaved(Ticket ticket) {
    long now = clock.monotonicNanos();
    long tookNanos = now - ticket.startedAtNanos;
    long heldBytes = heavy.isEmpty() || !governor.hasCredit() ? 0 : ticket.windowBytes;
    if (unloaded.advanceTo(now)) {
      emptiesWindow = heldBytes > 0;
    }
    long usualNanos = 2 * unloaded.add(ticket.shard, tookNanos);
    long queueingNanos = now - sharedUntilNanos < 0 ? SHARED_QUEUEING_NANOS : QUEUEING_NANOS;
    governor.reviewWindow(tookNanos, usualNanos + queueingNanos, heldBytes, usedWindowBytes);
    return ticket.startedAtNanos - ticket.arrivedAtNanos + Math.max(0, tookNanos - usualNanos);
  }

  private static int savedJobsOf(@Nullable Message answer) {
    int saved = 0;
    if (answer instanceof ShardReply.Enqueued enqueued) {
      for (EnqueueResult result : enqueued.results()) {
        saved += result.status() == EnqueueResult.Status.SAVED ? 1 : 0;
      }
    }
    return saved;
  }

  /** One enqueue, from its arrival until its answer. */
  public final class Ticket {
    private final Sender sender;
    private final ShardRequest.Enqueue request;
    private final Consumer<ShardRequest.Enqueue> start;
    private final int shard;
    private final int jobs;
    private final long bytes;
    private final long arrivedAtNanos = clock.monotonicNanos();
    private long windowBytes;
    private long startedAtNanos;
    private boolean isOpen;

    private Ticket(
        Sender sender,
        ShardRequest.Enqueue request,
        long bytes,
        Consumer<ShardRequest.Enqueue> start) {
      this.sender = sender;
      this.request = request;
      this.bytes = bytes;
      this.start = start;
      shard = request.shard();
      jobs = request.jobs().size();
    }

    public void queue() {
      sender.add(this);
    }

    /** Frees its room, if it has started. The answer is null if none will come. */
    public void end(@Nullable Message answer) {
      if (isOpen) {
        isOpen = false;
        usedWindowBytes -= windowBytes;
        sender.release(bytes);
        int saved = savedJobsOf(answer);
        governor.answered(jobs, saved, saved == 0 ? 0 : timeSaved(this));
      }
    }
  }

  /** One connection's enqueues, which start in the order of their arrival. */
  public final class Sender {
    private final long id = ++lastSenderId;
    private final ArrayDeque<Ticket> waiting = new ArrayDeque<>(0);
    private @Nullable NavigableSet<Sender> line;
    private long turn;
    private long startedBytes;
    private long waitingBytes;
    private long heavyUntilNanos = clock.monotonicNanos();

    /** {@code start} is given the request in its turn, which may be within {@link Ticket#queue}. */
    public Ticket ticketFor(
        ShardRequest.Enqueue request, long bytes, Consumer<ShardRequest.Enqueue> start) {
      return new Ticket(this, request, bytes, start);
    }

    private void add(Ticket ticket) {
      long now = ticket.arrivedAtNanos;
      boolean fits = startedBytes + waitingBytes + ticket.bytes <= OWN_BYTES;
      if (!fits) {
        heavyUntilNanos = now + REMEMBERED_NANOS;
        // The last sender that seemed light was only starting.
        sharedUntilNanos = lastLightId == id ? now : sharedUntilNanos;
      } else if (now - heavyUntilNanos >= 0) {
        lastLightId = id;
        sharedUntilNanos = now + REMEMBERED_NANOS;
      }
      if (line == null) {
        turn = Math.max(turn, presentTurn);
        // With nobody ahead of it, the usual request need not pass through a line.
        if (fits && governor.hasCredit() && next() == null) {
          admit(ticket, now);
          ticket.start.accept(ticket.request);
          return;
        }
      }
      waiting.add(ticket);
      waitingBytes += ticket.bytes;
      if (line == null) {
        joinLine();
      }
    }

    private void release(long bytes) {
      startedBytes -= bytes;
      if (line != null) {
        joinLine();
      }
    }

    public boolean isBackedUp() {
      return waitingBytes > WAITING_BYTES_MAX;
    }

    /** Gives up the requests that have not started, and returns them. */
    public List<ShardRequest.Enqueue> leave() {
      List<ShardRequest.Enqueue> dropped = waiting.stream().map(each -> each.request).toList();
      leaveLine();
      waiting.clear();
      waitingBytes = 0;
      return dropped;
    }

    private void joinLine() {
      leaveLine();
      line = startedBytes + waiting.element().bytes <= OWN_BYTES ? light : heavy;
      line.add(this);
    }

    private void leaveLine() {
      if (line != null) {
        line.remove(this);
        line = null;
      }
    }

    private void startNext() {
      leaveLine();
      Ticket ticket = waiting.remove();
      waitingBytes -= ticket.bytes;
      admit(ticket, clock.monotonicNanos());
      if (!waiting.isEmpty()) {
        joinLine();
      }
      ticket.start.accept(ticket.request);
    }

    private void admit(Ticket ticket, long nowNanos) {
      startedBytes += ticket.bytes;
      ticket.windowBytes = startedBytes <= OWN_BYTES ? 0 : ticket.bytes;
      ticket.startedAtNanos = nowNanos;
      ticket.isOpen = true;
      usedWindowBytes += ticket.windowBytes;
      governor.started(ticket.jobs);
      // Time stands still while a sender is passed over for want of room in the window.
      presentTurn =
          Math.max(presentTurn, heavy.isEmpty() ? turn : Math.min(turn, heavy.first().turn));
      turn += ticket.bytes;
    }
  }
}
