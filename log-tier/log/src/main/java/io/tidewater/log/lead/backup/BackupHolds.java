package io.tidewater.log.lead.backup;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.Cuts;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.admission.TickListing;
import io.tidewater.log.lead.bulk.HeldExport;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Note.BackupHold;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply.HeldForBackup;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import io.tidewater.protocol.wire.MalformedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Begins, renews and ends the holds under which {@link HeldRecords} keeps what backups need. */
public final class BackupHolds {
  /** Each may add an earlier status to a record's. */
  private static final int HOLDS_MAX = 8;

  private final Group group;
  private final ShardStore store;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final Cuts cuts;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final Releases releases;

  /** Those that this leader has made, until their cuts are whole. */
  private final Map<Long, CutMark> marks = new HashMap<>();

  public BackupHolds(
      Group group,
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      Cuts cuts,
      Supplier<Policies> policies,
      Clock clock) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.cuts = cuts;
    this.policies = policies;
    this.clock = clock;
    releases = new Releases(store, proposals);
    Range range = proposals.range();
    if (range != null && group.acceptedLossSince(0) && !range.hasResumedIn(group.epoch())) {
      // Jobs that finished in the lost history are about to be removed without a trace.
      proposals.notes().backupHolds().forEach(this::end);
    }
  }

  public void serve(Call call, HoldForBackup request) {
    if (!hashRange.serves(request.firstHash()) || !map().allowsCuts()) {
      call.redirect();
      return;
    }
    BackupHold hold = proposals.notes().backupHold(request.cut());
    switch (request.step()) {
      case RENEW -> renew(call, hold, request.read());
      case MARK -> mark(call, hold);
      case RESUME -> {
        CutMark mark = marks.remove(hold.cut());
        cuts.resume(hold.cut(), hadWaited -> reply(call, hold.exists(), hadWaited ? mark : null));
      }
      case END -> {
        if (hold.exists()) {
          end(hold);
        }
        cuts.resume(hold.cut(), _ -> reply(call, false, null));
      }
    }
  }

  /** A repeat leaves the hold as it is. If another leader began that, the cut will be void. */
  private void mark(Call call, BackupHold hold) {
    if (!hold.exists()) {
      if (proposals.notes().backupHolds().size() >= HOLDS_MAX) {
        String reason =
            HOLDS_MAX + " backups are being taken already; try again when one has ended";
        call.reply(new Refusal.Rejected(call.id(), "invalid", reason));
        return;
      }
      long cut = hold.cut();
      proposals.note(
          new BackupHold(cut, 0, proposals.nextSequence(), nextEndMillis(), noJobBytes()));
      cuts.mark(cut);
      marks.put(cut, markOf(cut));
    }
    reply(call, true, null);
  }

  private CutMark markOf(long cut) {
    return new CutMark(
        clock.wallMillis(),
        proposals.notes().numberedBelow(),
        HeldExport.cursorOf(cut, proposals.nextSequence()),
        HeldExport.cursorOf(cut, proposals.nextFinished()),
        TickListing.madeThrough(
            Objects.requireNonNull(proposals.range()).ticked(), map().defined().schedules()),
        proposals.notes().endsOwed().stream()
            .flatMap(row -> row.batches().stream())
            .map(each -> new CutMark.CompletedParts(each.batch(), each.parts()))
            .toList());
  }

  private void renew(Call call, BackupHold hold, HoldForBackup.@Nullable Read read) {
    if (hold.exists()) {
      long from;
      try {
        from = Math.max(hold.fromSequence(), firstUnread(read));
      } catch (MalformedException e) {
        call.reply(new Refusal.Rejected(call.id(), "invalid", "the cursor is malformed"));
        return;
      }
      proposals.note(
          new BackupHold(
              hold.cut(), from, hold.belowSequence(), nextEndMillis(), hold.noJobBytes()));
      releases.add(hold.fromSequence(), from);
    }
    proposals.afterCommit(() -> reply(call, hold.exists(), null));
  }

  /** A split's child that has yet to copy the hold has records that may not have been read. */
  private long firstUnread(HoldForBackup.@Nullable Read read) {
    if (read == null || read.lastHash() < hashRange.served().last() || hashRange.awaitsHeir()) {
      return 0;
    }
    return read.cursor() == null ? Long.MAX_VALUE : HeldExport.nextOf(read.cursor());
  }

  private long nextEndMillis() {
    return clock.wallMillis() + HoldForBackup.LASTS_MILLIS;
  }

  private void end(BackupHold hold) {
    proposals.note(BackupHold.none(hold.cut()));
    releases.add(hold.fromSequence(), Long.MAX_VALUE);
    marks.remove(hold.cut());
  }

  private void reply(Call call, boolean isHeld, @Nullable CutMark mark) {
    call.reply(new HeldForBackup(call.id(), hashRange.served().last(), isHeld, mark));
  }

  public void tick() {
    if (proposals.notes().hasBackupHolds()) {
      for (BackupHold hold : proposals.notes().backupHolds()) {
        long leftMillis = hold.untilMillis() - clock.wallMillis();
        // It lies too far ahead if the cluster's time has been set back.
        if (leftMillis <= 0 || leftMillis > 2 * HoldForBackup.LASTS_MILLIS || crowdsOutJobs(hold)) {
          end(hold);
        }
      }
    }
    releases.tick();
  }

  /** New jobs come before a backup, but one that keeps little may finish on a full cluster. */
  private boolean crowdsOutJobs(BackupHold hold) {
    long keptBytes = noJobBytes() - hold.noJobBytes();
    return keptBytes > Math.max(tally().bytes(), store.storage().fileBytesMax()) / 4
        && (store.storage().space().isShort() || group.majorityRoom() == Room.EXHAUSTED);
  }

  private long noJobBytes() {
    Tally all = tally();
    return all.bytes() - all.jobBytes();
  }

  private Tally tally() {
    return store.hot().lanes().total().plus(store.cold().total());
  }

  private ClusterMap map() {
    return policies.get().topology().map();
  }
}
