package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Allowance;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What memory holds of a shard's marks and {@link Note}s. {@link SqsCalls} has the SQS sends. */
public final class Notes {
  private static final int REACHES_MAX = 2_048;

  /** All of it, for a checkpoint or a peer. */
  public record Stored(List<Changes.Mark> marks, List<Note> notes) {}

  private final SenderMarks marks = new SenderMarks();
  private final FormatFourMarks formatFour = new FormatFourMarks(marks);
  private final RecentBulkCalls bulkCalls = new RecentBulkCalls();
  private final Set<Note.Cancelled> cancelled = new LinkedHashSet<>();
  private final Map<String, Allowance> allowances = new LinkedHashMap<>();
  private final SequencedMap<Long, Note.Reach> reaches = new LinkedHashMap<>();
  private final Map<String, Long> uses = new LinkedHashMap<>();
  private long droppedBelowRound;
  private long passedMillis;
  private long numberedBelow;
  private long turnsShared;
  private long endedBelow;

  public Notes copy(long nowMillis) {
    Notes copy = new Notes();
    Stored all = stored();
    all.marks.forEach(mark -> copy.apply(mark, nowMillis));
    all.notes.forEach(note -> copy.apply(note, nowMillis));
    return copy;
  }

  public void apply(Changes.Mark mark, long nowMillis) {
    if (FormatFourMarks.standsForNotes(mark)) {
      formatFour.read(mark, nowMillis).forEach(note -> apply(note, nowMillis));
    } else {
      marks.apply(mark, nowMillis);
    }
  }

  public void apply(Note note, long nowMillis) {
    switch (note) {
      case Note.BulkCall call -> bulkCalls.apply(bulkCall(call.call()).and(call), nowMillis);
      case Note.TimePassed(long millis) -> passedMillis = millis;
      case Note.Cancelled job -> {
        if (job.round() >= droppedBelowRound) {
          cancelled.add(job);
        }
      }
      case Note.CancelsDropped(long round) -> {
        droppedBelowRound = Math.max(droppedBelowRound, round);
        cancelled.removeIf(job -> job.round() < round);
      }
      case Note.Reach reach -> {
        reaches.putLast(reach.name(), reach);
        if (reaches.size() > REACHES_MAX) {
          reaches.pollFirstEntry();
        }
      }
      case Note.SqsSend _, Note.Kept _, Note.RangeEnd _, Note.Successor _, Note.RestoredPart _ -> {}
      case Note.Used use ->
          uses.compute(use.queue(), (_, _) -> use.atMillis() == 0 ? null : use.atMillis());
      case Note.Numbered(long below) -> numberedBelow = Math.max(numberedBelow, below);
      case Note.TurnsShared(long queueBits) -> turnsShared |= queueBits;
      case Note.Ended ended -> endedBelow = Math.max(endedBelow, ended.below());
      case Allowance next ->
          allowances.compute(next.queue(), (_, _) -> next.isNone() ? null : next);
    }
  }

  public void forgetOld(long nowMillis) {
    marks.forgetOld(nowMillis);
    bulkCalls.forgetOld(nowMillis);
    formatFour.forgetOld(nowMillis);
  }

  public SenderMarks marks() {
    return marks;
  }

  public FormatFourMarks formatFour() {
    return formatFour;
  }

  /** One that is not known has had no tries, and has no end. */
  public Note.BulkCall bulkCall(long call) {
    Note.BulkCall known = bulkCalls.get(call);
    return known != null ? known : formatFour.bulkCall(call);
  }

  public List<Note.Cancelled> cancelled() {
    return List.copyOf(cancelled);
  }

  public long droppedBelowRound() {
    return droppedBelowRound;
  }

  public Note.@Nullable Reach reach(long name) {
    return reaches.get(name);
  }

  public long passedMillis() {
    return passedMillis;
  }

  public long numberedBelow() {
    return numberedBelow;
  }

  /** By queue, the time of each {@link Note.Used}. */
  public Map<String, Long> uses() {
    return Collections.unmodifiableMap(uses);
  }

  public long turnsShared() {
    return turnsShared;
  }

  public Allowance allowanceOf(String queue) {
    Allowance allowance = allowances.get(queue);
    return allowance != null ? allowance : Allowance.none(queue);
  }

  public List<String> queuesWithAllowance() {
    return List.copyOf(allowances.keySet());
  }

  public Stored stored() {
    List<Note> notes = new ArrayList<>(bulkCalls.all());
    notes.addAll(cancelled);
    notes.addAll(reaches.values());
    notes.addAll(allowances.values());
    uses.forEach((queue, atMillis) -> notes.add(new Note.Used(queue, atMillis)));
    if (droppedBelowRound > 0) {
      notes.add(new Note.CancelsDropped(droppedBelowRound));
    }
    if (passedMillis > 0) {
      notes.add(new Note.TimePassed(passedMillis));
    }
    if (turnsShared != 0) {
      notes.add(new Note.TurnsShared(turnsShared));
    }
    if (numberedBelow > 0) {
      notes.add(new Note.Numbered(numberedBelow));
    }
    if (endedBelow > 0) {
      notes.add(new Note.Ended(List.of(), endedBelow));
    }
    List<Changes.Mark> all = marks.all();
    all.addAll(formatFour.ring());

    return new Stored(all, notes);
  }
}
