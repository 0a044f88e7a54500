package io.tidewater.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, and the hosts and network that live in it.
 *
 * <pre>{@code
 * World world = new World(seed);
 * Host<MyProgram> host = world.addHost(1, MyProgram::new);
 * host.start();
 * world.runUntil(() -> host.program().isReady(), 5_000);
 * host.powerLoss();
 * }</pre>
 */
public final class World {
  static final long MILLI = 1_000_000;

  private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Integer, Host<?>> hosts = new HashMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final Wires network = new Wires(this);
  private @Nullable Consumer<String> tracer;
  private long nowNanos;
  private long scheduled;
  private long fingerprint;
  private int runningHost;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Adds a host that is down until {@link Host#start}. */
  public <P extends Program> Host<P> addHost(int id, Program.Starter<P> starter) {
    Host<P> host = new Host<>(this, id, starter);
    if (hosts.putIfAbsent(id, host) != null) {
      throw new IllegalArgumentException("host " + id + " exists already");
    }
    return host;
  }

  public @Nullable Host<?> host(int id) {
    return hosts.get(id);
  }

  public Wires network() {
    return network;
  }

  public SplittableRandom random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public long nowNanos() {
    return nowNanos;
  }

  public long nowMillis() {
    return nowNanos / MILLI;
  }

  public void afterMillis(long millis, Runnable action) {
    afterNanos(millis * MILLI, action);
  }

  public void afterNanos(long nanos, Runnable action) {
    events.add(new Event(nowNanos + nanos, scheduled++, action));
  }

  /** Runs the check after every event. */
  public void checkAlways(Runnable invariant) {
    invariants.add(invariant);
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Tests the condition after every event, and returns whether it came to hold in time. */
  public boolean runUntil(BooleanSupplier condition, long millisMax) {
    long endNanos = nowNanos + millisMax * MILLI;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      events.remove();
      nowNanos = next.atNanos;
      fingerprint = fingerprint * 31 + nowNanos + next.order;
      next.action.run();
      for (int i = 0; i < invariants.size(); i++) {
        invariants.get(i).run();
      }
    }
    return true;
  }

  /** Like {@link #runUntil}, but fails if the time runs out. */
  public void await(String what, BooleanSupplier condition, long millisMax) {
    if (!runUntil(condition, millisMax)) {
      throw new AssertionError("waited " + millisMax + " ms in vain until " + what);
    }
  }

  /** A digest of the time and order of every event so far. Two runs of one seed agree on it. */
  public long fingerprint() {
    return fingerprint;
  }

  /** Sends a line for each message and fault to the sink, such as {@code System.out::println}. */
  public void traceTo(Consumer<String> sink) {
    tracer = sink;
  }

  public boolean isTracing() {
    return tracer != null;
  }

  public void trace(String line) {
    if (tracer != null) {
      tracer.accept(String.format(Locale.ROOT, "%10.3f %s", nowNanos / (double) MILLI, line));
    }
  }

  /** Traces a line under the name of the host whose code is running. */
  public void traceHere(String line) {
    trace("n" + runningHost + " " + line);
  }

  void enter(int host) {
    runningHost = host;
  }

  /** Notes that a rare path was reached. */
  public void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** Between a fifth of the mean and several times it. */
  long latencyNanos(long meanNanos) {
    return (long) (meanNanos * (0.2 + 0.8 * random.nextExponential()));
  }
}
