package io.tidewater.server.net;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.transport.TransportException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a node's client connections, so that no crowd of one kind keeps the others out. Workers
 * leave a quarter, producers an eighth, and both together a sixteenth. A handshake does not say
 * what a client is, so its requests do. Thread-safe.
 */
final class Seats {
  /** A newcomer has this long to show what it is. */
  private static final long BYSTANDER_MILLIS_MIN = 250;

  private static final long SILENT_MILLIS_MIN = 5_000;
  private static final long WARNING_GAP_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(Seats.class);

  enum Role {
    /** It has sent nothing. */
    UNKNOWN,
    /** It follows the map or reports outcomes, and can as well dial again or elsewhere. */
    BYSTANDER,
    WORKER,
    PRODUCER,
    OPERATOR;

    static Role of(Message message) {
      return switch (message) {
        case ShardRequest.Enqueue _, ShardRequest.CloseBatch _, ShardRequest.ReleaseReceipts _ ->
            PRODUCER;
        case WorkerRequest.Subscribe _, WorkerRequest.Poll _ -> WORKER;
        case ControlRequest.FetchMap _,
            ControlRequest.AnnounceWorker _,
            ShardRequest.Settle _,
            ShardRequest.Move _,
            ShardRequest.FollowUp _ ->
            BYSTANDER;
        case ControlRequest _, ShardRequest _ -> OPERATOR;
        default -> BYSTANDER;
      };
    }
  }

  private final IntSupplier limit;
  private final LongSupplier millis;
  private final SequencedSet<Seat> silent = new LinkedHashSet<>();
  private final SequencedSet<Seat> bystanders = new LinkedHashSet<>();
  private int taken;
  private int workers;
  private int producers;
  private long turnedAway;
  private long warnAtMillis = Long.MIN_VALUE;

  Seats(IntSupplier limit, LongSupplier millis) {
    this.limit = limit;
    this.millis = millis;
  }

  synchronized int taken() {
    return taken;
  }

  /** In a full node it takes a silent client's or a bystander's. {@code evict} must not block. */
  synchronized Seat take(Consumer<TransportException> evict) throws TransportException {
    int seatsMax = limit.getAsInt();
    if (taken >= seatsMax) {
      TransportException full = busy("its limit of " + seatsMax + " client connections");
      Seat oldest = olderThan(SILENT_MILLIS_MIN, silent);
      oldest = oldest != null ? oldest : olderThan(BYSTANDER_MILLIS_MIN, bystanders);
      if (oldest == null) {
        throw full;
      }
      oldest.leave();
      oldest.evict.accept(full);
    }
    taken++;
    Seat seat = new Seat(evict);
    seat.count(1);
    return seat;
  }

  private @Nullable Seat olderThan(long millisMin, SequencedSet<Seat> seats) {
    return seats.isEmpty() || millis.getAsLong() - seats.getFirst().sinceMillis < millisMin
        ? null
        : seats.getFirst();
  }

  private TransportException busy(String limit) {
    turnedAway++;
    if (millis.getAsLong() >= warnAtMillis) {
      warnAtMillis = millis.getAsLong() + WARNING_GAP_MILLIS;
      LOG.warn("This node has {}, and has turned {} away since it started", limit, turnedAway);
    }
    return new TransportException(TransportException.Kind.BUSY, "the node has " + limit);
  }

  final class Seat {
    private final Consumer<TransportException> evict;
    private volatile Role role = Role.UNKNOWN;
    private long sinceMillis = millis.getAsLong();
    private boolean left;

    private Seat(Consumer<TransportException> evict) {
      this.evict = evict;
    }

    /** The first request that is not a bystander's decides for good. */
    void noteRequest(Message message) throws TransportException {
      if (role == Role.UNKNOWN || role == Role.BYSTANDER) {
        Role shown = Role.of(message);
        if (shown != role) {
          become(shown);
        }
      }
    }

    private void become(Role shown) throws TransportException {
      synchronized (Seats.this) {
        if (left) {
          return;
        }
        if (shown == Role.WORKER || shown == Role.PRODUCER) {
          int seatsMax = limit.getAsInt();
          boolean hasShare =
              shown == Role.WORKER
                  ? workers >= seatsMax - seatsMax / 4
                  : producers >= seatsMax - seatsMax / 8;
          if (hasShare || workers + producers >= seatsMax - seatsMax / 16) {
            throw busy(
                "%d workers and %d producers, and keeps the rest of its limit of %d for others"
                    .formatted(workers, producers, seatsMax));
          }
        }
        count(-1);
        role = shown;
        sinceMillis = millis.getAsLong();
        count(1);
      }
    }

    void leave() {
      synchronized (Seats.this) {
        if (!left) {
          left = true;
          taken--;
          count(-1);
        }
      }
    }

    private void count(int change) {
      switch (role) {
        case WORKER -> workers += change;
        case PRODUCER -> producers += change;
        case UNKNOWN, BYSTANDER -> {
          SequencedSet<Seat> alike = role == Role.UNKNOWN ? silent : bystanders;
          if (change > 0) {
            alike.add(this);
          } else {
            alike.remove(this);
          }
        }
        case OPERATOR -> {}
      }
    }
  }
}
