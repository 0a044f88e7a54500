package io.tidewater.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Recognises a sender's resend even after its job has finished. Each sender's mark holds only the
 * serials that it may still resend, so it is as small as what that sender has in flight.
 */
public final class SenderMarks {
  /** Well past the time for which a client resends. */
  private static final long KEEP_MILLIS = 300_000;

  private static final class Sender {
    long floor;
    long fence;
    long seenMillis;
    long[] serials = new long[4];
    int start;
    int end;

    void raiseFloor(long newFloor) {
      floor = Math.max(floor, newFloor);
      while (start < end && serials[start] < floor) {
        start++;
      }
    }

    void add(long serial) {
      if (end == serials.length) {
        serials = Arrays.copyOfRange(serials, start, start + 2 * (end - start) + 4);
        end -= start;
        start = 0;
      }
      int at =
          start == end || serial > serials[end - 1]
              ? end
              : ~Arrays.binarySearch(serials, start, end, serial);
      if (at >= 0 && serial >= floor) {
        System.arraycopy(serials, at, serials, at + 1, end++ - at);
        serials[at] = serial;
      }
    }
  }

  private final Map<Long, Sender> senders = new LinkedHashMap<>(16, 0.75f, true);

  public void apply(Changes.Mark mark, long nowMillis) {
    Sender sender = senders.computeIfAbsent(mark.sender(), _ -> new Sender());
    sender.seenMillis = nowMillis;
    sender.raiseFloor(mark.floor());
    sender.fence = Math.max(sender.fence, mark.fence());
    for (long serial : mark.serials()) {
      sender.add(serial);
    }
  }

  public boolean isSaved(long senderId, long serial) {
    Sender sender = senders.get(senderId);
    return sender != null
        && Arrays.binarySearch(sender.serials, sender.start, sender.end, serial) >= 0;
  }

  /** The sender may have its answer from a later request, which this one must not contradict. */
  public boolean isOvertaken(long senderId, long requestId, long serial) {
    Sender sender = senders.get(senderId);
    return sender != null && (serial < sender.floor || requestId < sender.fence);
  }

  public void forgetOld(long nowMillis) {
    Iterator<Sender> oldestFirst = senders.values().iterator();
    while (oldestFirst.hasNext() && nowMillis - oldestFirst.next().seenMillis > KEEP_MILLIS) {
      oldestFirst.remove();
    }
  }

  public List<Changes.Mark> all() {
    List<Changes.Mark> marks = new ArrayList<>(senders.size());
    senders.forEach((id, sender) ->
        marks.add(
            new Changes.Mark(
                id,
                sender.floor,
                sender.fence,
                Arrays.copyOfRange(sender.serials, sender.start, sender.end))));
    return marks;
  }
}
