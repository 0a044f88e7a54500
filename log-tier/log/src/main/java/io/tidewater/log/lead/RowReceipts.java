package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Remembered.After;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link RowReceipt} for each row of an outbox that this shard has decided, so that no
 * other copy of the row has any effect. A receipt is a remembered ID. It has no end until a relay
 * says that the row is deleted.
 */
public final class RowReceipts {
  private static final int RELEASES_MAX = 4_096;

  private static final EnqueueResult REFUSED_BEFORE =
      EnqueueResult.failed(
          Status.INVALID,
          "a shard refused it as invalid, in an answer that was lost; send it again for the cause");

  private static final EnqueueResult READ_TOO_LONG_AGO =
      EnqueueResult.failed(Status.UNKNOWN, "its row was read too long ago, and may have gone");

  private static final EnqueueResult NOT_YET_KEPT =
      EnqueueResult.failed(Status.UNKNOWN, "its shard is not yet at cluster format 8");

  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Clock clock;

  RowReceipts(
      StoreReads reads,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<Policies> policies,
      Clock clock) {
    this.reads = reads;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.policies = policies;
    this.clock = clock;
  }

  /** The ID of the receipt's record, which this shard owns if it owns the job's. */
  public ScopedId idOf(RowReceipt receipt) {
    boolean isOwn = proposals.owns(receipt.jobHash());
    return ScopedId.of(
        receipt.queue(), MadeId.ofReceipt(receipt, h -> !isOwn || proposals.owns(h)));
  }

  public boolean has(ScopedId id, IdMatches matches) {
    return find(id, matches) != null;
  }

  /** The answer for a copy of a row that must have no effect, or null if it is to be decided. */
  public @Nullable EnqueueResult recognise(Origin.Row row, ScopedId id, IdMatches matches) {
    JobRef receipt = find(id, matches);
    if (receipt != null) {
      return ((Remembered) receipt.state()).after() == After.DELETION
          ? REFUSED_BEFORE
          : EnqueueResult.SAVED;
    }
    if (!RowReceipt.areKeptBy(policies.get().topology().map())) {
      return NOT_YET_KEPT;
    }
    long now = clock.wallMillis();
    return row.readAfterMillis() < now - RowReceipt.READ_LASTS_MILLIS
            || row.readAfterMillis() > now + RowReceipt.SKEW_MILLIS_MAX
        ? READ_TOO_LONG_AGO
        : null;
  }

  /**
   * Follows a row's decision, so as to commit with it. A row that stays in its outbox gets none.
   *
   * @param quota hears of the record just before it is added
   */
  public void issue(ScopedId id, String type, EnqueueResult result, Consumer<Job> quota) {
    Status status = result.status();
    if (status == Status.SAVED || status == Status.DUPLICATE || status == Status.INVALID) {
      long now = clock.wallMillis();
      // Nothing may take it for the trace of a completion.
      Job record =
          new Job(id.id(), id.queue(), type, now, now, Map.of(), new byte[0])
              .with(Lineage.OF_REMOVAL);
      quota.accept(record);
      After after = status == Status.INVALID ? After.DELETION : After.UNKNOWN;
      proposals.addToChange(record, new Remembered(Remembered.UNTIL_RELEASED, after));
    }
  }

  void release(Call call, ShardRequest.ReleaseReceipts request) {
    if (request.receipts().isEmpty()) {
      call.reply(new ShardReply.ReceiptsReleased(call.id(), 0, clock.wallMillis()));
      return;
    }
    List<ScopedId> ids =
        request.receipts().stream()
            .limit(RELEASES_MAX)
            .map(this::idOf)
            .takeWhile(id -> hashRange.serves(id.hash()))
            .toList();
    if (ids.isEmpty()) {
      call.redirect();
    } else {
      reads.findIds(ids, proposals.latestLetters(), matches -> release(call, ids, matches));
    }
  }

  private void release(Call call, List<ScopedId> ids, IdMatches matches) {
    if (!ids.stream().allMatch(id -> hashRange.serves(id.hash()))) {
      call.redirect();
      return;
    }
    long now = clock.wallMillis();
    for (ScopedId id : ids) {
      JobRef receipt = find(id, matches);
      if (receipt != null) {
        transitions.releaseReceipt(receipt, now + RowReceipt.KEPT_MILLIS);
      }
    }
    proposals.afterCommit(
        () -> call.reply(new ShardReply.ReceiptsReleased(call.id(), ids.size(), now)));
    proposals.flushIfFull();
  }

  /** A damaged record counts too, as its status says all that a receipt has to. */
  private @Nullable JobRef find(ScopedId id, IdMatches matches) {
    List<JobRef> damaged = matches.damagedWith(id);
    List<JobRef> applied =
        damaged.isEmpty()
            ? matches.of(id)
            : Stream.concat(matches.of(id).stream(), damaged.stream()).toList();
    for (JobRef record : proposals.withId(id, applied)) {
      if (record.state() instanceof Remembered) {
        return record;
      }
    }
    return null;
  }
}
