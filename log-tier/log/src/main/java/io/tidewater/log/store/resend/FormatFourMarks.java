package io.tidewater.log.store.resend;

import static io.tidewater.log.store.entry.Note.Cancelled.HASH_BITS;

import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Cluster format 4 had no {@link Note}s. This reads the marks that stood for them. */
public final class FormatFourMarks {
  private static final long FIRST_OF_RING = Long.MIN_VALUE + 1;
  private static final int RING_MARKS = 16;
  private static final long CANCELLED = FIRST_OF_RING + RING_MARKS;
  private static final long TIME_PASSED = CANCELLED + 1;

  private static final int JOBS_BITS = 24;

  /** Some of the latest SQS calls. A higher fence empties it. */
  private record Part(long fence, SortedLongs calls) {}

  private final SenderMarks senders;
  private final Map<Long, Part> ring = new TreeMap<>();

  private long ringSeenMillis;

  FormatFourMarks(SenderMarks senders) {
    this.senders = senders;
  }

  static boolean standsForNotes(Mark mark) {
    return standsForNotes(mark.sender());
  }

  public static boolean standsForNotes(long sender) {
    return sender >= FIRST_OF_RING && sender <= TIME_PASSED;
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
