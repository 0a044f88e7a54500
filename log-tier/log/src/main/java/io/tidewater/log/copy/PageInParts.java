package io.tidewater.log.copy;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a split's page among entries of the child, whose log may be smaller than the parent's. A
 * job stays with its status and its SQS send, since a later leader goes on from any part.
 */
public final class PageInParts {
  private static final Codec<Note> NOTE = Codec.of(Note.class);

  /** A leader must keep what it has yet to commit to a small part of its log. */
  private static final int PARTS_AT_ONCE = 6;

  private record Part(List<byte[]> records, Changes changes) {}

  private final int partBytes;
  private final List<Part> parts = new ArrayList<>();
  private final List<byte[]> records = new ArrayList<>();
  private final List<JobRef> statuses = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();
  private int bytes;

  private PageInParts(int partBytes) {
    this.partBytes = partBytes;
  }

  /** An entry is full at {@code entryBytes}. The range, which opens the child, is in the last. */
  public static void propose(
      ShardLeader child,
      List<byte[]> records,
      Changes changes,
      int entryBytes,
      Runnable committed) {
    proposeInRounds(child, new PageInParts(entryBytes).divide(records, changes), committed);
  }

  private static void proposeInRounds(ShardLeader child, List<Part> parts, Runnable committed) {
    int last = Math.min(parts.size(), PARTS_AT_ONCE) - 1;
    for (Part part : parts.subList(0, last)) {
      child.proposeImport(part.records(), part.changes(), () -> {});
    }
    List<Part> rest = parts.subList(last + 1, parts.size());
    child.proposeImport(
        parts.get(last).records(),
        parts.get(last).changes(),
        rest.isEmpty() ? committed : () -> proposeInRounds(child, rest, committed));
  }

  private List<Part> divide(List<byte[]> allRecords, Changes whole) {
    var statusesLeft = new ArrayDeque<>(whole.statuses());
    var sendsLeft =
        new ArrayDeque<>(
            whole.allNotes().stream()
                .filter(Note.SqsSend.class::isInstance)
                .map(Note.SqsSend.class::cast)
                .sorted(Comparator.comparingLong(Note.SqsSend::sequence))
                .toList());
    for (byte[] record : allRecords) {
      long sequence = JobRecords.sequenceAt(record, 0);
      while (!statusesLeft.isEmpty() && statusesLeft.element().sequence() < sequence) {
        endPartIfFull();
        add(statusesLeft.remove());
      }
      while (!sendsLeft.isEmpty() && sendsLeft.element().sequence() < sequence) {
        endPartIfFull();
        add(sendsLeft.remove());
      }
      endPartIfFull();
      records.add(record);
      bytes += record.length;
      if (!statusesLeft.isEmpty() && statusesLeft.element().sequence() == sequence) {
        add(statusesLeft.remove());
      }
      while (!sendsLeft.isEmpty() && sendsLeft.element().sequence() == sequence) {
        add(sendsLeft.remove());
      }
    }
    for (JobRef job : statusesLeft) {
      endPartIfFull();
      add(job);
    }
    for (Note.SqsSend send : sendsLeft) {
      endPartIfFull();
      add(send);
    }
    for (Note note : whole.allNotes()) {
      if (note instanceof Note.Ended ended) {
        add(ended);
      } else if (!(note instanceof Note.SqsSend)) {
        endPartIfFull();
        add(note);
      }
    }
    endPartIfFull();
    var last = new Changes(statuses, whole.finished(), whole.range(), whole.nextSequence());
    parts.add(new Part(records, last.withNotes(notes)));
    return parts;
  }

  private void add(JobRef job) {
    statuses.add(job);
    bytes += job.encodedBytes();
  }

  private void add(Note note) {
    notes.add(note);
    bytes += NOTE.encode(note).length;
  }

  private void add(Note.Ended ended) {
    List<Finished> all = ended.records();
    int from = 0;
    for (int i = 0; i < all.size(); i++) {
      if (bytes >= partBytes) {
        notes.add(new Note.Ended(all.subList(from, i), all.get(i).number(), ended.hidden()));
        from = i;
        endPartIfFull();
      }
      bytes += all.get(i).heapBytes();
    }
    notes.add(new Note.Ended(all.subList(from, all.size()), ended.below(), ended.hidden()));
  }

  private void endPartIfFull() {
    if (bytes >= partBytes) {
      parts.add(
          new Part(
              List.copyOf(records),
              new Changes(List.copyOf(statuses), new long[0], null, 0).withNotes(notes)));
      records.clear();
      statuses.clear();
      notes.clear();
      bytes = 0;
    }
  }
}
