package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Breaker;
import io.tidewater.protocol.TypeName;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this dispatcher knows of one queue: its types and its pools of workers. */
public final class JobQueue {
  public static final int BYTES = 768;

  private final String name;

  /** By {@link JobType#key}. */
  private final Map<String, JobType> types = new LinkedHashMap<>();

  /** Those of them that are for limited tenants, by their types' names. */
  private final Map<String, Set<JobType>> ofTenants = new HashMap<>(0);

  private final Map<Pool.Key, Pool> pools = new LinkedHashMap<>();

  /** The indexes of the sessions that have sent something of it in their present rounds. */
  private final BitSet fedBy = new BitSet(0);

  /** Whether a type that could have called workers from another dispatcher has no record. */
  private boolean missedStranded;

  private boolean missedTenants;

  /** Null unless it has a sparse pool. */
  private @Nullable Matcher matcher;

  private Peers peers;

  /** When it last asked its peers for workers. */
  private long hungryAt = Nanos.NEVER;

  /** Whether its peers have been told that this dispatcher has restarted. */
  private boolean restartTold;

  private int openPulls;

  private long briefingAskedAt = Nanos.NEVER;
  private long busySeconds;
  private long starts;
  private long startsPerSecond;

  /** Starts a second. It does not fall while jobs wait, since a drain will follow. */
  private long loadPerSecond;

  private int usualJobBytes = 8 << 10;

  public JobQueue(String name, Peers peers) {
    this.name = name;
    this.peers = peers;
  }

  public String name() {
    return name;
  }

  public Map<String, JobType> types() {
    return types;
  }

  public @Nullable JobType find(TypeName lane) {
    return types.get(JobType.keyOf(lane));
  }

  /** The type's common record, and those for its limited tenants. */
  public Stream<JobType> recordsOf(String type) {
    return Stream.concat(
        Stream.ofNullable(types.get(type)), ofTenants.getOrDefault(type, Set.of()).stream());
  }

  /** Of a record of a type that has limited tenants. */
  @Nullable Claim anyClaimOn(Pool pool, String type) {
    return !ofTenants.containsKey(type)
        ? null
        : recordsOf(type)
            .flatMap(each -> each.claims().stream())
            .filter(claim -> claim.pool() == pool)
            .findFirst()
            .orElse(null);
  }

  /** All the records of a type have the same, as they have the same downstream. */
  Breaker breakerFor(String type) {
    JobType common = types.get(type);
    Set<JobType> others = ofTenants.get(type);
    return common != null
        ? common.breaker()
        : others != null ? others.iterator().next().breaker() : new Breaker();
  }

  public void add(JobType type) {
    types.put(type.key(), type);
    if (type.tenant() != null) {
      ofTenants.computeIfAbsent(type.name(), _ -> new LinkedHashSet<>()).add(type);
    }
  }

  public void remove(JobType type) {
    types.remove(type.key());
    ofTenants.computeIfPresent(
        type.name(), (_, records) -> records.remove(type) && records.isEmpty() ? null : records);
  }

  public Map<Pool.Key, Pool> pools() {
    return pools;
  }

  public BitSet fedBy() {
    return fedBy;
  }

  public @Nullable Matcher matcher() {
    return matcher;
  }

  public Peers peers() {
    return peers;
  }

  public long hungryAt() {
    return hungryAt;
  }

  public boolean restartTold() {
    return restartTold;
  }

  public int openPulls() {
    return openPulls;
  }

  public long starts() {
    return starts;
  }

  public long startsPerSecond() {
    return startsPerSecond;
  }

  /** An estimate for all of its dispatchers, whose shares are alike. */
  public long startsPerSecondInAll() {
    return startsPerSecond * Math.max(1, peers.width());
  }

  public long loadPerSecond() {
    return loadPerSecond;
  }

  public void changePeers(Peers next) {
    if (!peers.equals(next)) {
      peers = next;
      fedBy.clear();
      missType();
    }
  }

  /** For how long it has run jobs in every second. */
  public long busySeconds() {
    return busySeconds;
  }

  public long briefingAskedAt() {
    return briefingAskedAt;
  }

  public void askedForBriefing(long now) {
    briefingAskedAt = now;
  }

  /** A type that no worker here handles may have jobs waiting, and has no record. */
  public void missType() {
    missedStranded |= peers.wide();
  }

  /** Whether it has missed a type since the last call. */
  public boolean takeMissedTypes() {
    boolean missed = missedStranded;
    missedStranded = false;
    return missed;
  }

  /** A limited tenant may have jobs waiting, and has no record. */
  public void missTenant() {
    missedTenants = true;
  }

  /** Whether it has missed a tenant since the last call. */
  public boolean takeMissedTenants() {
    boolean missed = missedTenants;
    missedTenants = false;
    return missed;
  }

  public void askedForWorkers(long now) {
    hungryAt = now;
  }

  public void markRestartTold() {
    restartTold = true;
  }

  public void countOpenPulls(int change) {
    openPulls += change;
  }

  void countStart() {
    starts++;
  }

  public int usualJobBytes() {
    return usualJobBytes;
  }

  public void noteJob(int weightBytes) {
    usualJobBytes += (weightBytes - usualJobBytes) / 32;
  }

  public void measureStarts(long elapsed) {
    startsPerSecond = starts * Nanos.SECOND / elapsed;
    boolean busy = starts > 0 || pools.values().stream().anyMatch(pool -> pool.running() > 0);
    busySeconds = busy ? busySeconds + 1 : 0;
    starts = 0;
    boolean contended = pools.values().stream().anyMatch(pool -> pool.controller().hasWaiters());
    loadPerSecond = Math.max(startsPerSecond, contended ? loadPerSecond : 0);
  }

  /** Those that this dispatcher is to report. */
  public long workers() {
    return pools.values().stream()
        .flatMap(pool -> pool.takers().stream())
        .filter(taker -> !taker.isCountedElsewhere())
        .count();
  }

  public boolean isHandled(String type) {
    return pools.values().stream().anyMatch(pool -> pool.handles(type));
  }

  /** Whether a worker is here for its jobs, or can be called from another dispatcher. */
  public boolean isWanted() {
    return !pools.isEmpty() || peers.wide();
  }

  public void setMatcher(@Nullable Matcher newMatcher) {
    matcher = newMatcher;
  }

  public boolean isUnused() {
    return types.isEmpty() && pools.isEmpty();
  }
}
