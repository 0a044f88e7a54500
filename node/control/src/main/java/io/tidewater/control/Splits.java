package io.tidewater.control;

import static io.tidewater.control.Placement.shareOf;

import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the shards to halve. A split writes half of a shard three times, and shards never merge,
 * so one that holds much is split only for lasting load or for room. Every reason goes by a shard's
 * share of the hashes, which a split is sure to halve, so load on one hash cannot keep it going.
 */
final class Splits {
  /** A node of one core leads such a shard, and follows two, with room for a sudden rise. */
  static final double JOBS_PER_SECOND_MAX = 2_000;

  /** A node that no move can bring below this, against an even load, needs smaller pieces. */
  private static final double OVERFULL = 1.25;

  /** A leader with so many times its share. */
  private static final double UNEVEN = 1.15;

  private final Draft draft;
  private final Survey survey;
  private final Layout layout;
  private final Placement outcome;
  private final Pacing pacing;
  private final int nodes;

  /** A standby splits only as its primary does, and a replaced primary must keep its ranges. */
  private final boolean maySplit;

  Splits(Draft draft, Survey survey, Layout layout) {
    this.draft = draft;
    this.survey = survey;
    this.layout = layout;
    outcome = layout.outcome();
    pacing = survey.pacing();
    Closure closure = Closure.of(draft.base());
    maySplit = pacing.splits() && closure != Closure.STANDBY && closure != Closure.REPLACED;
    nodes = outcome.candidates().size();
  }

  /** The widest first. */
  List<Shard> needed() {
    List<Shard> chosen = new ArrayList<>();
    if (!maySplit || !survey.isCalm()) {
      return chosen;
    }
    List<Shard> shards = widestFirst();
    Set<Integer> parents = draft.parents();
    Set<Integer> overfull = overfullNodes();
    double widest = shareOf(shards.getFirst());
    for (Shard shard : shards) {
      int count = shards.size() + parents.size() + chosen.size();
      boolean mayAdd = count < shardsUnderLoad() && shareOf(shard) > 0.75 * widest;
      if (!parents.contains(shard.id())
          && (outcome.usualBytesOf(shard) > pacing.shardBytesMax()
              || (mayAdd && !layout.isTroubled() && isShortOfLeaders(shard, count))
              || (mayAdd && layout.votersOf(shard).stream().anyMatch(overfull::contains)))) {
        chosen.add(shard);
        layout.votersOf(shard).forEach(overfull::remove);
      }
    }
    return chosen;
  }

  /**
   * Those whose lost copy may fit in halves. Where a node holds many replicas, it is room that is
   * lacking, and smaller pieces would only use up the last of it.
   */
  List<Shard> forLostCopies() {
    int spare = nodes / 2 - draft.shards().size() - draft.parents().size();
    return draft.shards().stream()
        .filter(shard -> layout.isStranded(shard) && !draft.parents().contains(shard.id()))
        .limit(maySplit && survey.isCalm() ? Math.max(0, spare) : 0)
        .toList();
  }

  /**
   * For when nothing else is left to do: the widest shard of each leader that has long lagged with
   * more than its share, which no handover could take from it.
   */
  List<Shard> forStrainedLeaders() {
    if (!maySplit || !survey.isCalm() || survey.trends().lagging().isEmpty()) {
      return List.of();
    }
    List<Shard> shards = widestFirst();
    Map<Integer, Double> loads = new HashMap<>();
    shards.forEach(shard -> loads.merge(shard.preferredLeader(), shareOf(shard), Double::sum));
    boolean atRest =
        draft.forming().isEmpty()
            && loads.size() == draft.members().stream().filter(Member::log).count()
            && shards.stream().allMatch(shard -> survey.isSteady(shard, draft));
    if (!atRest
        || survey.trends().intake() <= JOBS_PER_SECOND_MAX
        || shardsUnderLoad() == nodes
        || shards.size() >= 3 * shardsUnderLoad()) {
      return List.of();
    }
    Set<Integer> strained = new HashSet<>(survey.trends().lagging());
    strained.removeIf(node -> loads.getOrDefault(node, 0.0) * nodes <= UNEVEN);
    return shards.stream()
        .filter(
            shard -> outcome.isCheap(shard) || survey.trends().backlog() == Survey.Backlog.STILL)
        .filter(shard -> strained.remove(shard.preferredLeader()))
        .toList();
  }

  /**
   * A cluster that grows while it is nearly empty gets the shards that it would be founded with.
   */
  private boolean isShortOfLeaders(Shard shard, int count) {
    double rate = shareOf(shard) * survey.trends().intake();
    if (count < nodes && rate > JOBS_PER_SECOND_MAX) {
      return true;
    }
    return outcome.isCheap(shard)
        && (count < pacing.shardsWithoutLoad(nodes, draft.base().copies())
            || (count >= nodes && rate > JOBS_PER_SECOND_MAX / pacing.shardsPerNode()));
  }

  private Set<Integer> overfullNodes() {
    double bar = OVERFULL * outcome.evenLoad();
    Set<Integer> overfull = new HashSet<>(outcome.candidates());
    overfull.removeIf(node -> outcome.loadOf(node) <= bar || !outcome.needsRoom(node));
    return overfull;
  }

  private int shardsUnderLoad() {
    return pacing.shardsUnderLoad(nodes, draft.base().copies());
  }

  private List<Shard> widestFirst() {
    return draft.shards().stream()
        .sorted(Comparator.comparingLong(shard -> -Math.round(shareOf(shard) / Placement.ROUNDING)))
        .toList();
  }
}
