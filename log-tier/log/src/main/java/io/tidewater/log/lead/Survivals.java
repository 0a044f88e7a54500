package io.tidewater.log.lead;

import io.tidewater.consensus.raft.Epochs;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Survival;
import io.tidewater.protocol.JobKey;
import java.util.List;

/**
 * Logs which jobs have been at a shard, so that a salvage can tell finished ones from lost ones.
 */
public final class Survivals {
  private final ShardLeader leader;
  private final Proposals proposals;

  Survivals(ShardLeader leader) {
    this.leader = leader;
    proposals = leader.proposals;
  }

  /** It comes before all else that the first leader after an accepted loss proposes. */
  void noteLoss() {
    Range range = proposals.range();
    if (range == null || !range.isInFormatFour()) {
      return;
    }
    // A checkpoint's range may be newer than a log that damage has cut short.
    List<Survival> sound =
        range.survivalsOrNone().stream()
            .filter(each -> each.keptBelow() <= proposals.nextSequence())
            .toList();
    if (sound.size() < range.survivalsOrNone().size()) {
      proposals.setRange(range.withSurvivals(sound));
    }
    ShardStore.Committed had = leader.store.committed();
    if (had.epoch() < leader.group.epoch()
        && sound.stream()
            .noneMatch(each -> each.shard() == leader.shard() && each.epoch() == had.epoch())) {
      add(Survival.ofAll(leader.shard(), had.epoch(), had.sequencesBelow(), range.lastHash()));
    }
  }

  /** A lost disk that turns up may have the only whole copy of what is damaged here. */
  void tick() {
    Range range = proposals.range();
    long epoch = leader.group.epoch();
    if (epoch > 0
        && leader.store.hasDamage()
        && range != null
        && range.isInFormatFour()
        && (range.damagedInEpoch() == null || range.damagedInEpoch() < epoch)) {
      proposals.setRange(range.withDamageIn(epoch));
    }
  }

  /** False if the sender must try again, as the heir of some of its hashes would not hear of it. */
  public boolean note(LogMessage.SalvageEnded ended) {
    Range range = proposals.range();
    if (range == null || range.lastHash() < ended.lastHash()) {
      return false;
    }
    if (ended.epoch() == leader.group.epoch()) {
      ended.covered().forEach(each -> add(each.keptBelow(proposals.nextSequence())));
    }
    return true;
  }

  private void add(Survival kept) {
    Range range = proposals.range();
    if (range != null
        && range.isInFormatFour()
        && range.survivalsOrNone().stream()
            .noneMatch(each -> each.keptBelow(0).equals(kept.keptBelow(0)))) {
      proposals.setRange(range.with(kept));
    }
  }

  /** Whether the job is here, or has finished. */
  boolean accountFor(LogMessage.History from, JobKey key) {
    Range range = proposals.range();
    // A replica with no log cannot say which history it is from.
    return range != null
        && from.term() > 0
        && range.survivalsOrNone().stream().anyMatch(each -> covers(each, from, key));
  }

  private static boolean covers(Survival kept, LogMessage.History from, JobKey key) {
    return kept.shard() == from.shard()
        && kept.epoch() == Epochs.of(from.term())
        && (kept.term() == null || kept.term() == from.term())
        && key.sequence() >= Sequences.firstOfLife(kept.sequencesBelow())
        && key.sequence() < kept.sequencesBelow()
        && key.hash() <= kept.lastHash()
        && !kept.except().contains(key.sequence());
  }
}
