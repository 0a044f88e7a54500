package io.tidewater.platform;

import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One tier's count of its queues, and of its types in trouble. It is taken a slice at each tick, so
 * that no job waits for it, and reads only memory.
 */
public final class Census {
  private static final int SLICE_MIN = 256;
  private static final int SLICES = 100;

  private record Walk<T>(Iterator<T> rest, Consumer<T> visitor) {
    void visitNext() {
      visitor.accept(rest.next());
    }
  }

  private static final class Row {
    long unfinished;
    long delayed;
    long leased;
    long running;
    long buffered;
    long ageMillis;
    long meanRunMicros;
    Cause cause = Cause.NONE;
    boolean isBlocked;
    double enqueued;
    double completed;
    double failed;

    Reading named(TypeName name) {
      return new Reading(
          name,
          unfinished,
          delayed,
          leased,
          running,
          buffered,
          ageMillis,
          meanRunMicros,
          cause == Cause.NONE && isBlocked ? Cause.ORDER_KEYS : cause,
          enqueued,
          completed,
          failed);
    }
  }

  private final long nowMillis;
  private final ArrayDeque<Walk<?>> walks = new ArrayDeque<>();
  private final Map<String, Row> queues = new LinkedHashMap<>();
  private final Map<TypeName, Row> types = new LinkedHashMap<>();

  /** Takes the figures of the types that are not wanted. */
  private final Row unwanted = new Row();

  private int items;
  private volatile boolean taken;

  /** The {@code watched} types are counted even if they are in no trouble here. */
  public Census(Collection<TypeName> watched, long nowMillis) {
    this.nowMillis = nowMillis;
    watched.forEach(this::want);
  }

  /**
   * Later visits what the collection holds now, some of which may have left it by then. The walk
   * that was added last comes first, so a visitor may add one of its own.
   */
  public <T> void walk(Collection<T> all, Consumer<T> visitor) {
    items += all.size();
    walks.push(new Walk<>(new ArrayList<>(all).iterator(), visitor));
  }

  /** Takes one slice, and returns whether that was the last. */
  public boolean advance() {
    for (int left = Math.max(SLICE_MIN, items / SLICES); left > 0 && !walks.isEmpty(); ) {
      if (walks.element().rest().hasNext()) {
        walks.element().visitNext();
        left--;
      } else {
        walks.pop();
      }
    }
    taken = walks.isEmpty();
    return taken;
  }

  /** For any thread. */
  public boolean isTaken() {
    return taken;
  }

  /** A type's jobs are counted only once this has found it behind. 0 stands for no due job. */
  public void noteOldest(TypeName name, long dueAtMillis) {
    if (dueAtMillis > 0) {
      long ageMillis = nowMillis - dueAtMillis;
      Row queue = queueOf(name);
      queue.ageMillis = Math.max(queue.ageMillis, ageMillis);
      Row type = ageMillis > Reading.BEHIND_MILLIS ? want(name) : unwanted;
      type.ageMillis = Math.max(type.ageMillis, ageMillis);
    }
  }

  /** Likewise for a job that waits behind another of its order key. */
  public void noteBlocked(TypeName name, long dueAtMillis) {
    noteOldest(name, dueAtMillis);
    types.getOrDefault(name.whole(), unwanted).isBlocked = true;
  }

  public void addJobs(TypeName name, long unfinished, long delayed, long leased) {
    for (Row row : List.of(queueOf(name), types.getOrDefault(name.whole(), unwanted))) {
      row.unfinished += unfinished;
      row.delayed += delayed;
      row.leased += leased;
    }
  }

  public void addRates(TypeName name, double enqueued, double completed, double failed) {
    Row queue = queueOf(name);
    queue.enqueued += enqueued;
    queue.completed += completed;
    queue.failed += failed;
  }

  public void add(DispatchType seen) {
    TypeName name = seen.name();
    noteOldest(name, seen.oldestDueAtMillis());
    queueOf(name).running += seen.running();
    Row type = seen.cause() == Cause.NONE ? types.getOrDefault(name, unwanted) : want(name);
    // A type's limited tenants are seen apart from it.
    type.cause =
        new Cause.View(seen.cause(), seen.buffered(), seen.running())
            .combinedWith(new Cause.View(type.cause, type.buffered, type.running));
    type.running += seen.running();
    type.buffered += seen.buffered();
    type.meanRunMicros = Math.max(type.meanRunMicros, seen.meanRunMicros());
  }

  /** For any thread, once the last slice has been taken. */
  public Stream<Reading> readings() {
    return Stream.concat(
        queues.entrySet().stream()
            .map(row -> row.getValue().named(new TypeName(row.getKey(), TypeName.ANY))),
        types.entrySet().stream().map(row -> row.getValue().named(row.getKey())));
  }

  private Row want(TypeName name) {
    return types.computeIfAbsent(name.whole(), _ -> new Row());
  }

  private Row queueOf(TypeName name) {
    return queues.computeIfAbsent(name.queue(), _ -> new Row());
  }
}
