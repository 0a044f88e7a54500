package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.SqsSend;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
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
  private static final int KEY_PARTS_WITH_ANSWERS = 5;
  private static final Codec<WithAnswers> WITH_ANSWERS = Codec.of(WithAnswers.class);

  /** The value of a row in which any call has an answer. Its key has one more part. */
  record WithAnswers(List<SqsSend> sends) {}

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
      long[] parts = {row / BUCKETS, row % BUCKETS, span.getMin(), sum};
      if (own.stream().anyMatch(send -> send.answer() != null)) {
        byte[] key = keys.of(Keys.SQS_CALLS, Arrays.copyOf(parts, KEY_PARTS_WITH_ANSWERS));
        changes.add(new Index.Put(key, WITH_ANSWERS.encode(new WithAnswers(own))));
      } else {
        ByteBuffer value = ByteBuffer.allocate(own.size() * CALL_BYTES);
        own.forEach(send -> value.putLong(send.call()).putChar((char) send.sequence()));
        changes.add(new Index.Put(keys.of(Keys.SQS_CALLS, parts), value.array()));
      }
    });
    return changes;
  }

  Index.Change deleteBelow(long generation) {
    return new Index.DeleteRange(keys.of(Keys.SQS_CALLS), keys.of(Keys.SQS_CALLS, generation));
  }

  /** Those of the calls that these generations have. It stops as soon as it has found them. */
  Map<Long, SqsSend> find(List<Long> calls, List<Long> generations) throws IOException {
    Map<Long, SqsSend> found = new HashMap<>();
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
              read(row.key(), row.value(), send -> addIfWanted(send, wanted, found));
              return found.size() < all;
            });
      }
    }
    return found;
  }

  private static void addIfWanted(SqsSend send, long[] wanted, Map<Long, SqsSend> found) {
    for (long call : wanted) {
      if (send.call() == call) {
        found.put(call, send);
      }
    }
  }

  private static void read(byte[] key, byte[] row, Consumer<SqsSend> visitor) {
    long[] parts = Keys.partsOf(key);
    if (parts.length == KEY_PARTS_WITH_ANSWERS) {
      WITH_ANSWERS.decode(row).sends().forEach(visitor);
      return;
    }
    for (ByteBuffer value = ByteBuffer.wrap(row); value.hasRemaining(); ) {
      long call = value.getLong();
      visitor.accept(new SqsSend(firstSequenceOf(parts[0]) + value.getChar(), call, null));
    }
  }

  /** Visits those whose jobs have numbers from one to below another, in no order. */
  void forEach(long from, long to, Consumer<SqsSend> visitor) throws IOException {
    index.scan(
        keys.of(Keys.SQS_CALLS, generationOf(from)),
        keys.of(Keys.SQS_CALLS, generationOf(to - 1) + 1),
        row -> {
          read(
              row.key(),
              row.value(),
              send -> {
                if (send.sequence() >= from && send.sequence() < to) {
                  visitor.accept(send);
                }
              });
          return true;
        });
  }
}
