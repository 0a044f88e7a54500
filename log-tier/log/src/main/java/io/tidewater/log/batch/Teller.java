package io.tidewater.log.batch;

import io.tidewater.log.batch.BatchMessage.Ends;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Sends parts' ends to their batches' shards, once, and reports which are confirmed. */
public final class Teller {
  /** Each round costs both shards an entry, and each batch a status. */
  public static final long ROUND_MILLIS = 10;

  /** What has no answer after so long is to be told again. */
  public static final long RESEND_MILLIS = 250;

  /** An answer that comes later than this is taken as lost. It may have waited for a standby. */
  private static final long ANSWER_MILLIS_MAX = 10_000;

  /** {@code counted} gets each answer's {@link BatchMessage.Counted#keepBeforeMillis}. */
  public record Item(Ends ends, LongConsumer counted) {}

  private record Sent(long atMillis, List<Item> items, BitSet settled) {}

  private final int shard;
  private final Platform platform;
  private final ShardMail mail;
  private final SequencedMap<Long, Sent> sent = new LinkedHashMap<>();

  public Teller(int shard, Platform platform, Supplier<Topology> topology) {
    this.shard = shard;
    this.platform = platform;
    mail = new ShardMail(platform, topology);
  }

  public void tell(List<Item> items, long asOfMillis) {
    Map<Integer, List<Item>> byShard = new TreeMap<>();
    for (Item item : items) {
      mail.forEachShardOf(
          item.ends.batch().hash(),
          to -> byShard.computeIfAbsent(to, _ -> new ArrayList<>()).add(item));
    }
    byShard.forEach((to, own) -> {
      long id = platform.random().nextLong();
      sent.put(id, new Sent(platform.clock().monotonicMillis(), own, new BitSet()));
      mail.send(
          new BatchMessage.Tell(to, shard, id, asOfMillis, own.stream().map(Item::ends).toList()));
    });
  }

  /** A failure is confirmed later than the completions that were told with it. */
  public void receive(BatchMessage.Counted answer) {
    Sent message = sent.get(answer.id());
    if (message == null) {
      return;
    }
    for (int place : answer.places()) {
      if (!message.settled.get(place)) {
        message.settled.set(place, answer.keepBeforeMillis() == 0);
        message.items.get(place).counted.accept(answer.keepBeforeMillis());
      }
    }
    if (message.settled.cardinality() == message.items.size()) {
      sent.remove(answer.id());
    }
  }

  public void tick() {
    long now = platform.clock().monotonicMillis();
    while (!sent.isEmpty() && now - sent.firstEntry().getValue().atMillis > ANSWER_MILLIS_MAX) {
      sent.pollFirstEntry();
    }
  }
}
