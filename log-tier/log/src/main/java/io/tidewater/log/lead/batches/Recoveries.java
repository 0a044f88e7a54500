package io.tidewater.log.lead.batches;

import io.tidewater.consensus.Group;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.ShardMail;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;

/**
 * Keeps the shard's {@link Note.Recovered}. A shard that has gone on after a loss may lack ends
 * that final jobs on any other await, so it tells them all, for good, as one may be away for long.
 */
final class Recoveries {
  private static final long TELL_MILLIS = 10_000;

  private final int shard;
  private final Group group;
  private final Proposals proposals;
  private final ShardMail mail;
  private final Clock clock;
  private long tellAtMillis = Long.MIN_VALUE;

  Recoveries(int shard, Group group, Proposals proposals, ShardMail mail, Clock clock) {
    this.shard = shard;
    this.group = group;
    this.proposals = proposals;
    this.mail = mail;
    this.clock = clock;
  }

  void tick(boolean isPromoted) {
    Note.Recovered known = proposals.notes().recovered();
    long now = clock.wallMillis();
    // A split's child has its parent's row.
    if (group.epoch() > (known.shard() == shard ? known.epoch() : 0)) {
      note(known, now, now);
      tellAtMillis = Long.MIN_VALUE;
    } else if (isPromoted && known.atMillis() == 0) {
      note(known, now, 0);
    }

    if (group.epoch() > 0 && clock.monotonicMillis() >= tellAtMillis) {
      tellAtMillis = clock.monotonicMillis() + TELL_MILLIS;
      long lossAtMillis = proposals.notes().recovered().lossAtMillis();
      for (ClusterMap.Shard other : mail.topology().get().shards()) {
        mail.send(new BatchMessage.LossAccepted(other.id(), lossAtMillis));
      }
    }
  }

  void receive(BatchMessage.LossAccepted loss) {
    Note.Recovered known = proposals.notes().recovered();
    if (loss.atMillis() > known.lossAtMillis()) {
      long epoch = known.shard() == shard ? known.epoch() : 0;
      proposals.note(
          new Note.Recovered(
              shard, epoch, Math.max(known.atMillis() + 1, loss.atMillis()), loss.atMillis()));
    }
  }

  private void note(Note.Recovered known, long atMillis, long lossAtMillis) {
    proposals.note(
        new Note.Recovered(
            shard,
            group.epoch(),
            Math.max(known.atMillis() + 1, atMillis),
            Math.max(known.lossAtMillis(), lossAtMillis)));
  }
}
