package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.SqsSend;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Index;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.SqsMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The SQS calls that have saved jobs in the last five minutes, by which a retry is known after its
 * job has finished. Checkpoints move them to the index, which is read only if a filter says so.
 */
public final class SqsCalls {
  private static final int CALLS_PER_WRITE = 16_384;

  /**
   * The calls from one checkpoint to the next. Whoever holds one reaches all that came after it.
   */
  private static final class Batch {
    private final LongArrayList sequences = new LongArrayList();
    private final LongArrayList calls = new LongArrayList();
    private final Map<Integer, SqsMessage.Name> answersByPlace = new HashMap<>();
    private @Nullable Batch next;

    Stream<Batch> andLater() {
      return Stream.iterate(this, Objects::nonNull, batch -> batch.next);
    }

    Stream<SqsSend> sends() {
      return IntStream.range(0, calls.size()).mapToObj(this::sendAt);
    }

    SqsSend sendAt(int place) {
      return new SqsSend(sequences.getLong(place), calls.getLong(place), answersByPlace.get(place));
    }
  }

  /** Once it is ready, it knows its calls as of whenever it is asked. */
  public final class Lookup {
    private final Batch unwrittenAtStart = oldest;
    private @Nullable Map<Long, SqsSend> written;

    private Lookup() {}

    public boolean isReady() {
      return written != null;
    }

    public @Nullable SqsSend get(long call) {
      SqsSend send = Objects.requireNonNull(written).get(call);
      return send == null && filter.mayHave(call) ? unwritten(call) : send;
    }

    private @Nullable SqsSend unwritten(long call) {
      for (Batch batch = unwrittenAtStart; batch != null; batch = batch.next) {
        int place = batch.calls.indexOf(call);
        if (place >= 0) {
          return batch.sendAt(place);
        }
      }
      return null;
    }
  }

  /** One checkpoint's share of the work. */
  public final class Step {
    private final List<Batch> batches;
    private final Map<Long, Long> expired;

    private Step(List<Batch> batches, Map<Long, Long> expired) {
      this.batches = batches;
      this.expired = expired;
    }

    public boolean isEmpty() {
      return batches.isEmpty() && expired.isEmpty();
    }

    /** For any thread. */
    public List<Index.Change> changes() {
      List<Index.Change> changes = rows.put(batches.stream().flatMap(Batch::sends).toList());
      expired.keySet().stream()
          .max(Comparator.naturalOrder())
          .ifPresent(last -> changes.add(rows.deleteBelow(last + 1)));
      return changes;
    }

    /** The index has the changes. */
    public void adopt() {
      for (Batch batch : batches) {
        oldest = Objects.requireNonNull(batch.next);
        unwritten -= batch.calls.size();
      }
      expired.forEach(heardMillisByGeneration::remove);
    }
  }

  private final SqsCallRows rows;
  private final ReadGate gate;
  private final Clock clock;
  private final CallFilter filter;
  private final TreeMap<Long, Long> heardMillisByGeneration = new TreeMap<>();
  private Batch newest = new Batch();
  private Batch oldest = newest;
  private int unwritten;

  public SqsCalls(Index index, int shard, ReadGate gate, Clock clock, LongSupplier filterBytesMax) {
    rows = new SqsCallRows(index, new Keys(shard));
    this.gate = gate;
    this.clock = clock;
    filter = new CallFilter(filterBytesMax);
  }

  /** Their five minutes start again, as no clock can be trusted across a restart. Blocks. */
  public void recover() throws IOException {
    long now = clock.monotonicMillis();
    rows.forEach(0, Long.MAX_VALUE, send -> hear(send, now));
  }

  public void add(SqsSend send, long nowMillis) {
    if (send.answer() != null) {
      newest.answersByPlace.put(newest.calls.size(), send.answer());
    }
    newest.sequences.addLong(send.sequence());
    newest.calls.addLong(send.call());
    unwritten++;
    hear(send, nowMillis);
  }

  private void hear(SqsSend send, long nowMillis) {
    filter.add(send.call(), nowMillis);
    heardMillisByGeneration.put(SqsCallRows.generationOf(send.sequence()), nowMillis);
  }

  public Lookup lookUp(LongStream calls) {
    Lookup lookup = new Lookup();
    List<Long> toRead =
        calls
            .filter(call -> filter.mayHave(call) && lookup.unwritten(call) == null)
            .boxed()
            .toList();
    if (toRead.isEmpty()) {
      lookup.written = Map.of();
    } else {
      List<Long> newestFirst = List.copyOf(heardMillisByGeneration.descendingKeySet());
      gate.run(Pool.LOOKUP, () -> rows.find(toRead, newestFirst), read -> lookup.written = read);
    }
    return lookup;
  }

  /** From one job number to below the result, there are no more calls than this. */
  public long endOfSpan(long from, int callsMax) {
    Long generation = heardMillisByGeneration.ceilingKey(SqsCallRows.generationOf(from));
    return generation == null
        ? Long.MAX_VALUE
        : Math.max(from, SqsCallRows.firstSequenceOf(generation)) + callsMax;
  }

  /** Gives the calls whose jobs had numbers from one to below another. */
  public void read(long from, long to, Consumer<List<SqsSend>> done) {
    if (endOfSpan(from, 0) >= to) {
      done.accept(List.of());
      return;
    }
    List<SqsSend> sends = new ArrayList<>();
    oldest
        .andLater()
        .flatMap(Batch::sends)
        .filter(send -> send.sequence() >= from && send.sequence() < to)
        .forEach(sends::add);
    gate.run(
        Pool.READ,
        () -> {
          rows.forEach(from, to, sends::add);
          return sends.stream().distinct().toList();
        },
        done);
  }

  public boolean wantsWrite() {
    return unwritten >= CALLS_PER_WRITE;
  }

  /** Whether a peer's calls come faster than checkpoints write them. */
  public boolean isBehind() {
    return unwritten >= 4 * CALLS_PER_WRITE;
  }

  public Step nextStep() {
    long now = clock.monotonicMillis();
    filter.forgetOld(now);
    if (!newest.calls.isEmpty()) {
      Batch next = new Batch();
      newest.next = next;
      newest = next;
    }
    Map<Long, Long> expired = new TreeMap<>();
    heardMillisByGeneration.entrySet().stream()
        .takeWhile(heard -> now - heard.getValue() > SenderMarks.KEEP_MILLIS)
        .forEach(heard -> expired.put(heard.getKey(), heard.getValue()));
    return new Step(oldest.andLater().filter(batch -> batch.next != null).toList(), expired);
  }
}
