package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Origin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a sender's resend even after its job has finished. Each sender's mark holds only the
 * serials that it may still resend, so it is as small as what that sender has in flight.
 */
public final class SenderMarks {
  /** Well past the time for which a client resends. */
  static final long KEEP_MILLIS = 300_000;

  /**
   * So many {@linkplain Origin#isLasting lasting} senders are kept past that, those last heard
   * from.
   */
  static final int LASTING_MAX = 256;

  /** An array has room to double. */
  private static final long SERIAL_BYTES = 2 * Long.BYTES;

  private static final long ANSWER_BYTES = 256;

  /**
   * Most senders have one serial open, which is a field here. It is its older serials, and does not
   * hold them. Each saves every job a cache miss on every replica.
   */
  private static final class Sender extends SortedLongs {
    /** Open unless it is below the floor. */
    long newest = -1;

    long floor;
    long fence;
    long seenMillis;
    @Nullable Map<EnqueueResult, SortedLongs> answers;
    long answerBytes;
    boolean trimmed;

    long serialBytes() {
      return SERIAL_BYTES * size() + answerBytes;
    }

    void raiseFloor(long to) {
      if (to > floor) {
        floor = to;
        if (!isEmpty()) {
          removeThrough(to - 1);
        }
        if (answers != null) {
          answers.values().forEach(serials -> serials.removeThrough(to - 1));
          answers.values().removeIf(SortedLongs::isEmpty);
          answerBytes = 0;
          answers.forEach(
              (result, serials) -> answerBytes += bytesOf(result) + SERIAL_BYTES * serials.size());
          answers = answers.isEmpty() ? null : answers;
        }
      }
    }

    void open(long serial) {
      long older = Math.min(serial, newest);
      if (serial != newest && older >= floor) {
        add(older);
      }
      newest = Math.max(serial, newest);
    }

    boolean isOpen(long serial) {
      return serial == newest ? serial >= floor : contains(serial);
    }

    long[] listOpen() {
      if (newest < floor) {
        return toArray();
      }
      long[] open = Arrays.copyOf(toArray(), size() + 1);
      open[size()] = newest;
      return open;
    }

    void addOpen(SortedLongs to, long[] serials) {
      for (long serial : serials) {
        if (serial >= floor && !to.contains(serial)) {
          to.add(serial);
          answerBytes += SERIAL_BYTES;
        }
      }
    }

    SortedLongs answered(EnqueueResult result) {
      answers = answers != null ? answers : new LinkedHashMap<>();
      answerBytes += answers.containsKey(result) ? 0 : bytesOf(result);
      return answers.computeIfAbsent(result, _ -> new SortedLongs());
    }

    static long bytesOf(EnqueueResult answer) {
      return ANSWER_BYTES
          + (answer.batch() == null ? 0 : answer.batch().length())
          + 2L * (answer.queue().length() + answer.type().length() + answer.message().length());
    }

    @Nullable List<Changes.Answer> listAnswers() {
      return answers == null || answers.isEmpty()
          ? null
          : answers.entrySet().stream()
              .map(each -> new Changes.Answer(each.getKey(), each.getValue().toArray()))
              .toList();
    }
  }

  private final Long2ObjectHashMap<Sender> senders = new Long2ObjectHashMap<>();

  private long forgetAtMillis = Long.MIN_VALUE;
  private long serialBytes;

  public void apply(Changes.Mark mark, long nowMillis) {

    Sender sender = senders.computeIfAbsent(mark.sender(), (long _) -> new Sender());
    serialBytes -= sender.serialBytes();
    sender.seenMillis = nowMillis;
    sender.trimmed |= mark.trimmed() != null;

    sender.fence = Math.max(sender.fence, mark.fence());
    sender.raiseFloor(mark.floor());
    for (long serial : mark.serials()) {
      sender.open(serial);
    }
    if (mark.answers() != null) {
      mark.answers()
          .forEach(each -> sender.addOpen(sender.answered(each.result()), each.serials()));
    }
    serialBytes += sender.serialBytes();
  }

  /** About the heap that open serials and their answers take. */
  public long serialBytes() {
    return serialBytes;
  }

  /**
   * Marks that each drop the older half of a sender's serials, the largest and idlest first, and
   * lasting ones last.
   */
  public List<Changes.Mark> halvings(long nowMillis) {
    record Weighed(long weight, Changes.Mark mark) {}
    List<Weighed> all = new ArrayList<>();
    senders.forEachLong((id, sender) -> {
      if (sender.serialBytes() > 0) {
        long floor = (sender.isEmpty() ? sender.newest : sender.middle()) + 1;
        long idleSeconds = (nowMillis - sender.seenMillis) / 1_000;
        all.add(
            new Weighed(
                sender.serialBytes() * (1 + idleSeconds),
                new Changes.Mark(id, floor, 0, new long[0], null, true)));
      }
    });
    return all.stream()
        .sorted(
            Comparator.comparing((Weighed each) -> Origin.isLasting(each.mark().sender()))
                .thenComparing(Comparator.comparingLong(Weighed::weight).reversed()))
        .map(Weighed::mark)
        .toList();
  }

  public int size() {
    return senders.size();
  }

  public boolean knows(long senderId) {
    return senders.containsKey(senderId);
  }

  public boolean isTrimmed(long senderId) {
    Sender sender = senders.get(senderId);
    return sender != null && sender.trimmed;
  }

  long floorOf(long senderId) {
    Sender sender = senders.get(senderId);
    return sender == null ? 0 : sender.floor;
  }

  long fenceOf(long senderId) {
    Sender sender = senders.get(senderId);
    return sender == null ? 0 : sender.fence;
  }

  public boolean isSaved(long senderId, long serial) {
    return EnqueueResult.SAVED.equals(answerTo(senderId, serial));
  }

  /** What a copy of this job was told, if that is recorded. */
  public @Nullable EnqueueResult answerTo(long senderId, long serial) {
    Sender sender = senders.get(senderId);
    if (sender == null || !sender.isOpen(serial)) {
      return null;
    }
    if (sender.answers != null) {
      for (Map.Entry<EnqueueResult, SortedLongs> answer : sender.answers.entrySet()) {
        if (answer.getValue().contains(serial)) {
          return answer.getKey();
        }
      }
    }
    return EnqueueResult.SAVED;
  }

  /** The sender may have its answer from a later request, which this one must not contradict. */
  public boolean isOvertaken(long senderId, long requestId, long serial) {
    Sender sender = senders.get(senderId);
    return sender != null && (serial < sender.floor || requestId < sender.fence);
  }

  public void forgetOld(long nowMillis) {
    if (nowMillis >= forgetAtMillis) {
      forgetAtMillis = nowMillis + KEEP_MILLIS / 10;

      Set<Long> kept =
          senders.keySet().stream()
              .filter(Origin::isLasting)
              .sorted(Comparator.comparingLong(this::seenMillisOf).reversed())
              .limit(LASTING_MAX)
              .collect(Collectors.toSet());
      List.copyOf(senders.keySet()).stream()
          .filter(id -> nowMillis - seenMillisOf(id) > KEEP_MILLIS && !kept.contains(id))
          .forEach(id -> serialBytes -= Objects.requireNonNull(senders.remove(id)).serialBytes());
    }
  }

  private long seenMillisOf(long senderId) {
    return Objects.requireNonNull(senders.get(senderId)).seenMillis;
  }

  public List<Changes.Mark> all() {
    List<Changes.Mark> marks = new ArrayList<>(senders.size());
    senders.forEachLong((id, sender) ->
        marks.add(
            new Changes.Mark(
                id,
                sender.floor,
                sender.fence,
                sender.listOpen(),
                sender.listAnswers(),
                sender.trimmed ? true : null)));

    return marks;
  }
}
