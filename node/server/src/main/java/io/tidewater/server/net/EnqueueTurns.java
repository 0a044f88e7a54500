package io.tidewater.server.net;

import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets senders' enqueues into the log tier by start-time fair queueing: of those that wait, the one
 * that has had the fewest bytes goes next. Every job needs {@link IntakeCredit}. A sender has room
 * of its own for a few unanswered bytes, and shares an {@link EnqueueWindow} for the rest. For the
 * log's thread.
 */
public final class EnqueueTurns {
  private static final long OWN_BYTES = 64 << 10;
  private static final long HEAVY_FOR_NANOS = 10_000_000_000L;

  /** With more than this waiting for its turn, a sender's socket is not read. */
  private static final long WAITING_BYTES_MAX = 512 << 10;

  private static final Comparator<Sender> BY_TURN =
      Comparator.<Sender>comparingLong(sender -> sender.turn).thenComparingLong(each -> each.id);

  private static final class Ticket {
    final ShardRequest.Enqueue request;
    final int shard;
    final int jobs;
    final long bytes;
    final long arrivedAtNanos;
    long windowBytes;
    long startedAtNanos;

    Ticket(ShardRequest.Enqueue request, long bytes, long nowNanos) {
      arrivedAtNanos = nowNanos;
      this.request = request;
      shard = request.shard();
      jobs = request.jobs().size();
      this.bytes = bytes;
    }
  }

  /** The jobs that were saved since the last such count, and their total time in queues. */
  record Saved(long jobs, long queuedNanos) {}

  private final LongSupplier nanoTime;
  private final EnqueueWindow window;
  private final IntakeCredit credit;

  /** The waiting senders whose next request fits in their own room. */
  private final NavigableSet<Sender> light = new TreeSet<>(BY_TURN);

  private final NavigableSet<Sender> heavy = new TreeSet<>(BY_TURN);

  /** Virtual time, in bytes. A sender that has been quiet begins here. */
  private long presentTurn;

  private long lastSenderId;
  private long lastLightId;
  private long savedJobs;
  private long queuedNanos;

  public EnqueueTurns(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    window = new EnqueueWindow(nanoTime.getAsLong());
    credit = new IntakeCredit(nanoTime.getAsLong());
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
    if (!credit.hasRoom()) {
      return null;
    }
    Sender first = light.isEmpty() ? null : light.first();
    if (heavy.isEmpty() || !window.hasRoom()) {
      return first;
    }
    return first != null && BY_TURN.compare(first, heavy.first()) < 0 ? first : heavy.first();
  }

  /** Call it at each tick. {@code unfinished} counts the jobs of the shards that are led here. */
  public void tick(boolean isShortOfCpu, long unfinished) {
    credit.review(isShortOfCpu, unfinished, nanoTime.getAsLong());
  }

  boolean isAnyWaiting() {
    return !light.isEmpty() || !heavy.isEmpty();
  }

  void setDrainAhead(boolean ahead) {
    window.setDrainAhead(ahead);
  }

  Saved takeSaved() {
    Saved saved = new Saved(savedJobs, queuedNanos);
    savedJobs = 0;
    queuedNanos = 0;
    return saved;
  }

  /** One connection's enqueues, which start in the order of their arrival. */
  public final class Sender {
    private final long id = ++lastSenderId;
    private final Consumer<ShardRequest.Enqueue> start;
    private final Runnable moved;
    private final ArrayDeque<Ticket> waiting = new ArrayDeque<>(0);
    private final OpenRequests<Ticket> started = new OpenRequests<>();
    private @Nullable NavigableSet<Sender> line;
    private long turn;
    private long startedBytes;
    private long waitingBytes;
    private long heavyUntilNanos = nanoTime.getAsLong();

    /** {@code moved} follows each request that leaves the line. */
    public Sender(Consumer<ShardRequest.Enqueue> start, Runnable moved) {
      this.start = start;
      this.moved = moved;
    }

    public void add(ShardRequest.Enqueue request, long bytes) {
      long now = nanoTime.getAsLong();
      Ticket ticket = new Ticket(request, bytes, now);
      boolean fits = startedBytes + waitingBytes + bytes <= OWN_BYTES;
      if (!fits) {
        heavyUntilNanos = now + HEAVY_FOR_NANOS;
        if (lastLightId == id) {
          window.forgetLightSender(now);
        }
      } else if (now - heavyUntilNanos >= 0) {
        lastLightId = id;
        window.servedLightSender(now);
      }
      if (line == null) {
        turn = Math.max(turn, presentTurn);
        // With nobody ahead of it, the usual request need not pass through a line.
        if (fits && credit.hasRoom() && next() == null) {
          admit(ticket, now);
          start.accept(request);
          return;
        }
      }
      waiting.add(ticket);
      waitingBytes += bytes;
      if (line == null) {
        joinLine();
      }
    }

    /** Only the time of a request that went through the log says how long that takes. */
    public void answered(long requestId, boolean throughLog) {
      Ticket ticket = started.remove(requestId);
      if (ticket == null) {
        return;
      }
      int jobs = ticket.jobs;
      credit.answered(jobs);
      window.release(ticket.windowBytes);
      startedBytes -= ticket.bytes;
      if (line != null) {
        joinLine();
      }
      if (throughLog) {
        long now = nanoTime.getAsLong();
        long tookNanos = now - ticket.startedAtNanos;
        long heldBytes = heavy.isEmpty() || !credit.hasRoom() ? 0 : ticket.windowBytes;
        savedJobs += jobs;
        queuedNanos += jobs * (ticket.startedAtNanos - ticket.arrivedAtNanos);
        queuedNanos += jobs * window.learn(ticket.shard, tookNanos, heldBytes, now);
      }
    }

    void forgetStarted() {
      started.values().forEach(ticket -> answered(ticket.request.requestId(), false));
    }

    boolean isBackedUp() {
      return waitingBytes > WAITING_BYTES_MAX;
    }

    /** Gives up the requests that have not started, and returns them. */
    List<ShardRequest.Enqueue> leave() {
      List<ShardRequest.Enqueue> dropped = waiting.stream().map(each -> each.request).toList();
      leaveLine();
      waiting.clear();
      waitingBytes = 0;
      return dropped;
    }

    private boolean fitsOwnRoom() {
      return startedBytes + waiting.element().bytes <= OWN_BYTES;
    }

    private void joinLine() {
      leaveLine();
      line = fitsOwnRoom() ? light : heavy;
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
      admit(ticket, nanoTime.getAsLong());
      if (!waiting.isEmpty()) {
        joinLine();
      }
      start.accept(ticket.request);
      moved.run();
    }

    private void admit(Ticket ticket, long nowNanos) {
      startedBytes += ticket.bytes;
      ticket.windowBytes = startedBytes <= OWN_BYTES ? 0 : ticket.bytes;
      ticket.startedAtNanos = nowNanos;
      window.take(ticket.windowBytes);
      credit.take(ticket.jobs);
      // Time stands still while a sender is passed over for want of room in the window.
      presentTurn =
          Math.max(presentTurn, heavy.isEmpty() ? turn : Math.min(turn, heavy.first().turn));
      turn += ticket.bytes;
      started.add(ticket.request.requestId(), ticket);
    }
  }
}
