package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardClock;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Background;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the time at which a bulk change ends divide this shard's jobs. Those that came before a
 * bound was asked for have earlier times, and none that comes after a step has one. Restored jobs
 * and clocks that go back break that rule, so a {@link Note.Reach} also ties each bound to a place
 * in the log.
 */
public final class Bounds {
  /** A bound excludes its own millisecond, and a new payload may be given the next. */
  private static final long MARGIN_MILLIS = 2;

  private record Waiting(long untilMillis, Runnable action) {}

  private final Proposals proposals;
  private final Reaches reaches;
  private final ShardClock clock;
  private final Background background;
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::untilMillis));
  private long openedAtMillis;

  public Bounds(Proposals proposals, ShardClock clock, Background background) {
    this.proposals = proposals;
    reaches = new Reaches(proposals);
    this.clock = clock;
    this.background = background;
  }

  /** Until now another leader, or a split's parent, gave jobs their times. */
  public void open() {
    openedAtMillis = clock.monotonicMillis();
    clock.startFrom(proposals.notes().passedMillis());
  }

  public void give(Call call, ShardRequest.GetBound request) {
    Changes.Range range = proposals.range();
    if (range == null || range.lastHash() != request.lastHash()) {
      call.redirect();
      return;
    }
    Long taken = request.takenMillis();
    if (taken != null) {
      tie(call, request.queue(), taken);
      return;
    }
    long predecessorAheadMillis =
        Math.max(0, ShardClock.SKEW_MILLIS_MAX - (clock.monotonicMillis() - openedAtMillis));
    long bound =
        firstUnused(request.queue(), clock.wallMillis() + predecessorAheadMillis + MARGIN_MILLIS);
    proposals.afterCommit(
        () -> at(bound, () -> call.reply(new ShardReply.Bound(call.id(), bound))));
  }

  /** A clock that has gone back comes to the same times again. */
  private long firstUnused(String queue, long fromMillis) {
    long bound = fromMillis;
    while (reaches.of(Reaches.nameOf(queue, bound)) != null) {
      bound++;
    }
    return bound;
  }

  private void tie(Call call, String queue, long bound) {
    Runnable reply = () -> call.reply(new ShardReply.Bound(call.id(), bound));
    if (isFarAhead(bound)) {
      reply.run();
    } else {
      at(
          bound,
          () -> {
            reaches.begin(Reaches.nameOf(queue, bound), queue, bound);
            proposals.afterCommit(reply);
          });
    }
  }

  /** A sweep that names no end, or one that is far ahead, does not wait and has no reach. */
  public void whenPassed(ShardRequest.Sweep sweep, Consumer<Note.@Nullable Reach> step) {
    long bound = sweep.selection().toMillis();
    String queue = sweep.selection().queue();
    long name = Reaches.nameOf(sweep);
    Note.Reach known = reaches.of(name);
    if (known != null || sweep.dryRun() || sweep.operation().lists()) {
      step.accept(known);
      return;
    }
    Runnable begin =
        () -> {
          if (sweep.selection().keys().isEmpty()) {
            reaches.begin(name, queue, bound);
          }
          // A step sees only what is applied, and passes each job once.
          proposals.afterCommit(() -> step.accept(reaches.of(name)));
        };
    if (reaches.of(Reaches.nameOf(queue, bound)) != null) {
      notePassed(Math.min(bound, clock.wallMillis()));
      begin.run();
    } else if (isFarAhead(bound)) {
      step.accept(null);
    } else {
      at(
          bound,
          () -> {
            notePassed(bound);
            begin.run();
          });
    }
  }

  private void notePassed(long millis) {
    long logged = proposals.notes().passedMillis();
    if (logged < millis || logged > clock.wallMillis()) {
      proposals.note(new Note.TimePassed(millis));
    }
  }

  private boolean isFarAhead(long bound) {
    return bound > clock.wallMillis() + Limits.BOUND_AHEAD_MILLIS_MAX;
  }

  public void flush() {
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
