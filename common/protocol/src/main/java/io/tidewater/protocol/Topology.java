package io.tidewater.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Look-ups on one version of the cluster map. Immutable. */
public final class Topology {
  /** About the root of the largest cluster's size, so a circle has as many members at most. */
  public static final int CIRCLES = 32;

  private final ClusterMap map;
  private final FormatWait formatWait;
  private final Map<Integer, ClusterMap.Member> members = new HashMap<>();
  private final Map<Integer, ClusterMap.Shard> shardsById = new HashMap<>();
  private final TreeMap<Long, ClusterMap.Shard> shardsByHash = new TreeMap<>();
  private final List<ClusterMap.Shard> shards;
  private final Set<Integer> finishedSplits = new TreeSet<>();
  private final Set<Integer> dispatchers;
  private final boolean isHandingOver;

  /** Only of the queues that the map lists, which bounds it. */
  private final Map<String, List<Integer>> rankings = new ConcurrentHashMap<>();

  /** Made when first asked for, which a client never does. */
  private volatile @Nullable LimitedTenants limitedTenants;

  public Topology(ClusterMap map) {
    this(map, List.of());
  }

  /**
   * A split ends in its shards' own logs, and the control group may be unable to record that.
   *
   * @param finished children that are known to serve their ranges, whatever the map says
   */
  public Topology(ClusterMap map, Collection<Integer> finished) {
    this(map, finished, FormatWait.NONE);
  }

  private Topology(ClusterMap map, Collection<Integer> finished, FormatWait formatWait) {
    this.map = map;
    this.formatWait = formatWait;
    map.members().forEach(member -> members.put(member.id(), member));
    map.shards().forEach(this::addOwner);
    map.forming().forEach(forming -> shardsById.put(forming.shard().id(), forming.shard()));
    for (ClusterMap.Split split : map.splits()) {
      ClusterMap.Shard parent = shardsById.get(split.parent());
      ClusterMap.Shard child = shardsById.get(split.child());
      if (finished.contains(split.child()) && parent != null && child != null) {
        addOwner(parent.endingAt(split.firstHash() - 1));
        addOwner(child);
        finishedSplits.add(split.child());
      }
    }
    shards = List.copyOf(shardsByHash.values());
    isHandingOver =
        shards.stream().anyMatch(shard -> shard.interimLeader() != null)
            || map.seated().values().stream()
                .anyMatch(
                    seating -> seating.seats().stream().anyMatch(seat -> seat.partner() != 0));
    List<ClusterMap.Member> able =
        map.members().stream().filter(ClusterMap.Member::dispatch).toList();
    List<ClusterMap.Member> willing = preferring(ClusterMap.Member::takesWork, able);
    dispatchers =
        preferring(member -> !member.isSlow(), willing).stream()
            .map(ClusterMap.Member::id)
            .collect(Collectors.toSet());
  }

  private void addOwner(ClusterMap.Shard shard) {
    shardsById.put(shard.id(), shard);
    shardsByHash.put(shard.firstHash(), shard);
  }

  private static <T> List<T> preferring(Predicate<T> good, List<T> all) {
    return all.stream().anyMatch(good) ? all.stream().filter(good).toList() : all;
  }

  /** Whether the control group has lost touch with most nodes of some shard. */
  public boolean lacksAShard() {
    return map().shards().stream()
        .map(ClusterMap.Shard::replicas)
        .anyMatch(nodes ->
            2 * nodes.stream().map(this::member).filter(node -> node != null && node.down()).count()
                > nodes.size());
  }

  public ClusterMap map() {
    return map;
  }

  public FormatWait formatWait() {
    return formatWait;
  }

  /** It is this if nothing is new. */
  public Topology with(FormatWait wait) {
    return wait.equals(formatWait) ? this : new Topology(map, finishedSplits, wait);
  }

  /** Why the cluster lacks the newest format, or null if it has it. */
  public @Nullable String formatDelay() {
    if (map.hasFormat(ClusterMap.FORMAT_MAX)) {
      return null;
    }
    return map.hasFormat(ClusterMap.FORMAT_MIN)
        ? formatWait.describe(map)
        : FormatWait.describeOutdated(map);
  }

  /** Those that own hashes, in order of their ranges. */
  public List<ClusterMap.Shard> shards() {
    return shards;
  }

  /** The children that serve their ranges though the map has yet to say so. */
  public List<Integer> finishedSplits() {
    return List.copyOf(finishedSplits);
  }

  /** With that map, or a later one, and these splits finished too. It is this if nothing is new. */
  public Topology updated(ClusterMap next, Collection<Integer> finished) {
    boolean later = next.version() > map.version();
    if (!later && finishedSplits.containsAll(finished)) {
      return this;
    }
    Set<Integer> all = new TreeSet<>(finished);
    if (Eras.ofVersion(next.version()) <= Eras.ofVersion(map.version())) {
      all.addAll(finishedSplits);
    }
    Topology result = new Topology(later ? next : map, all, formatWait);
    return later || !result.finishedSplits.equals(finishedSplits) ? result : this;
  }

  /** Whether the shard may have given up part of the range that it has here. */
  public boolean isSplitting(int shard) {
    return map.splits().stream()
        .anyMatch(split -> split.parent() == shard && !finishedSplits.contains(split.child()));
  }

  public ClusterMap.@Nullable Member member(int id) {
    return members.get(id);
  }

  /**
   * Whether the shard was dropped before it had a job. IDs rise, so a map of the shard's own era
   * that lacks it and has a later one has not merely lost it.
   */
  public boolean hasFailedToForm(int shard) {
    return !shardsById.containsKey(shard)
        && Eras.ofShard(shard) == Eras.ofVersion(map.version())
        && shardsById.keySet().stream().anyMatch(other -> other > shard);
  }

  /** Also finds a shard that is forming, and so owns no hashes yet. */
  public ClusterMap.@Nullable Shard shard(int id) {
    return shardsById.get(id);
  }

  /** Null only while the cluster is being founded. */
  public ClusterMap.@Nullable Shard shardOf(long hash) {
    Map.Entry<Long, ClusterMap.Shard> entry = shardsByHash.floorEntry(hash);
    return entry == null || hash > entry.getValue().lastHash() ? null : entry.getValue();
  }

  public PolicyInForce policyOf(String queue, String type) {
    Policy own = map.policies().getOrDefault(new TypeName(queue, type), Policy.EMPTY);
    Policy shared = map.policies().getOrDefault(new TypeName(queue, TypeName.ANY), Policy.EMPTY);
    return PolicyInForce.of(own.over(shared));
  }

  /** The limits that a type is under: its own, a shared one, both or none. */
  public List<Limit.Name> limitsOf(String queue, String type) {
    if (map.policies().isEmpty()) {
      return List.of();
    }
    PolicyInForce policy = policyOf(queue, type);
    List<Limit.Name> names = new ArrayList<>(2);
    if (policy.concurrency() > 0 || policy.ratePerSecond() > 0) {
      names.add(new Limit.Name(type, false));
    }
    if (policy.limit() != null) {
      names.add(new Limit.Name(policy.limit(), true));
    }
    return names;
  }

  /** The same for a lane. A limited tenant's own limit comes first. */
  public List<Limit.Name> limitsOf(TypeName lane) {
    List<Limit.Name> ofType = limitsOf(lane.queue(), lane.type());
    String tenant = lane.tenant();
    return tenant == null || limitOf(lane.queue(), Limit.Name.ofTenant(tenant)).equals(Limit.NONE)
        ? ofType
        : Stream.concat(Stream.of(Limit.Name.ofTenant(tenant)), ofType.stream()).toList();
  }

  public LimitedTenants limitedTenants() {
    LimitedTenants known = limitedTenants;
    if (known == null) {
      known = new LimitedTenants(map.policies());
      limitedTenants = known;
    }
    return known;
  }

  public Limit limitOf(String queue, Limit.Name name) {
    if (name.shared()) {
      return map.defined().limits().getOrDefault(name.name(), Limit.NONE);
    }
    PolicyInForce policy =
        name.isOfTenant()
            ? PolicyInForce.of(limitedTenants().policyOf(queue, name.name()))
            : policyOf(queue, name.name());
    return new Limit(policy.ratePerSecond(), policy.concurrency());
  }

  public boolean hasConcurrencyLimit(String queue, String type) {
    return limitsOf(queue, type).stream().anyMatch(name -> limitOf(queue, name).concurrency() > 0);
  }

  /**
   * The members that are up and whose IDs leave the same remainder as the number. Going by way of a
   * circle keeps anyone from needing a connection to every node.
   */
  public List<Integer> circleOf(int number, int circles) {
    return map.members().stream()
        .filter(member -> !member.down() && member.id() % circles == number % circles)
        .map(ClusterMap.Member::id)
        .toList();
  }

  /** Whether some shard's lead or seat has yet to reach the node that it is meant for. */
  public boolean isHandingOver() {
    return isHandingOver;
  }

  public Seating seatingOf(String queue) {
    return map.seated().getOrDefault(queue, Seating.NONE);
  }

  /** How many dispatchers share the queue, or will when its hand-overs have ended. */
  public int widthOf(String queue) {
    return seatingOf(queue).isWide() ? Math.max(2, map.queueWidths().getOrDefault(queue, 1)) : 1;
  }

  /** Whether the node is among those that dispatch by choice, and not as a last resort. */
  public boolean isWilling(int node) {
    return dispatchers.contains(node);
  }

  /**
   * The willing nodes, in an order that differs for each queue. The first dispatches a queue that
   * the map does not list. Callers cache this, as it sorts every dispatch node.
   */
  public List<Integer> rankingOf(String queue) {
    return map.seated().containsKey(queue)
        ? rankings.computeIfAbsent(queue, this::rank)
        : rank(queue);
  }

  private List<Integer> rank(String queue) {
    long queueHash = JobKey.hashOf(queue);
    return dispatchers.stream()
        .sorted(Comparator.comparingLong(id -> Hashing.xxh3_64().hashLongLongToLong(queueHash, id)))
        .toList();
  }

  /** The nodes at which a queue's jobs and workers may be. A narrow queue's dispatcher is first. */
  public List<Integer> peersOf(String queue) {
    List<Seating.Seat> seats = seatingOf(queue).seats();
    if (seats.isEmpty()) {
      return rankingOf(queue).stream().limit(2).toList();
    }
    Stream<Integer> named = seats.stream().flatMap(this::nodesOf).distinct();
    return (seats.size() > 1 ? named.sorted() : named).toList();
  }

  /** The order in which a shard that owns this hash tries the queue's dispatchers. */
  public List<Integer> dispatchersOf(String queue, long hash) {
    Seating.Seat seat = seatOf(queue, hash);
    return seat == null
        ? rankingOf(queue)
        : Stream.concat(nodesOf(seat), rankingOf(queue).stream()).distinct().toList();
  }

  /**
   * The same for a worker that has drawn this hash. In a hand-over, a wide queue's workers with odd
   * hashes sit at one side and the rest at the other, so none moves at the moment that the jobs do.
   */
  public List<Integer> dispatchersOfWorker(String queue, long lot) {
    List<Integer> ranked = new ArrayList<>(dispatchersOf(queue, lot));
    Seating.Seat seat = seatOf(queue, lot);
    if (seat != null
        && seatingOf(queue).isWide()
        && ranked.indexOf(seat.partner()) == 1
        && (seat.partner() > seat.dispatcher()) == ((lot & 1) == 1)) {
      Collections.swap(ranked, 0, 1);
    }
    return ranked;
  }

  /** Null if the map does not list the queue. */
  public Seating.@Nullable Seat seatOf(String queue, long hash) {
    Seating seating = seatingOf(queue);
    return seating.seats().isEmpty() ? null : seating.seats().get(seating.indexOf(hash));
  }

  private Stream<Integer> nodesOf(Seating.Seat seat) {
    return Stream.of(seat.dispatcher(), seat.partner(), seat.standby())
        .filter(members::containsKey);
  }

  /**
   * Adds the nodes that are draining or slow to the end of a ranking of dispatchers. Jobs go there
   * only while no other answers, as the map takes long to say that a node is down.
   */
  public List<Integer> withLastResorts(List<Integer> ranked) {
    List<Integer> all = new ArrayList<>(ranked);
    map.members().stream()
        .filter(member -> member.dispatch() && !member.down() && !isWilling(member.id()))
        .map(ClusterMap.Member::id)
        .filter(node -> !ranked.contains(node))
        .forEach(all::add);
    return all;
  }
}
