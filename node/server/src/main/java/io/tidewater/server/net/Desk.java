package io.tidewater.server.net;

import io.tidewater.server.node.load.EnqueueTurns;
import io.tidewater.server.runtime.Strand;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the client links of one strand share. For that strand's thread. */
final class Desk {
  private static final int CONFIRMATION_TICKS = 5;

  private record Flush(ClientLink link, long tick) {}

  final Strand strand;
  final LongSupplier beatNanos;
  final Supplier<EnqueueTurns> turns;
  final LargeReplies largeReplies;

  /** Is told each delivery's slack. */
  final IntConsumer delivered;

  private final Set<ClientLink> watched = new LinkedHashSet<>();
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();
  private long ticks;

  Desk(
      Strand strand,
      LongSupplier beatNanos,
      Supplier<EnqueueTurns> turns,
      int largeReplies,
      IntConsumer delivered) {
    this.turns = turns;
    this.delivered = delivered;
    this.strand = strand;
    this.beatNanos = beatNanos;
    this.largeReplies = new LargeReplies(largeReplies);
  }

  /** Returns the tick at which the link will be told to flush. */
  long flushLater(ClientLink link) {
    flushes.add(new Flush(link, ticks + CONFIRMATION_TICKS));
    return ticks + CONFIRMATION_TICKS;
  }

  void tick() {
    ticks++;
    largeReplies.tick();
    while (!flushes.isEmpty() && flushes.element().tick() <= ticks) {
      flushes.remove().link().flushIfDue(ticks);
    }
    if (!watched.isEmpty()) {
      List<ClientLink> links = List.copyOf(watched);
      watched.clear();
      links.stream().filter(ClientLink::tick).forEach(watched::add);
    }
  }

  boolean isAtRest() {
    return watched.isEmpty() && flushes.isEmpty() && largeReplies.isAtRest();
  }

  void watch(ClientLink link) {
    watched.add(link);
  }
}
