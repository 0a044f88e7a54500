package io.tidewater.log.store.resend;

import static io.tidewater.log.store.entry.Note.Cancelled.HASH_BITS;

import io.tidewater.log.store.entry.Allowance;
import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Cluster format 4 has no {@link Note}s. This writes and reads the marks that stand for them. */
public final class FormatFourMarks {
  private static final long FIRST_OF_RING = Long.MIN_VALUE + 1;
  private static final int RING_MARKS = 16;
  private static final long CANCELLED = FIRST_OF_RING + RING_MARKS;
  private static final long TIME_PASSED = CANCELLED + 1;
  private static final int CALLS_PER_MARK = 4_096;
  private static final int JOBS_BITS = 24;
  private static final long[] NONE = {};

  /** Above any time in milliseconds, which is what the last release takes for a fence. */
  private static final long FENCE_MIN = 1L << 42;

  /** Some of the latest SQS calls. A higher fence empties it. */
  private record Part(long fence, SortedLongs calls) {}

  private final SenderMarks senders;
  private final Map<Long, Part> ring = new TreeMap<>();
  private long newest = FIRST_OF_RING;
  private long ringSeenMillis;

  FormatFourMarks(SenderMarks senders) {
    this.senders = senders;
  }

  static boolean standsForNotes(Mark mark) {
    return mark.sender() >= FIRST_OF_RING && mark.sender() <= TIME_PASSED;
  }

  public Mark markFor(Note note) {
    return switch (note) {
      case Note.BulkCall call ->
          new Mark(call.call(), call.latestTry(), (call.step() << JOBS_BITS) + call.jobs(), NONE);
      case Note.TimePassed(long millis) -> new Mark(TIME_PASSED, millis, 0, NONE);
      case Note.Cancelled(long round, long bits) ->
          new Mark(CANCELLED, 0, 0, new long[] {(round << HASH_BITS) | bits});
      case Note.CancelsDropped(long round) -> new Mark(CANCELLED, round << HASH_BITS, 0, NONE);
      case Note.SqsSend send -> inRing(send);
      case Allowance _, Note.Numbered _, Note.TurnsShared _, Note.Ended _ ->
          throw new IllegalArgumentException("format 4 has no " + note);
    };
  }

  /** The job's number keeps a fence above those that only followers still have. */
  private Mark inRing(Note.SqsSend send) {
    Part part = ring.get(newest);
    long[] calls = {send.call()};
    if (part != null && part.calls.size() < CALLS_PER_MARK) {
      return new Mark(newest, 0, part.fence, calls);
    }
    long fence = Math.max(part == null ? 0 : part.fence + 1, FENCE_MIN + send.sequence());
    return new Mark(FIRST_OF_RING + (newest - FIRST_OF_RING + 1) % RING_MARKS, 0, fence, calls);
  }

  List<Note> read(Mark mark, long nowMillis) {
    List<Note> notes = new ArrayList<>();
    if (mark.sender() == TIME_PASSED) {
      notes.add(new Note.TimePassed(mark.floor()));
    } else if (mark.sender() == CANCELLED) {
      if (mark.floor() > 0) {
        notes.add(new Note.CancelsDropped(mark.floor() >> HASH_BITS));
      }
      for (long serial : mark.serials()) {
        notes.add(new Note.Cancelled(serial >> HASH_BITS, Note.Cancelled.bitsOf(serial)));
      }
    } else {
      addToRing(mark);
      ringSeenMillis = nowMillis;
    }
    return notes;
  }

  private void addToRing(Mark mark) {
    Part latest = ring.get(newest);
    newest = latest == null || mark.fence() > latest.fence ? mark.sender() : newest;
    Part part = ring.get(mark.sender());
    if (part == null || mark.fence() > part.fence) {
      part = new Part(mark.fence(), new SortedLongs());
      ring.put(mark.sender(), part);
    }
    if (mark.fence() == part.fence) {
      for (long call : mark.serials()) {
        part.calls.add(call);
      }
    }
  }

  public boolean hasSqsCall(long call) {
    return !ring.isEmpty() && ring.values().stream().anyMatch(part -> part.calls.contains(call));
  }

  /** Its mark cannot be told from a sender's. */
  Note.BulkCall bulkCall(long call) {
    long fence = senders.fenceOf(call);
    int jobs = (int) (fence & ((1 << JOBS_BITS) - 1));
    return new Note.BulkCall(call, senders.floorOf(call), fence >> JOBS_BITS, jobs, Long.MAX_VALUE);
  }

  List<Mark> ring() {
    List<Mark> marks = new ArrayList<>();
    ring.forEach((id, part) -> marks.add(new Mark(id, 0, part.fence, part.calls.toArray())));
    return marks;
  }

  void forgetOld(long nowMillis) {
    if (!ring.isEmpty() && nowMillis - ringSeenMillis > SenderMarks.KEEP_MILLIS) {
      ring.clear();
    }
  }
}
