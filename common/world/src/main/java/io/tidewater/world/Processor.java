package io.tidewater.world;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A host's CPU. While work has no cost, events run at once. Otherwise they run in rounds, as on a
 * real node: all that has come from peers and the disk, then as many of the clients', then a flush.
 */
final class Processor {
  private record Waiting(Runnable event, long sinceNanos) {}

  private final World world;
  private final LongSupplier costNanos;
  private final Consumer<Runnable> program;
  private final Runnable flush;
  private final ArrayDeque<Waiting> ofClients = new ArrayDeque<>();
  private final ArrayDeque<Runnable> others = new ArrayDeque<>();
  private final ArrayDeque<Runnable> round = new ArrayDeque<>();
  private boolean inRound;
  private long owedNanos;
  private long busyNanos;
  private long busyTakenAtNanos;

  Processor(World world, LongSupplier costNanos, Consumer<Runnable> program, Runnable flush) {
    this.world = world;
    this.costNanos = costNanos;
    this.program = program;
    this.flush = flush;
    busyTakenAtNanos = world.nowNanos();
  }

  boolean isInRound() {
    return inRound;
  }

  long lagNanos() {
    return ofClients.isEmpty() ? 0 : world.nowNanos() - ofClients.element().sinceNanos();
  }

  double takeBusyShare() {
    double share = (double) busyNanos / Math.max(1, world.nowNanos() - busyTakenAtNanos);
    busyNanos = 0;
    busyTakenAtNanos = world.nowNanos();
    return Math.min(1, share);
  }

  void spend(long nanos) {
    owedNanos += costNanos.getAsLong() == 0 ? 0 : nanos;
  }

  void submit(Runnable event, boolean isFromClient) {
    if (!inRound && costNanos.getAsLong() == 0) {
      program.accept(event);
      return;
    }
    if (isFromClient) {
      ofClients.add(new Waiting(event, world.nowNanos()));
    } else {
      others.add(event);
    }
    if (!inRound) {
      startRound();
    }
  }

  private void startRound() {
    int clientsShare = Math.min(ofClients.size(), Math.max(1, others.size()));
    round.addAll(others);
    others.clear();
    for (int i = 0; i < clientsShare; i++) {
      round.add(ofClients.remove().event());
    }
    inRound = !round.isEmpty();
    if (inRound) {
      runNext();
    }
  }

  private void runNext() {
    Runnable event = round.poll();
    if (event == null) {
      flush.run();
      startRound();
    } else {
      busyNanos += costNanos.getAsLong();
      world.afterNanos(costNanos.getAsLong(), this::payAndRunNext);
      program.accept(event);
    }
  }

  private void payAndRunNext() {
    long nanos = owedNanos;
    owedNanos = 0;
    busyNanos += nanos;
    if (nanos == 0) {
      runNext();
    } else {
      world.afterNanos(nanos, this::runNext);
    }
  }
}
