package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.SqsSend;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A shard's SQS calls in the index. They are grouped by their jobs' numbers, so that the oldest are
 * deleted together and a peer can fetch those that it lacks. Within such a generation they are in
 * buckets, so that a look-up reads only one. Reads block.
 */
record SqsCallRows(Index index, Keys keys) {
  private static final int BUCKETS = 256;
  private static final int CALL_BYTES = Long.BYTES + Character.BYTES;

  static long generationOf(long sequence) {
    return sequence >> Character.SIZE;
  }

  static long firstSequenceOf(long generation) {
    return generation << Character.SIZE;
  }

  private static long bucketOf(long call) {
    return Math.floorMod(call, BUCKETS);
  }

  /** The sum keeps a replayed part of the log from replacing a row that has other calls. */
  List<Index.Change> put(List<SqsSend> sends) {
    Map<Long, List<SqsSend>> rows = new TreeMap<>();
    for (SqsSend send : sends) {
      long row = generationOf(send.sequence()) * BUCKETS + bucketOf(send.call());
      rows.computeIfAbsent(row, _ -> new ArrayList<>()).add(send);
    }
    List<Index.Change> changes = new ArrayList<>();
    rows.forEach((row, own) -> {
      LongSummaryStatistics span = own.stream().mapToLong(SqsSend::sequence).summaryStatistics();
      long sum = own.stream().mapToLong(SqsSend::call).sum();
      ByteBuffer value = ByteBuffer.allocate(own.size() * CALL_BYTES);
      own.forEach(send -> value.putLong(send.call()).putChar((char) send.sequence()));
      byte[] key = keys.of(Keys.SQS_CALLS, row / BUCKETS, row % BUCKETS, span.getMin(), sum);
      changes.add(new Index.Put(key, value.array()));
    });
    return changes;
  }

  Index.Change deleteBelow(long generation) {
    return new Index.DeleteRange(keys.of(Keys.SQS_CALLS), keys.of(Keys.SQS_CALLS, generation));
  }

  /** Those of the calls that these generations have. It stops as soon as it has found them. */
  Set<Long> find(List<Long> calls, List<Long> generations) throws IOException {
    Set<Long> found = new HashSet<>();
    for (var bucket :
        calls.stream()
            .distinct()
            .collect(Collectors.groupingBy(SqsCallRows::bucketOf))
            .entrySet()) {
      long[] wanted = bucket.getValue().stream().mapToLong(call -> call).toArray();
      int all = found.size() + wanted.length;
      for (int i = 0; i < generations.size() && found.size() < all; i++) {
        index.scan(
            keys.of(Keys.SQS_CALLS, generations.get(i), bucket.getKey()),
            keys.of(Keys.SQS_CALLS, generations.get(i), bucket.getKey() + 1),
            row -> {
              addMatches(ByteBuffer.wrap(row.value()), wanted, found);
              return found.size() < all;
            });
      }
    }
    return found;
  }

  private static void addMatches(ByteBuffer row, long[] wanted, Set<Long> found) {
    for (int at = 0; at < row.limit(); at += CALL_BYTES) {
      for (long call : wanted) {
        if (row.getLong(at) == call) {
          found.add(call);
        }
      }
    }
  }

  /** Visits those whose jobs have numbers from one to below another, in no order. */
  void forEach(long from, long to, Consumer<SqsSend> visitor) throws IOException {
    index.scan(
        keys.of(Keys.SQS_CALLS, generationOf(from)),
        keys.of(Keys.SQS_CALLS, generationOf(to - 1) + 1),
        row -> {
          long first = firstSequenceOf(Keys.partsOf(row.key())[0]);
          for (ByteBuffer value = ByteBuffer.wrap(row.value()); value.hasRemaining(); ) {
            long call = value.getLong();
            long sequence = first + value.getChar();
            if (sequence >= from && sequence < to) {
              visitor.accept(new SqsSend(sequence, call));
            }
          }
          return true;
        });
  }
}
