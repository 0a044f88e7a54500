package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Note.EndsOwed;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Tells batches of the completions that the shard has logged as {@link EndsOwed}. */
public final class NotedDebts {
  /** A row that has been told, and its batches that have yet to confirm it. */
  private record Told(EndsOwed row, Map<BatchHandle, long[]> left, long atMillis) {}

  private final ShardStore store;
  private final Proposals proposals;
  private final PartDebts debts;
  private final Teller teller;
  private final BooleanSupplier isSplitting;
  private final Map<Long, Told> told = new HashMap<>();
  private long roundAtMillis = Long.MIN_VALUE;

  public NotedDebts(
      ShardStore store,
      Proposals proposals,
      PartDebts debts,
      Teller teller,
      BooleanSupplier isSplitting) {
    this.isSplitting = isSplitting;
    this.store = store;
    this.proposals = proposals;
    this.debts = debts;
    this.teller = teller;
  }

  public void flush() {
    if ((!proposals.owesCompletions() && told.isEmpty()) || store.nowMillis() < roundAtMillis) {
      return;
    }
    long now = store.nowMillis();
    roundAtMillis = now + Teller.ROUND_MILLIS;
    List<EndsOwed> committed = store.notes().endsOwed();
    told.keySet().retainAll(committed.stream().map(EndsOwed::number).collect(Collectors.toSet()));
    Map<BatchHandle, List<Told>> byBatch = new LinkedHashMap<>();
    for (EndsOwed row : committed) {
      Told before = told.get(row.number());
      if (before == null || now - before.atMillis >= Teller.RESEND_MILLIS) {
        var next = new Told(row, before != null ? before.left : partsOf(row), now);
        told.put(row.number(), next);
        next.left
            .keySet()
            .forEach(batch -> byBatch.computeIfAbsent(batch, _ -> new ArrayList<>()).add(next));
      }
    }
    List<Teller.Item> items = new ArrayList<>();
    byBatch.forEach((batch, rows) -> items.add(itemOf(batch, rows)));
    // A completion is final, so its time does not matter.
    teller.tell(items, 0);

    if (isSplitting.getAsBoolean()) {
      // A row stays here, and the shard that gets its parts must know of them for a roll call.
      for (Told each : told.values()) {
        List.copyOf(each.left.keySet()).forEach(batch -> settle(batch, List.of(each), true));
      }
    }
  }

  private static Map<BatchHandle, long[]> partsOf(EndsOwed row) {
    Map<BatchHandle, long[]> parts = new LinkedHashMap<>();
    row.batches().forEach(each -> parts.put(each.batch(), each.parts()));
    return parts;
  }

  private Teller.Item itemOf(BatchHandle batch, List<Told> rows) {
    long[] parts =
        rows.stream().flatMapToLong(each -> LongStream.of(each.left.get(batch))).sorted().toArray();
    return new Teller.Item(
        new BatchMessage.Ends(batch, PartEnd.COMPLETED, parts),
        // A row is from before this shard's first pull, and the batch's may have had its own.
        keepBeforeMillis -> settle(batch, rows, keepBeforeMillis != 0));
  }

  /** With {@code needsRecords}, statuses take the debts over. */
  private void settle(BatchHandle batch, List<Told> rows, boolean needsRecords) {
    for (Told each : rows) {
      long[] own = each.left.get(batch);
      if (own != null && (!needsRecords || debts.tryTakeOver(new EndsOwed.Parts(batch, own)))) {
        each.left.remove(batch);
        if (each.left.isEmpty()) {
          proposals.forget(each.row);
        }
      }
    }
  }
}
