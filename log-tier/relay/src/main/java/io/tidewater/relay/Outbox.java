package io.tidewater.relay;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import io.tidewater.protocol.message.RelayMessage.Listed;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.RelayMessage.Verdict;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** What a session has yet to send, cut into feeds that fit a frame. */
final class Outbox {
  private static final int FEED_BYTES = 1 << 20;

  private final List<Verdict> verdicts = new ArrayList<>();
  private final LongArrayList dropped = new LongArrayList();
  private final ArrayDeque<Relayed> fresh = new ArrayDeque<>();
  private final ArrayDeque<Pulled> pulled = new ArrayDeque<>();
  private final ArrayDeque<Long> replaced = new ArrayDeque<>();
  private final ArrayDeque<TypeName> emptied = new ArrayDeque<>();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final ArrayDeque<Listed> listed = new ArrayDeque<>();
  private @Nullable List<ForeignLeases> foreign;
  private boolean relist;
  private boolean recall;

  /** Of the feed that is being made. */
  private long takenBytes;

  void addVerdicts(List<Verdict> more) {
    verdicts.addAll(more);
  }

  void add(Relayed job) {
    fresh.add(job);
  }

  void add(Pulled answer) {
    pulled.add(answer);
  }

  void add(Waiting type) {
    waiting.add(type);
  }

  void setForeign(List<ForeignLeases> leases) {
    foreign = leases;
  }

  void addReplaced(long sequence) {
    replaced.add(sequence);
  }

  boolean hasReplaced() {
    return !replaced.isEmpty();
  }

  void addEmptied(TypeName type) {
    emptied.add(type);
  }

  void add(Listed answer) {
    listed.add(answer);
  }

  void relist() {
    relist = true;
  }

  void recall() {
    recall = true;
  }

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
        && hasNoParts()
        && !relist
        && !recall
        && foreign == null;
  }

  private boolean hasNoParts() {
    return fresh.isEmpty()
        && pulled.isEmpty()
        && replaced.isEmpty()
        && emptied.isEmpty()
        && waiting.isEmpty()
        && listed.isEmpty();
  }

  Feed take(int shard, long round, long number, long startsUntilMillis) {
    takenBytes = 0;
    Feed feed =
        new Feed(
            shard,
            round,
            number,
            startsUntilMillis,
            List.copyOf(verdicts),
            dropped.toLongArray(),
            take(fresh, job -> job.job().weightBytes()),
            take(
                pulled,
                pull -> pull.jobs().stream().mapToLong(job -> job.job().weightBytes()).sum()),
            take(replaced, _ -> Long.BYTES),
            take(emptied, TypeName::sizeBytes),
            take(waiting, Outbox::bytesOf),
            take(listed, list -> list.waiting().stream().mapToLong(Outbox::bytesOf).sum()),
            relist,
            recall && hasNoParts(),
            foreign);
    foreign = null;
    verdicts.clear();
    dropped.clear();
    relist = false;
    recall &= !feed.recall();
    return feed;
  }

  private <T> List<T> take(ArrayDeque<T> parts, ToLongFunction<T> bytes) {
    if (parts.isEmpty()) {
      return List.of();
    }
    List<T> taken = new ArrayList<>(parts.size());
    while (!parts.isEmpty() && takenBytes < FEED_BYTES) {
      taken.add(parts.remove());
      takenBytes += bytes.applyAsLong(taken.getLast());
    }
    return taken;
  }

  private static long bytesOf(Waiting type) {
    return 16L + type.name().sizeBytes();
  }

  void clear() {
    verdicts.clear();
    dropped.clear();
    fresh.clear();
    pulled.clear();
    replaced.clear();
    emptied.clear();
    waiting.clear();
    listed.clear();
    foreign = null;
    relist = false;
    recall = false;
  }
}
