package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.PastTicks;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.SetAsideFiles;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Changes.Ticked;
import io.tidewater.log.store.entry.Seals;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a new shard for jobs, and gives part of its hashes to the child of a split. */
public final class HashRange {
  /** A recall has leases recorded at once. Those of a silent dispatcher may run again. */
  private static final long QUIESCE_MILLIS_MAX = 3_000;

  private static final long ASKER_SILENCE_MILLIS = 2_000;
  private static final Logger LOG = LoggerFactory.getLogger(HashRange.class);

  private final Group group;
  private final ShardStore store;
  private final Proposals proposals;
  private final Transitions transitions;
  private final Supplier<Policies> policies;
  private final BooleanSupplier hasRelay;
  private final Supplier<ShardLeader.Listener> relay;
  private final Clock clock;
  private final Function<LongPredicate, Leftovers> leftoversOf;
  private final long firstOfTerm;
  private @Nullable Janitor strays;
  private @Nullable Leftovers leftovers;
  private long servedThrough = Long.MAX_VALUE;
  private long withdrawnFrom = -1;
  private long withdrawnAtMillis;
  private long askedAtMillis;

  HashRange(
      Group group,
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      Supplier<Policies> policies,
      BooleanSupplier hasRelay,
      Supplier<ShardLeader.Listener> relay,
      Clock clock,
      Function<LongPredicate, Leftovers> leftoversOf) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.policies = policies;
    this.hasRelay = hasRelay;
    this.relay = relay;
    this.clock = clock;
    this.leftoversOf = leftoversOf;
    firstOfTerm = proposals.nextSequence();
    followMap();
  }

  /**
   * Stops relaying the hashes from here up and, once their leases are out of the way, serving them.
   */
  public void giveAway(long firstHash) {
    askedAtMillis = clock.monotonicMillis();
    if (withdrawnFrom < 0
        && serves(firstHash)
        && mayGiveAway(firstHash)
        && knowsWhatGoes(firstHash)) {
      withdrawnFrom = firstHash;
      withdrawnAtMillis = askedAtMillis;
      relay.get().recallBuffered();
    }
  }

  /** The count needs the last split's strays gone, which cannot be while their heir is awaited. */
  private boolean knowsWhatGoes(long firstHash) {
    return awaitsHeir() || store.strays().areCountedAbove(firstHash - 1);
  }

  /** After a loss the range may reach past the split's, and those jobs would have no heir. */
  private boolean mayGiveAway(long firstHash) {
    long lastHash = Objects.requireNonNull(proposals.range()).lastHash();
    return !group.acceptedLossSince(0)
        || policies.get().topology().map().splits().stream()
            .anyMatch(split -> split.firstHash() == firstHash && split.lastHash() == lastHash);
  }

  /** An accepted loss can undo a handover, though its child goes on serving. */
  private void followMap() {
    Range range = proposals.range();
    ClusterMap.Shard listed = policies.get().topology().shard(store.shard());
    long last =
        range != null && listed != null && listed.lastHash() < range.lastHash()
            ? listed.lastHash()
            : Long.MAX_VALUE;
    if (last != servedThrough) {
      servedThrough = last;
      leftovers = null;
      withdrawnFrom = -1;
      if (hasRelay.getAsBoolean()) {
        if (last < Long.MAX_VALUE) {
          relay.get().revokeFrom(last + 1);
        }
        relay.get().rescan();
      }
    }
  }

  /** The logged range stays wide until the end, which tells the next leader what is left to do. */
  private void passOnLeftovers(Range range) {
    if (leftovers == null) {
      LOG.warn("shard {} passes on the part of its range that another now has", store.shard());
      leftovers = leftoversOf.apply(hash -> range.contains(hash) && hash > servedThrough);
    }
    if (leftovers.tick()) {
      proposals.setRange(range.endingAt(servedThrough, true));
      strays = null;
    }
  }

  public void receive(LogMessage.Restored answer) {
    if (leftovers != null) {
      leftovers.receive(answer);
    }
  }

  /** The logged range is not enough, as the map may have given its upper part to another shard. */
  public boolean serves(long hash) {
    return hash <= servedThrough && proposals.owns(hash);
  }

  /** The shard must be open. */
  public Hashes served() {
    Range range = Objects.requireNonNull(proposals.range());
    return new Hashes(range.firstHash(), Math.min(range.lastHash(), servedThrough));
  }

  boolean mayRelay(long hash) {
    return serves(hash) && (withdrawnFrom < 0 || hash < withdrawnFrom);
  }

  void tick() {
    Range range = proposals.range();
    Topology topology = policies.get().topology();
    if (range == null) {
      openIfListed(topology);
      return;
    }
    if (hasUnnotedDamage(range)) {
      range = range.withDamageIn(group.epoch());
      proposals.setRange(range);
    }
    if (!range.hasResumedIn(group.epoch())) {
      range = range.resuming(new Changes.Resumption(group.epoch(), firstOfTerm, null));
      proposals.setRange(range);
    }
    followMap();
    ClusterMap.Split stuck = stuckSplit(range, topology);
    if (servedThrough < range.lastHash()) {
      passOnLeftovers(range);
    } else if (stuck != null) {
      callOff(range, stuck.child());
    } else if (withdrawnFrom >= 0) {
      sealIfQuiet(range);
    } else if (range.strays() && !awaitsHeir()) {
      removeStrays(range);
    } else if (range.seal() == null) {
      proposals.setRange(
          range.withSeal(
              Seals.draw(store.storage().platform().random(), /* fromTheStart= */ false)));
    }
  }

  /** A lost disk that turns up may have the only whole copy, and must not simply follow. */
  private boolean hasUnnotedDamage(Range range) {
    return store.hasDamage()
        && Objects.requireNonNullElse(range.damagedInEpoch(), 0L) < group.epoch();
  }

  /** A split that has taken nothing from here yet, and whose child has lost its majority. */
  private ClusterMap.@Nullable Split stuckSplit(Range range, Topology topology) {
    for (ClusterMap.Split split : topology.map().splits()) {
      if (split.parent() == store.shard()
          && range.isInFormatFour()
          && range.contains(split.firstHash())
          && !hasCalledOff(split.child())
          // An accepted loss may have undone the handover to a child that has saved jobs since.
          && !group.acceptedLossSince(0)
          // The copies in a child from before an accepted loss of the map would be salvaged.
          && Eras.ofShard(split.child()) == Eras.ofVersion(topology.map().version())
          && isMostlyDown(topology.shard(split.child()), topology)) {
        return split;
      }
    }
    return null;
  }

  private static boolean isMostlyDown(ClusterMap.@Nullable Shard shard, Topology topology) {
    List<Integer> voters = shard == null ? List.of() : shard.target();
    long down =
        voters.stream().map(topology::member).filter(node -> node != null && node.down()).count();
    return 2 * down > voters.size();
  }

  private void callOff(Range range, int child) {
    LOG.warn(
        "shard {} calls off its split, as most nodes of shard {} are down", store.shard(), child);
    proposals.setRange(range.callingOff(child));
    if (withdrawnFrom >= 0) {
      withdrawnFrom = -1;
      relay.get().rescan();
    }
  }

  /** Such a child must get no page, or it could take over what is given to its successor. */
  public boolean hasCalledOff(int child) {
    return callsOff(proposals.range(), child);
  }

  private static boolean callsOff(@Nullable Range range, int child) {
    return range != null && range.calledOffChild() != null && child <= range.calledOffChild();
  }

  /** Whether that is committed, so that the child may be dropped. */
  public boolean isRidOf(ClusterMap.Split split) {
    Range range = store.range();
    return range != null && range.contains(split.firstHash()) && callsOff(range, split.child());
  }

  /** Whether a split's child may have yet to take its last copy of this shard's state. */
  public boolean awaitsHeir() {
    Range range = proposals.range();
    if (range == null || !range.strays()) {
      return false;
    }
    ClusterMap.Shard heir = policies.get().topology().shardOf(range.lastHash() + 1);
    return heir == null || heir.id() == store.shard();
  }

  /**
   * A standby's shard takes over what the primary's has sealed its records with, and has ticked.
   */
  public void adopt(@Nullable Long seal, Map<String, Long> lastTicks) {
    Range own = Objects.requireNonNull(proposals.range());
    Range next =
        (seal == null ? own : own.withSeal(seal))
            .with(new Ticked(MapInForce.loggedIn(own), lastTicks, null));
    if (!next.equals(own)) {
      proposals.setRange(next);
    }
  }

  private boolean hasAllCopies() {
    return group.voters().size() >= policies.get().topology().map().copies();
  }

  /** A standby's split does not wait for a minority of the child's nodes. */
  boolean hasCopiesForSplit() {
    return hasAllCopies()
        || (policies.get().mirroring() != null
            && 2 * group.voters().size() > policies.get().topology().map().copies());
  }

  private void openIfListed(Topology topology) {
    ClusterMap.Shard listed = topology.shard(store.shard());
    if (listed != null
        && listed.equals(topology.shardOf(listed.firstHash()))
        && !group.hasDiverged()
        && hasAllCopies()) {
      open(listed, topology.map());
    }
  }

  private void open(ClusterMap.Shard listed, ClusterMap map) {
    // A child that has lost the end of its split still has copies.
    boolean empty = proposals.nextSequence() <= 1;
    long seal = Seals.draw(store.storage().platform().random(), empty);
    Range range =
        new Range(
            listed.firstHash(), listed.lastHash(), false, null, seal, null, null, null, null, null);
    if (!group.acceptedLossSince(0)) {
      proposals.setRange(range);
      return;
    }
    if (!map.defined().schedules().isEmpty()) {
      PastTicks past = store.storage().oldFiles().pastTicksOf(store.shard());
      if (past == null) {
        return;
      }
      range = range.with(notesOf(past, map));
    }
    SetAsideFiles oldFiles = store.storage().oldFiles();
    int shard = store.shard();
    store.finished().countAsLost(() -> oldFiles.finishedCountOf(shard));
    long first = Sequences.firstOfNewLife(store.storage().platform().random());
    var opening = new Changes(List.of(), new long[0], List.of(), List.of(), range, first);
    proposals.proposeImport(List.of(), opening, () -> {});
  }

  /** With no notes, a shard that starts again empty would make every tick of the past once more. */
  private Ticked notesOf(PastTicks past, ClusterMap map) {
    long now = clock.wallMillis();
    // With no old files, the outage is known only since this empty replica opened.
    long latest = past.isUnknown() ? now - store.ageMillis() : now;
    Map<String, Long> last = new TreeMap<>();
    for (String name : map.defined().schedules().keySet()) {
      last.put(name, Math.min(past.lastOf(name), latest));
    }
    return new Ticked(map.version(), last, now);
  }

  private void sealIfQuiet(Range range) {
    long now = clock.monotonicMillis();
    if (now - askedAtMillis > ASKER_SILENCE_MILLIS) {
      withdrawnFrom = -1;
      relay.get().rescan();
    } else if (!relay.get().hasShortLeasesFrom(withdrawnFrom)
        || now - withdrawnAtMillis > QUIESCE_MILLIS_MAX) {
      LOG.info("shard {} gives up the upper part of its range", store.shard());
      proposals.setRange(range.endingAt(withdrawnFrom - 1, true));
      relay.get().revokeFrom(withdrawnFrom);
      withdrawnFrom = -1;
      strays = null;
    }
  }

  /** The walk is tied to one range: the next split's jobs must stay until its child has them. */
  private void removeStrays(Range range) {
    if (strays == null) {
      strays =
          new Janitor(
              store,
              proposals,
              Sequences.Kind.ALL,
              job -> !range.contains(job.hash()),
              transitions::discard,
              false);
    }
    strays.tick(() -> {
      Range now = proposals.range();
      if (now != null && now.lastHash() == range.lastHash() && now.strays()) {
        proposals.setRange(now.endingAt(now.lastHash(), false));
      }
    });
  }
}
