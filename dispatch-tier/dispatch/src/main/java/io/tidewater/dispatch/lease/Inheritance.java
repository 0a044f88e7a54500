package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Adoptions;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Session;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The leases that shards say are open without this dispatcher. Pollers tell it nothing of what they
 * run, so their pools adopt those that no subscribed worker has spoken for.
 */
public final class Inheritance {
  private static final int BYTES_PER_TYPE = 128;

  /** By then a shard's next leader has found its leases, and has named any that are open. */
  private static final long OUTLASTS_ROUND_BY = 500 * Nanos.MILLI;

  private final Memory memory;
  private final Catalog catalog;
  private final Map<Session, List<ForeignLeases>> told = new LinkedHashMap<>();
  private final Map<Pool, Adoptions> adoptions = new LinkedHashMap<>();
  private final Map<Session, Long> forgetAt = new LinkedHashMap<>();
  private long bytes;
  private long poolsSeen;
  private boolean changed;

  public Inheritance(Memory memory, Catalog catalog) {
    this.memory = memory;
    this.catalog = catalog;
  }

  /** Without the memory for them, it goes on as if there were none. */
  public void replace(Session session, List<ForeignLeases> leases) {
    forget(session);
    long more = bytesOf(leases);
    if (more > 0 && bytes + more <= budgetBytes() && memory.tryTake(Use.SESSIONS, more)) {
      bytes += more;
      told.put(session, leases);
      changed = true;
    }
  }

  /** The session's buffered jobs may start in its next round before that has told anything. */
  public void roundEnded(Session session, long now) {
    if (told.containsKey(session)) {
      forgetAt.put(session, now + OUTLASTS_ROUND_BY);
    }
  }

  private void forget(Session session) {
    forgetAt.remove(session);
    List<ForeignLeases> old = told.remove(session);
    if (old != null) {
      bytes -= bytesOf(old);
      memory.free(Use.SESSIONS, bytesOf(old));
      changed = true;
    }
  }

  public List<ForeignLeases> all() {
    return told.values().stream().flatMap(List::stream).toList();
  }

  public Set<TypeName> types() {
    return all().stream().map(ForeignLeases::name).collect(Collectors.toSet());
  }

  /** Has the next flush follow the workers that have come and gone. */
  public void reviewSoon() {
    changed = true;
  }

  /** Precedes the scheduler, which would give a hung type the free polls at once. */
  public void flush(long now) {
    if (!forgetAt.isEmpty()) {
      forgetAt.keySet().stream()
          .filter(session -> now >= forgetAt.getOrDefault(session, now))
          .toList()
          .forEach(this::forget);
    }
    if ((told.isEmpty() && adoptions.isEmpty()) || (!changed && poolsSeen == catalog.poolsMade())) {
      return;
    }
    changed = false;
    poolsSeen = catalog.poolsMade();
    Map<Pool, Map<String, Integer>> shares = divide();
    shares
        .keySet()
        .forEach(pool -> adoptions.computeIfAbsent(pool, _ -> new Adoptions(pool, memory)));
    adoptions.forEach((pool, adopted) ->
        adopted.setForeign(
            shares.getOrDefault(pool, Map.of()),
            type -> catalog.spareType(pool.queue(), type, now),
            now));
    adoptions.keySet().retainAll(shares.keySet());
  }

  public void recount(Recount recount) {
    recount.add(Use.SESSIONS, bytesOf(all()));
    adoptions.values().forEach(adopted -> adopted.recount(recount));
  }

  private Map<Pool, Map<String, Integer>> divide() {
    Map<JobQueue, Map<String, Integer>> byQueue = new LinkedHashMap<>();
    for (ForeignLeases leases : all()) {
      JobQueue queue = catalog.find(leases.name().queue());
      if (queue != null) {
        byQueue
            .computeIfAbsent(queue, _ -> new LinkedHashMap<>())
            .merge(leases.name().type(), leases.count(), Integer::sum);
      }
    }
    Map<Pool, Map<String, Integer>> shares = new LinkedHashMap<>();
    long room = budgetBytes() / Adoptions.JOB_BYTES;
    for (var queue : byQueue.entrySet()) {
      Adoptions.attribute(queue.getKey(), queue.getValue(), (_, _, _) -> {});
      List<Pool> polled =
          queue.getKey().pools().values().stream().filter(pool -> pool.key().polled()).toList();
      for (var type : queue.getValue().entrySet()) {
        Pool pool =
            polled.stream().filter(any -> any.handles(type.getKey())).findFirst().orElse(null);
        if (pool != null) {
          int count = (int) Math.min(type.getValue(), room);
          room -= count;
          shares.computeIfAbsent(pool, _ -> new LinkedHashMap<>()).put(type.getKey(), count);
        }
      }
    }
    return shares;
  }

  /** For what it is told, and as much again for what it adopts. */
  private long budgetBytes() {
    return memory.limitBytes() / 32;
  }

  private static long bytesOf(List<ForeignLeases> leases) {
    return leases.stream().mapToLong(each -> BYTES_PER_TYPE + each.name().sizeBytes()).sum();
  }
}
