package io.tidewater.log.lead;

import io.tidewater.consensus.raft.Epochs;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Survival;
import io.tidewater.protocol.JobKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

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

  /** The history in which this shard gave a number to its job, or else the present one. */
  LogMessage.History historyOf(long sequence) {
    Set<Long> epochs = new HashSet<>();
    long term =
        Objects.requireNonNull(proposals.range()).survivalsOrNone().stream()
            // The first for an epoch is the survivor's. Salvaged jobs have other numbers here.
            .filter(each -> each.shard() == leader.shard() && epochs.add(each.epoch()))
            .filter(each -> each.keptBelow() == each.sequencesBelow() && spans(each, sequence))
            .map(each -> Math.max(1, Epochs.firstTermOf(each.epoch())))
            .findFirst()
            .orElse(leader.term());
    return new LogMessage.History(leader.shard(), term, null);
  }

  /** Whether the job is here, or has finished. */
  boolean accountFor(LogMessage.History from, JobKey key) {
    Range range = proposals.range();
    List<Survival> all = range == null ? List.of() : range.survivalsOrNone();
    // A replica with no log cannot say which history it is from.
    if (from.term() > 0 && covers(all, key, each -> isOf(each, from))) {
      return true;
    }
    LogMessage.Copies copies = from.copies();
    if (copies == null || key.sequence() >= copies.below()) {
      return false;
    }
    Predicate<Survival> imported = each -> each.isImportOf(from.shard());
    if (copies.parent() == 0) {
      return isSplittingInto(from.shard()) || covers(all, key, imported);
    }
    // A child that imported anew may have done so from a later history, with other numbers.
    boolean keptItsCopies = !all.isEmpty() && imported.test(all.getFirst());
    return (keptItsCopies && covers(all, key, imported))
        || covers(
            all,
            key,
            each -> each.term() == null && isOf(each, copies.parent(), copies.parentEpoch()));
  }

  private boolean isSplittingInto(int child) {
    return leader.topology().map().splits().stream()
        .anyMatch(split -> split.parent() == leader.shard() && split.child() == child);
  }

  private static boolean isOf(Survival kept, LogMessage.History from) {
    return isOf(kept, from.shard(), Epochs.of(from.term()))
        && (kept.term() == null || kept.term() == from.term());
  }

  private static boolean isOf(Survival kept, int shard, long epoch) {
    return kept.shard() == shard && kept.epoch() == epoch;
  }

  private static boolean covers(List<Survival> all, JobKey key, Predicate<Survival> applies) {
    return all.stream()
        .anyMatch(each ->
            applies.test(each) && key.hash() <= each.lastHash() && spans(each, key.sequence()));
  }

  private static boolean spans(Survival kept, long sequence) {
    return sequence >= Sequences.firstOfLife(kept.sequencesBelow())
        && sequence < kept.sequencesBelow()
        && !kept.except().contains(sequence);
  }
}
