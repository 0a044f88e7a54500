package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;

import io.tidewater.transport.SpareTurn;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a server holds and has answered. Thread-safe. */
public final class HttpTraffic {
  /** A reply may take one such part of the room left, so large ones never shut out small ones. */
  private static final int FILE_ROOM_PARTS = 8;

  private static final long HEAP_BYTES_PER_HUGE_TURN = 400 << 20;

  final AtomicLong unsentBytes = new AtomicLong();
  final AtomicLong spooledReplyBytes = new AtomicLong();
  final SpareTurn spareReply = new SpareTurn();
  final AtomicInteger connections = new AtomicInteger();

  final Strangers strangers = new Strangers();

  /** For bodies whose senders may have no token. */
  final BodyBudget strangersBodies;

  /** Each kind's budget lets one request overdraw, and a small heap has no room for two such. */
  final BodyBudget hugeWork;

  final BodyBudget spooled = BodyBudget.withTurnsForAll(HttpLimits.SPOOL_BYTES);
  final BodyBudget strangersSpooled = new BodyBudget(HttpLimits.SPOOL_BYTES);

  /** When the cluster last failed to answer a listing. */
  final AtomicLong listingFailedAtNanos = new AtomicLong(System.nanoTime());

  /** For bodies that take several reads, and so are held at their senders' pace. */
  private final Map<Route.Kind, BodyBudget> bodies = new EnumMap<>(Route.Kind.class);

  /** For what whole requests become. */
  private final Map<Route.Kind, BodyBudget> work = new EnumMap<>(Route.Kind.class);

  private final Map<Integer, LongAdder> replies = new ConcurrentHashMap<>();

  private final long bufferBytes;

  HttpTraffic(long bufferBytes) {
    this.bufferBytes = bufferBytes;
    for (Route.Kind kind : Route.Kind.values()) {
      long bytes = kind == Route.Kind.ENQUEUE ? bufferBytes : bufferBytes / 4;
      bodies.put(kind, new BodyBudget(bytes));
      work.put(kind, new BodyBudget(bytes));
    }
    strangersBodies = new BodyBudget(bufferBytes / 2);
    int hugeTurns = (int) Math.min(4, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_HUGE_TURN);
    hugeWork = new BodyBudget(2 * bufferBytes, new SpareTurn(hugeTurns));
  }

  public int connections() {
    return connections.get();
  }

  public long bufferedBytes() {
    return Stream.concat(bodies.values().stream(), work.values().stream())
            .mapToLong(BodyBudget::usedBytes)
            .sum()
        + strangersBodies.usedBytes()
        + unsentBytes.get();
  }

  public Map<Integer, Long> repliesByStatus() {
    return replies.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }

  boolean isFullOfReplies() {
    return unsentBytes.get() > bufferBytes;
  }

  /** Half of what would fit now, as others may come first. */
  long replyRoomBytes() {
    return isFullOfReplies() ? fileRoomBytes() / 2 : Long.MAX_VALUE;
  }

  synchronized boolean takeFileRoom(int bytes) {
    boolean fits = bytes <= fileRoomBytes();
    spooledReplyBytes.addAndGet(fits ? bytes : 0);
    return fits;
  }

  private long fileRoomBytes() {
    return (HttpLimits.SPOOL_BYTES - spooledReplyBytes.get()) / FILE_ROOM_PARTS;
  }

  BodyBudget bodiesOf(Route.Kind kind) {
    return requireNonNull(bodies.get(kind));
  }

  BodyBudget workOf(Route.Kind kind) {
    return requireNonNull(work.get(kind));
  }

  void countReply(int status) {
    replies.computeIfAbsent(status, _ -> new LongAdder()).increment();
  }
}
