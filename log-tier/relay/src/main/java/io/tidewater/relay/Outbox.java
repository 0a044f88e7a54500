package io.tidewater.relay;

import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;

/** What a session has yet to send, cut into feeds that fit a frame. */
final class Outbox {
  private static final int FEED_BYTES = 1 << 20;

  final List<RelayMessage.Verdict> verdicts = new ArrayList<>();
  final LongArrayList dropped = new LongArrayList();
  final ArrayDeque<Relayed> fresh = new ArrayDeque<>();
  final ArrayDeque<Pulled> pulled = new ArrayDeque<>();
  final List<RelayMessage.Waiting> waiting = new ArrayList<>();
  boolean recall;

  /** Also withdraws the job if it is still here, and returns the credit that this saves. */
  int drop(long sequence) {
    dropped.addLong(sequence);
    Predicate<Relayed> isIt = job -> job.key().sequence() == sequence;
    pulled.forEach(pull -> pull.jobs().removeIf(isIt));
    int savedBytes = fresh.stream().filter(isIt).mapToInt(job -> job.job().weightBytes()).sum();
    fresh.removeIf(isIt);
    return savedBytes;
  }

  boolean isEmpty() {
    return verdicts.isEmpty()
        && dropped.isEmpty()
        && fresh.isEmpty()
        && pulled.isEmpty()
        && waiting.isEmpty()
        && !recall;
  }

  RelayMessage.Feed take(int shard, String queue, long round, long number) {
    List<Relayed> freshPart = new ArrayList<>(fresh.size());
    List<Pulled> pulledPart = new ArrayList<>(pulled.size());
    long bytes = 0;
    while (!fresh.isEmpty() && bytes < FEED_BYTES) {
      freshPart.add(fresh.remove());
      bytes += freshPart.getLast().job().weightBytes();
    }
    while (!pulled.isEmpty() && bytes < FEED_BYTES) {
      pulledPart.add(pulled.remove());
      bytes += pulledPart.getLast().jobs().stream().mapToLong(job -> job.job().weightBytes()).sum();
    }
    boolean last = fresh.isEmpty() && pulled.isEmpty();
    RelayMessage.Feed feed =
        new RelayMessage.Feed(
            shard,
            queue,
            round,
            number,
            List.copyOf(verdicts),
            dropped.toLongArray(),
            freshPart,
            pulledPart,
            last ? List.copyOf(waiting) : List.of(),
            last && recall);
    verdicts.clear();
    dropped.clear();
    if (last) {
      waiting.clear();
      recall = false;
    }
    return feed;
  }

  void clear() {
    verdicts.clear();
    dropped.clear();
    fresh.clear();
    pulled.clear();
    waiting.clear();
    recall = false;
  }
}
