package io.tidewater.server.net;

import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Lets senders' enqueues into the log tier in turns, within an {@link EnqueueWindow}. Each sender
 * may also have a little unanswered outside it, so a flood delays only itself. For the log's
 * thread.
 */
final class EnqueueTurns {
  private static final long LIGHT_BYTES_MAX = 64 << 10;
  private static final long HEAVY_FOR_NANOS = 10_000_000_000L;
  private static final long TURN_BYTES = 256 << 10;

  /** With more than this waiting for its turn, a sender's socket is not read. */
  private static final long WAITING_BYTES_MAX = 512 << 10;

  private static final class Ticket {
    final ShardRequest.Enqueue request;
    final long bytes;
    boolean inWindow;
    final long arrivedAtNanos;
    long startedAtNanos;

    Ticket(ShardRequest.Enqueue request, long bytes, long nowNanos) {
      arrivedAtNanos = nowNanos;
      this.request = request;
      this.bytes = bytes;
    }
  }

  /**
   * The jobs that were saved since the last such count, their total time in queues, and how many
   * sent any.
   */
  record Saved(long jobs, long queuedNanos, int senders) {}

  private final LongSupplier nanoTime;
  private final EnqueueWindow window;
  private final SequencedSet<Sender> line = new LinkedHashSet<>();
  private final ArrayDeque<Sender> relieved = new ArrayDeque<>();
  private long period = 1;
  private int senders;
  private long savedJobs;
  private long queuedNanos;

  EnqueueTurns(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    window = new EnqueueWindow(nanoTime.getAsLong());
  }

  /** Starts what the window has room for, and returns whether there was any. */
  boolean serve() {
    boolean any = false;
    while (!relieved.isEmpty()) {
      any |= relieved.remove().startLight();
    }
    while (!line.isEmpty() && window.hasRoom()) {
      any = true;
      Sender sender = line.getFirst();
      if (sender.turnBytes < TURN_BYTES) {
        sender.turnBytes += sender.startNext(true);
      } else {
        // A request that overran its turn is paid for in the next ones.
        sender.turnBytes -= TURN_BYTES;
        line.addLast(sender);
      }
      if (sender.waiting.isEmpty()) {
        sender.turnBytes = 0;
        line.remove(sender);
      }
    }
    return any;
  }

  void setDrainAhead(boolean ahead) {
    window.setDrainAhead(ahead);
  }

  Saved takeSaved() {
    Saved saved = new Saved(savedJobs, queuedNanos, senders);
    period++;
    senders = 0;
    savedJobs = 0;
    queuedNanos = 0;
    return saved;
  }

  /** One connection's enqueues, which start in the order of their arrival. */
  final class Sender {
    private final Consumer<ShardRequest.Enqueue> start;
    private final Runnable moved;
    private final ArrayDeque<Ticket> waiting = new ArrayDeque<>(0);
    private final Long2ObjectHashMap<Ticket> started = new Long2ObjectHashMap<>();
    private long startedBytes;
    private long waitingBytes;
    private long turnBytes;
    private long heardInPeriod;
    private long heavyUntilNanos = nanoTime.getAsLong();

    Sender(Consumer<ShardRequest.Enqueue> start, Runnable moved) {
      this.start = start;
      this.moved = moved;
    }

    void add(ShardRequest.Enqueue request, long bytes) {
      long now = nanoTime.getAsLong();
      senders += heardInPeriod == period ? 0 : 1;
      heardInPeriod = period;
      Ticket ticket = new Ticket(request, bytes, now);
      if (waitingBytes == 0 && isLight(ticket)) {
        if (now - heavyUntilNanos >= 0) {
          window.servedLightSender(now);
        }
        start(ticket, now);
        return;
      }
      heavyUntilNanos = now + HEAVY_FOR_NANOS;
      if (waitingBytes == 0) {
        line.add(this);
      }
      waiting.add(ticket);
      waitingBytes += bytes;
    }

    private boolean isLight(Ticket ticket) {
      return startedBytes + ticket.bytes <= LIGHT_BYTES_MAX;
    }

    /** Only the time of a request that went through the log says how long that takes. */
    void answered(long requestId, boolean throughLog) {
      Ticket ticket = started.remove(requestId);
      if (ticket == null) {
        return;
      }
      startedBytes -= ticket.bytes;
      long windowBytes = ticket.inWindow ? ticket.bytes : 0;
      window.release(windowBytes);
      if (waitingBytes > 0) {
        relieved.add(this);
      }
      if (throughLog) {
        long now = nanoTime.getAsLong();
        long tookNanos = now - ticket.startedAtNanos;
        int jobs = ticket.request.jobs().size();
        savedJobs += jobs;
        queuedNanos += jobs * (ticket.startedAtNanos - ticket.arrivedAtNanos);
        queuedNanos +=
            jobs
                * window.learn(
                    ticket.request.shard(), tookNanos, line.isEmpty() ? 0 : windowBytes, now);
      }
    }

    void forgetStarted() {
      List.copyOf(started.keySet()).forEach(requestId -> answered(requestId, false));
    }

    boolean isBackedUp() {
      return waitingBytes > WAITING_BYTES_MAX;
    }

    /** Gives up the requests that have not started, and returns them. */
    List<ShardRequest.Enqueue> leave() {
      List<ShardRequest.Enqueue> dropped = waiting.stream().map(each -> each.request).toList();
      if (!dropped.isEmpty()) {
        line.remove(this);
      }
      waiting.clear();
      waitingBytes = 0;
      return dropped;
    }

    /** A crowd of ordinary senders that a stall has put in line must not share one small window. */
    private boolean startLight() {
      boolean any = false;
      while (!waiting.isEmpty() && isLight(waiting.element())) {
        startNext(false);
        any = true;
      }
      if (any && waiting.isEmpty()) {
        line.remove(this);
      }
      return any;
    }

    /** Returns the bytes that it has started. */
    private long startNext(boolean inWindow) {
      Ticket ticket = waiting.remove();
      waitingBytes -= ticket.bytes;
      ticket.inWindow = inWindow;
      window.take(inWindow ? ticket.bytes : 0);
      start(ticket, nanoTime.getAsLong());
      moved.run();
      return ticket.bytes;
    }

    private void start(Ticket ticket, long nowNanos) {
      ticket.startedAtNanos = nowNanos;
      startedBytes += ticket.bytes;
      started.put(ticket.request.requestId(), ticket);
      start.accept(ticket.request);
    }
  }
}
