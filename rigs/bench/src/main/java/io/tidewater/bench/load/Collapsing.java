package io.tidewater.bench.load;

import io.tidewater.bench.workload.Schedule;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A downstream that works on all its calls at once, and gets less done the further they are past
 * its knee. All calls advance alike, so processes share only their number and one running total.
 */
final class Collapsing {
  private static final long LOOK_EVERY_NANOS = 1_000_000;
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

  // Offsets in the shared state. PROGRESS is the work done for each call since the run began.
  private static final long LOCK = 0;
  private static final long UPDATED_AT = 8;
  private static final long PROGRESS = 16;
  private static final long CALLS = 24;

  interface Reply {
    void receive(boolean served);
  }

  private record Call(double doneAtProgress, double timesOutAt, Reply reply) {}

  private final Schedule capacity;
  private final Schedule knee;
  private final double timeoutNanos;
  private final MemorySegment state;

  /** This process's calls, which end in the order in which they came. */
  private final ArrayDeque<Call> calls = new ArrayDeque<>();

  Collapsing(Schedule capacity, Schedule knee, double timeoutSeconds, MemorySegment state) {
    this.capacity = capacity;
    this.knee = knee;
    this.timeoutNanos = timeoutSeconds * 1e9;
    this.state = state;
  }

  synchronized void call(Time time, Reply reply) {
    long now = time.nanos();
    calls.add(new Call(advance(now, 1) + 1, now + timeoutNanos, reply));
    if (calls.size() == 1) {
      time.at(now + LOOK_EVERY_NANOS, () -> look(time));
    }
  }

  private void look(Time time) {
    List<Runnable> replies = new ArrayList<>();
    synchronized (this) {
      long now = time.nanos();
      double progress = advance(now, 0);
      while (!calls.isEmpty()
          && (calls.element().doneAtProgress <= progress || calls.element().timesOutAt <= now)) {
        Call call = calls.remove();
        replies.add(() -> call.reply.receive(call.doneAtProgress <= progress));
      }
      advance(now, -replies.size());
      if (!calls.isEmpty()) {
        time.at(now + LOOK_EVERY_NANOS, () -> look(time));
      }
    }
    replies.forEach(Runnable::run);
  }

  /** Brings the progress up to now and returns it, and then changes the number of calls. */
  private double advance(long now, int change) {
    while (!WORD.compareAndSet(state, LOCK, 0L, 1L)) {
      Thread.onSpinWait();
    }
    long count = state.get(ValueLayout.JAVA_LONG, CALLS);
    long since = state.get(ValueLayout.JAVA_LONG, UPDATED_AT);
    double best = knee.at(now / 1e9);
    double crowding = Math.max(1, count / best);
    double perSecond = capacity.at(now / 1e9) / best / (crowding * crowding);
    double progress =
        state.get(ValueLayout.JAVA_DOUBLE, PROGRESS) + perSecond * Math.max(0, now - since) / 1e9;
    state.set(ValueLayout.JAVA_DOUBLE, PROGRESS, progress);
    state.set(ValueLayout.JAVA_LONG, UPDATED_AT, Math.max(since, now));
    state.set(ValueLayout.JAVA_LONG, CALLS, count + change);
    WORD.setVolatile(state, LOCK, 0L);
    return progress;
  }
}
