package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Recognises a sender's resend even after its job has finished. Each sender's mark holds only the
 * serials that it may still resend, so it is as small as what that sender has in flight.
 */
public final class SenderMarks {
  /** Well past the time for which a client resends. */
  private static final long KEEP_MILLIS = 300_000;

  /** It is its serials, and does not hold them, which saves each job several cache misses. */
  private static final class Sender extends SortedLongs {
    long floor;
    long fence;
    long seenMillis;
  }

  private final Long2ObjectHashMap<Sender> senders = new Long2ObjectHashMap<>();

  private long forgetAtMillis = Long.MIN_VALUE;

  public SenderMarks copy(long nowMillis) {
    SenderMarks copy = new SenderMarks();
    all().forEach(mark -> copy.apply(mark, nowMillis));
    return copy;
  }

  public void apply(Changes.Mark mark, long nowMillis) {

    Sender sender = senders.computeIfAbsent(mark.sender(), (long _) -> new Sender());
    sender.seenMillis = nowMillis;
    sender.floor = Math.max(sender.floor, mark.floor());
    sender.fence = Math.max(sender.fence, mark.fence());
    sender.removeThrough(sender.floor - 1);
    for (long serial : mark.serials()) {
      if (serial >= sender.floor) {
        sender.add(serial);
      }
    }
  }

  public boolean isSaved(long senderId, long serial) {
    Sender sender = senders.get(senderId);
    return sender != null && sender.contains(serial);
  }

  /** The sender may have its answer from a later request, which this one must not contradict. */
  public boolean isOvertaken(long senderId, long requestId, long serial) {
    Sender sender = senders.get(senderId);
    return sender != null && (serial < sender.floor || requestId < sender.fence);
  }

  public void forgetOld(long nowMillis) {
    if (nowMillis >= forgetAtMillis) {
      forgetAtMillis = nowMillis + KEEP_MILLIS / 10;

      List.copyOf(senders.keySet()).stream()
          .filter(
              id -> nowMillis - Objects.requireNonNull(senders.get(id)).seenMillis > KEEP_MILLIS)
          .forEach(senders::remove);
    }
  }

  public List<Changes.Mark> all() {
    List<Changes.Mark> marks = new ArrayList<>(senders.size());
    senders.forEachLong((id, sender) ->
        marks.add(new Changes.Mark(id, sender.floor, sender.fence, sender.toArray())));

    return marks;
  }
}
