package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Background;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * Makes the time at which a bulk change ends divide this shard's jobs. Those that came before a
 * bound was asked for have earlier times, and none that comes after a step has one.
 */
final class Bounds {
  /** A bound excludes its own millisecond, and a new payload may be given the next. */
  private static final long MARGIN_MILLIS = 2;

  private record Waiting(long untilMillis, Runnable action) {}

  private final Proposals proposals;

  private final ShardClock clock;
  private final Background background;
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::untilMillis));
  private long openedAtMillis;

  Bounds(Proposals proposals, ShardClock clock, Background background) {
    this.proposals = proposals;

    this.clock = clock;
    this.background = background;
  }

  /** Until now another leader, or a split's parent, gave jobs their times. */
  void open() {
    openedAtMillis = clock.monotonicMillis();
    clock.startFrom(proposals.notes().passedMillis());
  }

  void give(Call call, ShardRequest.GetBound request) {
    Changes.Range range = proposals.range();
    if (range == null || range.lastHash() != request.lastHash()) {
      call.redirect();
      return;
    }
    long predecessorAheadMillis =
        Math.max(0, ShardClock.SKEW_MILLIS_MAX - (clock.monotonicMillis() - openedAtMillis));
    long bound = clock.wallMillis() + predecessorAheadMillis + MARGIN_MILLIS;
    proposals.afterCommit(
        () -> at(bound, () -> call.reply(new ShardReply.Bound(call.id(), bound))));
  }

  /** A sweep that names no end, or one that is far ahead, does not wait. */
  void whenPassed(ShardRequest.Sweep sweep, Runnable step) {
    long bound = sweep.selection().toMillis();
    if (sweep.dryRun()
        || sweep.operation().lists()
        || bound > clock.wallMillis() + Limits.BOUND_AHEAD_MILLIS_MAX) {
      step.run();
      return;
    }
    at(
        bound,
        () -> {
          long logged = proposals.notes().passedMillis();
          if (logged < bound || logged > clock.wallMillis()) {
            proposals.note(new Note.TimePassed(bound));
          }
          step.run();
        });
  }

  void flush() {
    while (!waiting.isEmpty() && waiting.element().untilMillis <= clock.wallMillis()) {
      waiting.remove().action.run();
    }
    if (!waiting.isEmpty()) {
      wakeAt(waiting.element().untilMillis);
    }
  }

  private void at(long millis, Runnable action) {
    if (millis <= clock.wallMillis()) {
      action.run();
    } else {
      waiting.add(new Waiting(millis, action));
      wakeAt(millis);
    }
  }

  private void wakeAt(long millis) {
    background.flushWithin(TimeUnit.MILLISECONDS.toNanos(millis - clock.wallMillis()));
  }
}
