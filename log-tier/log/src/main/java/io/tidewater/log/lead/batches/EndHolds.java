package io.tidewater.log.lead.batches;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.entry.Note.EndsHeld;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps parts' debts while release 0.5.0 takes a backup, which it can only at cluster format 7. It
 * reads shards one after another, so a part could else end after its final job was read and be gone
 * before its own shard is, and the restored job would await it in vain. Only parts that were saved
 * before are kept, so the disk need not grow. Chains' steps are kept in the same way, as their
 * records tell the backup which follow-ups to take.
 */
public final class EndHolds {
  private final Proposals proposals;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Clock clock;

  /** The debts that their batches have confirmed. */
  private final SequenceBits kept = new SequenceBits();

  /** An export lacks the {@link Note.EndsOwed}, so a hold begins only once those are confirmed. */
  private final List<Runnable> beginning = new ArrayList<>();

  public EndHolds(
      Proposals proposals, HashRange hashRange, Supplier<Policies> policies, Clock clock) {
    this.policies = policies;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.clock = clock;
  }

  /** A closed cluster confirms no debt, so nothing is gained by waiting there. */
  public void serve(Call call, ShardRequest.HoldEnds request, boolean isClosed) {
    if (!hashRange.serves(request.firstHash())) {
      call.redirect();
      return;
    }
    EndsHeld earlier =
        proposals.notes().endsHeld().stream()
            .filter(hold -> hold.backup() == request.backup())
            .findAny()
            .orElse(null);
    // One that began at format 7 may still end its hold.
    if (policies.get().topology().map().allowsCuts() && request.millis() > 0) {
      String reason = "this cluster has format 8; back it up with its own release's program";
      call.reply(new Refusal.Rejected(call.id(), "invalid", reason));
      return;
    }
    long millis = Math.clamp(request.millis(), 0, ShardRequest.HoldEnds.MILLIS_MAX);
    long below = earlier != null ? earlier.belowSequence() : proposals.nextSequence();
    if (millis == 0) {
      end(request.backup());
    } else if (earlier != null || !request.renews()) {
      // One that has lapsed stays so, or a resend of its renewal would hide that.
      proposals.note(new EndsHeld(request.backup(), below, clock.wallMillis() + millis));
    }
    var reply =
        new ShardReply.EndsHeld(
            call.id(), hashRange.served().last(), request.renews() && earlier == null, below);
    Runnable answer = () -> proposals.afterCommit(() -> call.reply(reply));
    if (request.renews() || millis == 0 || isClosed || !proposals.owesCompletions()) {
      answer.run();
    } else {
      beginning.add(answer);
    }
  }

  /** Whether a confirmed debt must stay, in which case it is {@link #released} later. */
  boolean keeps(long sequence, long beganAt) {
    boolean stays = proposals.notes().holdsEndsOf(beganAt);
    if (stays) {
      kept.add(sequence);
    }
    return stays;
  }

  /** Some of the debts that no hold is left for. */
  long[] released(int count) {
    return kept.isEmpty() || proposals.notes().holdsEnds() ? new long[0] : kept.take(count);
  }

  public void tick() {
    if (!beginning.isEmpty() && !proposals.owesCompletions()) {
      beginning.forEach(Runnable::run);
      beginning.clear();
    }
    for (EndsHeld hold : proposals.notes().endsHeld()) {
      if (hold.untilMillis() <= clock.wallMillis()) {
        end(hold.backup());
      }
    }
  }

  private void end(long backup) {
    proposals.note(EndsHeld.none(backup));
  }
}
