package io.tidewater.log.store.resend;

import static io.tidewater.log.store.entry.Note.Cancelled.HASH_BITS;

import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table of all marks. Most are {@link SenderMarks}, but cluster format 4 had no other {@link
 * Note}s, and some marks stood for those.
 */
public final class FormatFourMarks implements ShardTable<Mark> {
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

  public FormatFourMarks(SenderMarks senders) {
    this.senders = senders;
  }

  public static boolean standsForNotes(Mark mark) {
    return standsForNotes(mark.sender());
  }

  public static boolean standsForNotes(long sender) {
    return sender >= FIRST_OF_RING && sender <= TIME_PASSED;
  }

  @Override
  public void apply(Mark mark, long nowMillis) {
    if (!standsForNotes(mark)) {
      senders.apply(mark, nowMillis);
    } else if (mark.sender() < CANCELLED) {
      addToRing(mark);
      ringSeenMillis = nowMillis;
    }
  }

  /** The rows of other tables that the mark stands for. */
  public List<Note> notesIn(Mark mark) {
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

  @Override
  public List<Mark> rows() {
    List<Mark> marks = senders.all();
    ring.forEach((id, part) -> marks.add(new Mark(id, 0, part.fence, part.calls.toArray())));
    return marks;
  }

  @Override
  public void forgetOld(long nowMillis) {
    senders.forgetOld(nowMillis);
    if (!ring.isEmpty() && nowMillis - ringSeenMillis > SenderMarks.KEEP_MILLIS) {
      ring.clear();
    }
  }
}
