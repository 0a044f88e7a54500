package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Seating.Seat;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which node dispatches each shard of a busy queue, and so where its workers sit.
 *
 * <p>A seat changes hands in three steps: some workers go to the new node, then the new jobs do,
 * and last the other workers. So each node has workers for as long as it has jobs. A node takes one
 * seat at a time, or half of its share if that is more.
 */
final class SeatPlan {
  /** Long enough for workers to connect, and for the jobs that are not slow to have started. */
  private static final long STEP_MILLIS = 500;

  private final Draft draft;
  private final Survey survey;
  private final RoomPlan room;
  private final Topology topology;
  private final String queue;
  private final Survey.Queue known;
  private final int width;

  /** The nodes that may dispatch, in the queue's own order of preference. */
  private final List<Integer> able;

  /** The part of the hashes that each node is being handed. */
  private final Map<Integer, Double> arriving = new HashMap<>();

  private SeatPlan(Draft draft, Survey survey, RoomPlan room, Topology topology, String queue) {
    this.room = room;
    this.draft = draft;
    this.survey = survey;
    this.topology = topology;
    this.queue = queue;
    known = survey.queues().getOrDefault(queue, Survey.Queue.QUIET);
    width = Widths.widthFor(draft, survey, queue);
    able =
        topology.withLastResorts(topology.rankingOf(queue)).stream()
            .filter(node -> !isGone(node))
            .filter(node -> topology.isWilling(node) || !hasWillingNode())
            .toList();
  }

  /** Follows every other part of the plan, as it seats queues on the members and shards to come. */
  static void plan(Draft draft, Survey survey, RoomPlan room) {
    Set<String> queues = new TreeSet<>(survey.queues().keySet());
    queues.addAll(draft.base().queueWidths().keySet());
    queues.addAll(draft.base().seated().keySet());
    if (!queues.isEmpty() && draft.base().hasFormat(ClusterMap.FORMAT_MIN)) {
      var topology = new Topology(draft.delta().applyTo(draft.base()));
      queues.forEach(queue -> new SeatPlan(draft, survey, room, topology, queue).plan());
    }
  }

  private boolean hasWillingNode() {
    return survey.responsive().keySet().stream().anyMatch(topology::isWilling);
  }

  private void plan() {
    if (able.isEmpty()) {
      return;
    }
    List<Seat> seats = new ArrayList<>(present());
    seats.replaceAll(this::advance);
    for (Seat seat : seats) {
      if (seat.partner() != 0) {
        arriving.merge(
            seat.next() != 0 ? seat.next() : seat.dispatcher(), shareOf(seat), Double::sum);
      }
    }
    boolean follows = followsLeaders();
    List<Integer> aims = follows ? leadersOf(seats) : shareOut(seats);
    for (int i : mostUrgentFirst(seats)) {
      seats.set(i, withStandby(towards(seats.get(i), aims.get(i)), follows));
    }
    Seat first = seats.getFirst();
    if (width == 1
        && seats.stream().allMatch(s -> s.dispatcher() == first.dispatcher() && s.partner() == 0)) {
      boolean isDefault = first.dispatcher() == topology.rankingOf(queue).getFirst();
      boolean isForgotten = !survey.queues().containsKey(queue) && Widths.mayNarrow(survey);
      seats = isDefault && isForgotten ? List.of() : List.of(first);
    }
    int spread = Widths.spreadFor(known, width, topology.seatingOf(queue));
    draft.seat(queue, width, seats.isEmpty() ? Seating.NONE : new Seating(seats, spread));
  }

  /** A node takes one seat at a time, so it first relieves the dispatcher that lags most. */
  private List<Integer> mostUrgentFirst(List<Seat> seats) {
    return IntStream.range(0, seats.size())
        .boxed()
        .sorted(Comparator.comparingLong(i -> -survey.lagMicrosOf(seats.get(i).dispatcher())))
        .toList();
  }

  /** The seats as they are in effect. The child of a split begins where its parent is. */
  private List<Seat> present() {
    Seating seating = topology.seatingOf(queue);
    if (seating.seats().isEmpty()) {
      List<Integer> ranked = new Topology(draft.base()).rankingOf(queue);
      int node = ranked.isEmpty() ? able.getFirst() : ranked.getFirst();
      seating = new Seating(List.of(new Seat(0, node, 0)), 1);
    }
    if (width == 1 && !seating.isWide()) {
      return seating.seats();
    }
    List<Seat> seats = new ArrayList<>();
    for (Shard shard : topology.shards()) {
      Seat old = seating.seats().get(seating.indexOf(shard.firstHash()));
      seats.add(
          new Seat(shard.firstHash(), old.dispatcher(), old.standby(), old.next(), old.former()));
    }
    return seats;
  }

  /** Records a failover, which the shards and workers have made already, or takes the next step. */
  private Seat advance(Seat seat) {
    long hash = seat.firstHash();
    if (isGone(seat.dispatcher())) {
      int heir = firstAble(Stream.of(seat.partner(), seat.standby()), seat.dispatcher());
      return new Seat(hash, heir, 0);
    }
    boolean stepIsDue = known.seatedMillis() >= STEP_MILLIS;
    // The workers that arrive raise the heir's lag, so that must not call the move off.
    if (seat.next() != 0 && able.contains(seat.next()) && survey.mayFinishRelieving(seat.next())) {
      return stepIsDue ? new Seat(hash, seat.next(), 0, 0, seat.dispatcher()) : seat;
    }
    boolean isDraining = seat.former() != 0 && !stepIsDue && !isGone(seat.former());
    return isDraining ? seat : new Seat(hash, seat.dispatcher(), seat.standby());
  }

  private Seat towards(Seat seat, int home) {
    int from = seat.dispatcher();
    int aim = able.contains(from) ? room.aimFor(queue, seat.firstHash(), from, home) : home;
    if (aim == from || seat.partner() != 0 || !mayReceive(aim, seat)) {
      return seat;
    }
    if (isIdle()) {
      return new Seat(seat.firstHash(), aim, 0);
    }
    if (draft.member(from).down()) {
      // It is stopping, and has no time for the first step.
      return new Seat(seat.firstHash(), aim, 0, 0, from);
    }
    double before = arriving.getOrDefault(aim, 0.0);
    if (before > 0 && before + shareOf(seat) > 0.5 / width + Placement.ROUNDING) {
      return seat;
    }
    arriving.put(aim, before + shareOf(seat));
    return new Seat(seat.firstHash(), from, 0, aim, 0);
  }

  private boolean mayReceive(int node, Seat seat) {
    int from = seat.dispatcher();
    return able.contains(node)
        && (!able.contains(from)
            || (isIdle() ? survey.isResponsive(node) : survey.mayRelieve(node, from)));
  }

  /** With so few jobs there is nothing to hand over, and a crowd of workers may be waiting. */
  private boolean isIdle() {
    return survey.queues().containsKey(queue)
        ? known.load().jobsPerSecond() < LoadMeter.BUSY_QUEUE_JOBS_PER_SECOND
        : Widths.mayNarrow(survey);
  }

  /** At full width each shard feeds its own node, which is even and saves a hop. */
  private boolean followsLeaders() {
    return width > 1
        && width >= Math.min(able.size(), topology.shards().size())
        && draft.members().stream().allMatch(member -> member.log() == member.dispatch());
  }

  /** The lead moves first, so that a node never takes up both at once. */
  private List<Integer> leadersOf(List<Seat> seats) {
    List<Integer> aims = new ArrayList<>();
    for (int i = 0; i < seats.size(); i++) {
      Shard shard = topology.shards().get(i);
      Seat seat = seats.get(i);
      int preferred = shard.leaderForNow();
      boolean leads = isIdle() || survey.leaderOf(shard.id()) == preferred;
      Stream<Integer> choices =
          Stream.of(leads ? preferred : 0, seat.dispatcher(), preferred, seat.standby());
      aims.add(firstAble(choices, 0));
    }
    return aims;
  }

  /** Evens out the hashes among the queue's first nodes, with as few moves as will do. */
  private List<Integer> shareOut(List<Seat> seats) {
    List<Integer> chosen = able.subList(0, Math.min(width, able.size()));
    double even = 1.0 / chosen.size();
    Map<Integer, Double> loads = new HashMap<>();
    chosen.forEach(node -> loads.put(node, 0.0));
    List<Integer> aims = new ArrayList<>();
    for (int i = 0; i < seats.size(); i++) {
      Seat seat = seats.get(i);
      aims.add(seat.next() != 0 ? seat.next() : seat.dispatcher());
      loads.merge(aims.get(i), Placement.shareOf(topology.shards().get(i)), Double::sum);
    }
    // The first round moves shards only to their own leaders, where that is no less even.
    for (boolean toLeaders : List.of(true, false)) {
      for (int i = 0; i < seats.size(); i++) {
        Shard shard = topology.shards().get(i);
        double share = Placement.shareOf(shard);
        int from = aims.get(i);
        int to =
            toLeaders
                ? shard.leaderForNow()
                : chosen.stream().min(Comparator.comparing(loads::get)).orElseThrow();
        double load = loads.getOrDefault(to, 0.0) + share;
        boolean fits = chosen.contains(to) && (!toLeaders || load < even + share / 2);
        boolean gains = Math.max(load, even) + Placement.ROUNDING < loads.getOrDefault(from, 0.0);
        if (fits && (gains || !chosen.contains(from))) {
          loads.merge(from, -share, Double::sum);
          loads.merge(to, share, Double::sum);
          aims.set(i, to);
        }
      }
    }
    return aims;
  }

  /**
   * The deputy wins the election that follows a failure, so at full width the jobs and the workers
   * go there too. A narrower queue has a node to spare.
   */
  private Seat withStandby(Seat seat, boolean followsLeaders) {
    Shard shard = shardOf(seat);
    Stream<Integer> replicas =
        Stream.concat(Stream.of(LeaderPlan.deputyOf(shard, topology)), shard.target().stream());
    Stream<Integer> choices =
        followsLeaders ? replicas : Stream.concat(able.stream().skip(width), replicas);
    if (width == 1) {
      choices = able.stream();
    }
    int standby = firstAble(choices, seat.dispatcher());
    return new Seat(
        seat.firstHash(),
        seat.dispatcher(),
        standby == seat.dispatcher() ? 0 : standby,
        seat.next(),
        seat.former());
  }

  /** Failing those, any able node. It is {@code except} only if there is no other. */
  private int firstAble(Stream<Integer> choices, int except) {
    return Stream.concat(choices, able.stream())
        .filter(node -> node != except && able.contains(node))
        .findFirst()
        .orElse(able.getFirst());
  }

  private Shard shardOf(Seat seat) {
    return Objects.requireNonNull(topology.shardOf(seat.firstHash()));
  }

  private double shareOf(Seat seat) {
    return Placement.shareOf(shardOf(seat));
  }

  private boolean isGone(int node) {
    Member member = draft.findMember(node);
    return member == null || !member.dispatch() || survey.isAway(node);
  }
}
