package io.tidewater.control;

import static io.tidewater.control.Placement.shareOf;
import static io.tidewater.control.Placement.without;

import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where every replica is to end up, and the moves that lead there. It takes no account of which
 * nodes are busy, and moves no replica twice, so a move waits for its node and is never redone.
 * Each plan works it out afresh, taking the moves under way as made.
 */
final class Layout {
  private static final double CRAMPED = 0.85;

  /** A costly move is made only from a node with so many times the other's load. */
  private static final double UNEVEN = 1.5;

  private static final double UNEVEN_WHEN_SHORT = 1.15;

  /** Of two like moves, the better leaves nodes with fewer peers, and so with larger batches. */
  private static final double WORTH_OF_A_TIE = 1.02;

  enum Reason {
    /** Back to the node that it was leaving, which copies nothing. */
    UNDO,
    /** Its node is down or draining. */
    LOSS,
    ZONES,
    ROOM,
    BALANCE
  }

  record Move(int shard, int from, int to, Reason reason) {}

  private record Offer(Shard shard, int to, double worth) {}

  private final Draft draft;
  private final Survey survey;
  private final Placement placement;
  private final Zones zones;
  private final List<Move> moves = new ArrayList<>();
  private final Map<Integer, List<Integer>> voters = new HashMap<>();

  /** By node, the shards that it is to have. */
  private final Map<Integer, List<Shard>> held = new HashMap<>();

  /** By node, the shards that it has now and could give up. */
  private final Map<Integer, List<Shard>> movable = new TreeMap<>();

  /** Shards with a lost copy for which no node has room. */
  private final Set<Integer> stranded = new HashSet<>();

  private final boolean troubled;

  Layout(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
    placement = new Placement(draft, survey);
    zones = new Zones(draft, survey, placement);
    List<Shard> shards = draft.shards();
    List<Shard> holdingJobs = new ArrayList<>(shards);
    draft.splits().forEach(split -> holdingJobs.add(draft.group(split.child())));
    holdingJobs.removeIf(shard -> !survey.canCommit(shard));
    holdingJobs.forEach(shard -> shard.target().forEach(node -> heldBy(node).add(shard)));
    holdingJobs.forEach(this::undoIfPointless);
    replaceLost(holdingJobs);
    troubled =
        !moves.isEmpty()
            || shards.stream().anyMatch(this::awaitsANode)
            || holdingJobs.stream()
                .anyMatch(shard -> shard.leaving().stream().anyMatch(this::mustGo));
    if (survey.isCalm()) {
      findMovable(shards);
      spreadOverZones();
      makeRoom();
      if (!troubled) {
        balance();
      }
    }
  }

  /** The moves that safety or room requires, the most urgent first. */
  List<Move> needed() {
    return moves.stream().filter(move -> move.reason() != Reason.BALANCE).toList();
  }

  List<Move> balancing() {
    return moves.stream().filter(move -> move.reason() == Reason.BALANCE).toList();
  }

  /** Whether nodes are awaited or repairs have yet to end, so that all else should wait. */
  boolean isTroubled() {
    return troubled;
  }

  boolean isStranded(Shard shard) {
    return stranded.contains(shard.id());
  }

  /** The nodes as they will be after all the moves. */
  Placement outcome() {
    return placement;
  }

  List<Integer> votersOf(Shard shard) {
    return voters.getOrDefault(shard.id(), shard.target());
  }

  /** So a repair ends when its node is back with more of the shard than its successor has. */
  private void undoIfPointless(Shard shard) {
    int arriving = Placement.arrivingAt(shard);
    if (arriving == 0) {
      return;
    }
    for (int node : shard.leaving()) {
      Member member = draft.member(node);
      OptionalLong bytes = survey.bytesAt(node, shard);
      if (member.log()
          && survey.isAvailable(member)
          && bytes.isPresent()
          && (survey.mustGiveUpShards(draft.member(arriving))
              || (bytes.getAsLong() >= survey.bytesAt(arriving, shard).orElse(0)
                  && !isStillBetter(shard, node, arriving)))
          && add(shard, arriving, node, Reason.UNDO)) {
        return;
      }
    }
  }

  /** This asks less than any reason to start a move does, so the two cannot take turns. */
  private boolean isStillBetter(Shard shard, int from, int to) {
    List<Integer> others = without(shard.target(), to);
    int relief = placement.crowding(from, others) - placement.crowding(to, others);
    if (relief != 0) {
      return relief > 0;
    }
    double fullness = survey.node(from).fullness(0);
    return placement.loadOf(from) + shareOf(shard) > placement.loadOf(to) + Placement.ROUNDING
        || (fullness > Placement.ROOMY
            && survey.isResponsive(to)
            && fullness > placement.peakFullness(to, 0));
  }

  /** Shards with the fewest copies left go first, and narrow ones last, to fill the gaps. */
  private void replaceLost(List<Shard> shards) {
    List<Shard> needy =
        shards.stream()
            .filter(shard -> votersOf(shard).stream().anyMatch(this::mustGo))
            .sorted(
                Comparator.<Shard>comparingLong(
                        shard -> shard.target().stream().filter(survey::isResponsive).count())
                    .thenComparingDouble(shard -> -shareOf(shard)))
            .toList();
    for (Shard shard : needy) {
      List<Integer> lost =
          votersOf(shard).stream()
              .filter(this::mustGo)
              .sorted(Comparator.comparing(survey::isResponsive))
              .toList();
      for (int node : lost) {
        int to =
            placement.pick(without(votersOf(shard), node), each -> placement.fits(each, shard));
        if (to != 0) {
          add(shard, node, to, Reason.LOSS);
        } else if (!survey.isResponsive(node)) {
          stranded.add(shard.id());
        }
      }
    }
  }

  private void findMovable(List<Shard> shards) {
    Set<Integer> splitting = draft.parents();
    for (Shard shard : shards) {
      if (!splitting.contains(shard.id())
          && shard.target().stream().allMatch(survey::isResponsive)) {
        for (int node : shard.target()) {
          if (node != Placement.arrivingAt(shard) && votersOf(shard).contains(node)) {
            movable.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
          }
        }
      }
    }
  }

  private void spreadOverZones() {
    shed(
        Reason.ZONES,
        (shard, node) -> {
          List<Integer> others = without(votersOf(shard), node);
          int crowding = placement.crowding(node, others);
          // The first pick spares a search for room where there is no better zone.
          int to = crowding == 0 ? 0 : placement.pick(others, _ -> true);
          if (to != 0 && placement.crowding(to, others) < crowding) {
            to = roomyNodeFor(shard, node, Double.MAX_VALUE);
          }
          return to != 0 && placement.crowding(to, others) < crowding
              ? new Offer(shard, to, -placement.loadOf(to))
              : null;
        });
  }

  private void makeRoom() {
    shed(
        Reason.ROOM,
        (shard, node) -> {
          boolean cramped = placement.finalFullness(node) > CRAMPED;
          int to = cramped ? roomyNodeFor(shard, node, Double.MAX_VALUE) : 0;
          return to == 0 ? null : new Offer(shard, to, placement.costOf(shard));
        });
  }

  /** Each move lowers the sum of the squared loads, and the best does so most for its bytes. */
  private void balance() {
    shed(
        Reason.BALANCE,
        (shard, node) -> {
          double load = placement.loadOf(node);
          double share = shareOf(shard);
          int to = roomyNodeFor(shard, node, load - share - Placement.ROUNDING);
          if (to == 0 || !(placement.isCheap(shard) || isWorthItsBytes(share, node, to))) {
            return null;
          }
          double gain = share * (load - share - placement.loadOf(to));
          long cost = placement.costOf(shard) + Placement.CHEAP_BYTES;
          List<Integer> others = without(votersOf(shard), node);
          int ties = sharedShards(to, others) - sharedShards(node, others);
          return new Offer(shard, to, gain / cost * Math.pow(WORTH_OF_A_TIE, ties));
        });
  }

  /** While a backlog grows or drains the disks have enough to do, and later it may be gone. */
  private boolean isWorthItsBytes(double share, int from, int to) {
    double load = placement.loadOf(from);
    boolean pressed = placement.needsRoom(from) || lacksCpu(from);
    return (pressed || survey.trends().backlog() == Survey.Backlog.STILL)
        && load + Placement.ROUNDING > (pressed ? UNEVEN_WHEN_SHORT : UNEVEN) * placement.loadOf(to)
        // Otherwise most of the bytes would only make the other node the fuller one.
        && load + Placement.ROUNDING > placement.loadOf(to) + 1.5 * share;
  }

  /** Giving up leads and seats has not helped it. A drain ends sooner if nothing is copied. */
  private boolean lacksCpu(int node) {
    return survey.trends().lagging().contains(node)
        && survey.trends().backlog() != Survey.Backlog.DRAINING;
  }

  /** The least loaded that would crowd the shard's zones no more than the present one, or 0. */
  private int roomyNodeFor(Shard shard, int node, double loadMax) {
    List<Integer> others = without(votersOf(shard), node);
    int to =
        placement.pickBelow(
            loadMax,
            others,
            each ->
                each != node
                    && !shard.replicas().contains(each)
                    && (loadMax == Double.MAX_VALUE || survey.roomOf(each).hasSome())
                    && placement.isRoomy(each, placement.roomFor(shard)));
    return to != 0 && placement.crowding(to, others) <= placement.crowding(node, others) ? to : 0;
  }

  private interface Offers {
    @Nullable Offer toTake(Shard shard, int fromNode);
  }

  /** Has the most loaded node take its best offer, until none has any. */
  private void shed(Reason reason, Offers offers) {
    PriorityQueue<Map.Entry<Integer, Double>> givers =
        new PriorityQueue<>(
            Map.Entry.<Integer, Double>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()));
    movable.keySet().forEach(node -> givers.add(Map.entry(node, placement.loadOf(node))));
    while (!givers.isEmpty()) {
      int node = givers.remove().getKey();
      List<Shard> shards = Objects.requireNonNull(movable.get(node));
      Offer best = null;
      for (Shard shard : shards) {
        Offer offer = offers.toTake(shard, node);
        best = offer != null && (best == null || offer.worth() > best.worth()) ? offer : best;
      }
      if (best != null) {
        shards.remove(best.shard());
        add(best.shard(), node, best.to(), reason);
        givers.add(Map.entry(node, placement.loadOf(node)));
      }
    }
  }

  private boolean add(Shard shard, int from, int to, Reason reason) {
    List<Integer> next = new ArrayList<>(without(votersOf(shard), from));
    next.add(to);
    if (!zones.allowMove(shard, votersOf(shard), next)) {
      return false;
    }
    voters.put(shard.id(), next);
    heldBy(from).remove(shard);
    heldBy(to).add(shard);
    placement.move(shard, from, to);
    moves.add(new Move(shard.id(), from, to, reason));
    return true;
  }

  private List<Shard> heldBy(int node) {
    return held.computeIfAbsent(node, _ -> new ArrayList<>());
  }

  /** How many replicas the others have of the node's shards. */
  private int sharedShards(int node, List<Integer> others) {
    return (int)
        heldBy(node).stream()
            .flatMap(shard -> votersOf(shard).stream())
            .filter(others::contains)
            .count();
  }

  private boolean mustGo(int node) {
    return survey.mustGiveUpShards(draft.member(node));
  }

  private boolean awaitsANode(Shard shard) {
    return shard.target().stream().anyMatch(node -> !survey.isResponsive(node) && !mustGo(node));
  }
}
