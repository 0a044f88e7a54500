package io.tidewater.log;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.StateMachine;
import io.tidewater.log.copy.CatchUp;
import io.tidewater.log.copy.FinishedRepair;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.copy.PageSource;
import io.tidewater.log.copy.PageStreams;
import io.tidewater.log.copy.Payments;
import io.tidewater.log.copy.Provenance;
import io.tidewater.log.copy.Repair;
import io.tidewater.log.copy.SplitImport;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.limits.StoppedIssuer;
import io.tidewater.log.mirror.StandbyShard;
import io.tidewater.log.salvage.LostFinishes;
import io.tidewater.log.salvage.SalvagerLink;
import io.tidewater.log.store.Debt;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.Usage;
import io.tidewater.log.store.checkpoint.Checkpointer;
import io.tidewater.log.store.checkpoint.LogFirst;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.KnownStandby;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.ShardCopy;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard on one node: the state machine that its Raft group drives. */
final class Replica implements StateMachine {
  private static final long OUT_OF_SPACE_PATIENCE_MILLIS = 1_000;

  /** A replica with less than this part of the node's memory does not wait for the others. */
  private static final int SMALL_SHARE_PARTS = 64;

  /** What a node's replicas share. */
  record Context(
      Platform platform,
      Sizes sizes,
      Quota quota,
      Supplier<Policies> policies,
      Histogram enqueueTimes,
      Function<ShardLeader, ShardLeader.Listener> relays,
      Supplier<Primary> primary) {}

  private final int shard;
  private final Group group;
  private final ShardStore store;
  private final Context context;
  private final Platform platform;
  private final LogFirst logFirst;
  private final Checkpointer checkpointer;
  private final Provenance provenance;
  private final CatchUp catchUp;
  private final PageStreams pageStreams;
  private final Repair repair;
  private final Payments payments;
  private final FinishedRepair finishedRepair;
  private final PendingRequests pending;
  private final ForeseenEntries foreseen = new ForeseenEntries();
  private final Predecessors predecessors = new Predecessors();
  private @Nullable ShardLeader leader;
  private @Nullable StoppedIssuer stoppedIssuer;
  private @Nullable SplitImport splitImport;
  private @Nullable StandbyShard standby;
  private @Nullable LostFinishes lostFinishes;
  private long appliedAtMillis;

  Replica(int shard, Group group, ShardStore store, Provenance provenance, Context context) {
    this.provenance = provenance;
    this.shard = shard;
    this.group = group;
    this.store = store;
    this.context = context;
    platform = context.platform();
    logFirst = new LogFirst(group, store.storage().wal(), provenance::recordLead);
    checkpointer = new Checkpointer(store, group, logFirst);
    catchUp =
        new CatchUp(
            shard,
            store,
            group,
            checkpointer,
            platform,
            context.quota()::hasMemory,
            context.quota());
    group.admitBySpace(context.quota());
    pageStreams =
        new PageStreams(
            new PageSource(store, group), context.sizes().pageBytes(), platform.network());
    repair = new Repair(shard, store, group, platform, context.sizes().pageBytes());
    payments =
        new Payments(store, group, checkpointer, repair.damage(), context.sizes().pageBytes());
    finishedRepair =
        new FinishedRepair(shard, store.finished(), group, platform, context.sizes().pageBytes());
    store.finished().writeThrough(logFirst);
    pending = new PendingRequests(group, platform, () -> topology().map().version());
  }

  @Override
  public Checkpoint recovered() {
    return store.checkpoint();
  }

  @Override
  public boolean appliesLate() {
    return true;
  }

  @Override
  public void foresee(long index, byte[] data) {
    foreseen.add(index, LogEntry.of(data));
  }

  @Override
  public void apply(long index, byte[] data, long walPosition) {
    LogEntry entry = foreseen.take(index, data);
    provenance.checkBeforeApplying(entry);
    catchUp.abandon();
    appliedAtMillis = platform.clock().monotonicMillis();
    if (walPosition == UNWRITTEN) {
      provenance.runAheadTo(index);
    }
    if (leader != null) {
      leader.beforeApplying();
    }
    store.apply(index, entry, walPosition, foreseen::leaveUnfinished);
    if (leader != null) {
      attachIfOpen(leader);
      leader.applied(index);
    }
    context.quota().update();
  }

  @Override
  public boolean appliesUnwritten() {
    return !store.storage().wal().isShortOfSpace();
  }

  @Override
  public void written(byte[] data, long walPosition) {
    store.written(LogEntry.of(data), walPosition);
  }

  /**
   * A leader that serves waits before it proposes. Any other replica waits here, at first only for
   * memory that its own checkpoints can free: on a full disk, a spill may need the completions that
   * come next. Once the node is overrun every replica waits, for room on the disk if need be.
   */
  @Override
  public boolean waitsForMemory() {
    if (overrunsMemory() || checkpointer.isBehindOnStatuses()) {
      return true;
    }
    if (leadsOpenShard() || checkpointer.isFailing()) {
      return false;
    }
    return store.isBehindOnErrors()
        || store.finished().isBehind()
        || (!context.quota().hasMemory() && isLargeShare(checkpointer.freeableBytes()));
  }

  private boolean overrunsMemory() {
    return context.quota().isOverrun() && isLargeShare(checkpointer.heldBytes());
  }

  private boolean isLargeShare(long bytes) {
    return bytes > context.sizes().memoryBytes() / SMALL_SHARE_PARTS;
  }

  @Override
  public byte[] abridge(byte[] data) {
    return LogEntry.of(data).abridge(store::contains);
  }

  @Override
  public byte @Nullable [] cut(byte[] abridged) {
    LogEntry entry = LogEntry.of(abridged);
    return Debt.isWorthIt(entry) ? entry.cut(store::contains) : null;
  }

  @Override
  public boolean isCut(byte[] data) {
    return LogEntry.of(data).isCut();
  }

  @Override
  public boolean owesPayloads() {
    return store.debt().isPayable();
  }

  @Override
  public boolean lacksPayloads() {
    return store.lacksRecords();
  }

  @Override
  public void startedLeading(long term) {
    catchUp.abandon();
    leader =
        new ShardLeader(
            shard,
            group,
            store,
            platform,
            context.policies(),
            context.sizes().entryBytes(),
            context.sizes().senders(),
            context.enqueueTimes(),
            predecessors.take());
    lostFinishes =
        LostFinishes.ifDue(leader, group.epoch(), provenance.historyJustEnded(), platform);
    attachIfOpen(leader);
  }

  @Override
  public void stoppedLeading() {
    if (leader != null) {
      checkpointer.countReaders().release();
      stoppedIssuer = leader.stop(pending::addInterrupted);
    }
    leader = null;
    splitImport = null;
    standby = null;
    lostFinishes = null;
  }

  @Override
  public void checkpointWanted(long index) {
    checkpointer.spillThrough(index);
  }

  @Override
  public void catchUpFrom(int leaderNode) {
    catchUp.from(leaderNode);
  }

  @Override
  public Room room() {
    return context.quota().room();
  }

  void receive(Link client, ShardRequest request) {
    pending.add(client, request);
    pending.flush(leader);
  }

  void receive(int from, LogMessage message) {
    switch (message) {
      case LogMessage.PageRequest request -> serve(from, request);
      case LogMessage.PagesSent sent -> {
        catchUp.receive(sent);
        if (splitImport != null) {
          splitImport.receive(sent);
        }
      }
      case LogMessage.Page page -> {
        catchUp.receive(page);
        if (splitImport != null) {
          splitImport.receive(from, page);
        }
        context.quota().update();
      }
      case LogMessage.Fetch fetch -> repair.serve(from, fetch);
      case LogMessage.Fetched fetched -> repair.receive(from, fetched);
      case LogMessage.FetchOwed fetch -> payments.serve(from, fetch);
      case LogMessage.OwedFetched fetched -> payments.receive(from, fetched);
      case LogMessage.FetchFinished fetch -> finishedRepair.serve(from, fetch, keptThroughHash());
      case LogMessage.FinishedFetched fetched -> finishedRepair.receive(from, fetched);
      case LogMessage.Salvaged jobs ->
          receive(new SalvagerLink(platform.network(), from, shard), jobs.request());
      case LogMessage.LossQuery query -> answer(from, query);
      case LogMessage.FinishAnswer answer -> {
        if (lostFinishes != null) {
          lostFinishes.receive(from, answer);
        }
      }
      case LogMessage.LossAnswer _, LogMessage.Restored _, LogMessage.FinishQuery _ -> {}
    }
  }

  void receive(int from, LimitMessage.ToLeader message) {
    if (leader != null) {
      leader.receive(from, message);
    } else if (stoppedIssuer != null && message instanceof LimitMessage.QuietWanted wanted) {
      stoppedIssuer.receive(from, wanted);
    }
  }

  /**
   * After a commit, a majority has every job that the leader has. If no loss was accepted the asker
   * deletes its files, so that answer also waits until a majority has every payload.
   */
  private void answer(int asker, LogMessage.LossQuery query) {
    boolean isLoss = group.acceptedLossSince(query.term());
    if (leader != null
        && lostFinishes == null
        && (isLoss || (group.majorityHoldsPayloads() && !store.debt().hasUnpayable()))
        && (query.leaving() == null || !group.voters().contains(asker))) {
      var answer = new LogMessage.LossAnswer(shard, query.id(), isLoss);
      leader.afterCommit(() -> platform.network().send(asker, answer));
    }
  }

  private void serve(int from, LogMessage.PageRequest request) {
    Long check = request.check();
    if (check != null) {
      platform.network().send(from, new LogMessage.PagesSent(request.asker(), request.id(), check));
      return;
    }
    // An elected node cannot start leading until its followers have caught up from it.
    if (leader == null && request.asker() != shard) {
      return;
    }
    long lacksFrom = Objects.requireNonNullElse(request.finishedBelow(), 0L);
    if (request.giveAway()
        && leader != null
        && leader.isOpen()
        && (!leader.isStandby() || (standby != null && standby.maySplit()))
        && !store.finished().mayRegainFrom(lacksFrom)) {
      leader.hashRange().giveAway(request.firstHash());
    }
    if (request.asker() == shard) {
      pageStreams.serve(from, request);
      return;
    }
    // A split's page goes through the child's log.
    new PageSource(store, group)
        .serve(
            request, 2 * context.sizes().entryBytes(), page -> platform.network().send(from, page));
  }

  void tick() {
    store.follow(topology().map());
    logFirst.flush();
    checkpointer.tick();
    repair.tick();
    payments.tick();
    finishedRepair.tick();
    Changes.Range range = store.range();
    store.finished().tick(keptThroughHash());
    if (range != null && range.damagedInEpoch() != null) {
      group.lacksStateFromBefore(range.damagedInEpoch());
    }
    if (group.leader() != 0 && group.leader() != platform.self()) {
      predecessors.follow(group.leader(), platform.clock().monotonicMillis());
    }
    if (leader != null && !leader.lacksMap()) {
      lead(leader);
    } else if ((checkpointer.isOutOfSpace() || group.waitsForSpace())
        && group.leader() != 0
        && !group.hasDiverged()
        && platform.clock().monotonicMillis() - appliedAtMillis > OUT_OF_SPACE_PATIENCE_MILLIS) {
      // Its log takes no more entries, not even those that would give it room again.
      catchUp.from(group.leader());
    }
    catchUp.tick();
  }

  /** A split's child has taken all that lies above. */
  private long keptThroughHash() {
    Changes.Range range = store.range();
    return range == null || range.strays() ? Long.MAX_VALUE : range.lastHash();
  }

  private void lead(ShardLeader own) {
    if (lostFinishes == null || lostFinishes.tick(nodesWithFiles())) {
      lostFinishes = null;
      attachIfOpen(own);
      own.tick();
      importIfChild(own);
      if (own.isStandby() && standby == null) {
        standby =
            new StandbyShard(
                own,
                group,
                repair.damage(),
                context.primary().get(),
                platform,
                context.sizes().entryBytes());
      }
    }
  }

  /** A leader's parts have seen none of the copied jobs, so a promoted shard gets a new one. */
  private void advance(StandbyShard copy, ShardLeader own) {
    Mirroring mirroring = context.policies().get().mirroring();
    if (mirroring == null || own.lacksMap()) {
      return;
    }
    if (StandbyShard.isNeededBy(store, mirroring)) {
      copy.advance(mirroring);
    } else if (own.hasNoProposals()) {
      stoppedLeading();
      startedLeading(group.term());
    }
  }

  private @Nullable ShardCopy copyStats() {
    return StandbyShard.statsOf(store, standby, context.policies().get().mirroring());
  }

  @Nullable CopyProgress copyProgress() {
    return standby == null ? null : standby.progress();
  }

  KnownStandby knownStandby() {
    return leader == null ? KnownStandby.UNKNOWN : leader.knownStandby();
  }

  private Set<Integer> nodesWithFiles() {
    Set<Integer> nodes = new TreeSet<>(group.voters());
    Optional.ofNullable(topology().shard(shard))
        .ifPresent(listed -> nodes.addAll(listed.replicas()));
    return nodes;
  }

  private void attachIfOpen(ShardLeader own) {
    if (lostFinishes == null) {
      own.attachIfOpen(context.relays());
    }
  }

  private void importIfChild(ShardLeader child) {
    for (ClusterMap.Split split : topology().map().splits()) {
      ClusterMap.Shard parent =
          split.child() == shard && !child.isOpen() ? topology().shard(split.parent()) : null;
      if (parent != null) {
        splitImport =
            splitImport != null
                ? splitImport
                : new SplitImport(child, split, platform, context.sizes().entryBytes());
        splitImport.tick(parent.replicas());
      }
    }
  }

  void flush() {
    if (standby != null && leader != null) {
      advance(standby, leader);
    }
    pending.flush(leader);
    if (leader != null) {
      leader.flush();
    }
  }

  void spillAll() {
    checkpointer.spillAll();
  }

  void stop(Runnable whenIdle) {
    stoppedLeading();
    pending.redirectAll();
    logFirst.stop();
    payments.stop();
    checkpointer.stop(whenIdle);
  }

  boolean leadsWithoutMap() {
    return leader != null && leader.lacksMap();
  }

  boolean leadsOpenShard() {
    return leader != null && leader.isOpen();
  }

  /** Every unfinished job with a lower number is on this disk, whatever the log holds. */
  long storedBelow() {
    return store.durable().coldBelow();
  }

  Usage usage() {
    return store.usage();
  }

  NodeStats.Replica stats(String salvage) {
    boolean stuck = overrunsMemory() && (checkpointer.isFailing() || checkpointer.isOutOfSpace());
    String trouble =
        stuck ? "its memory is full, and its disk has no room to free it" : group.trouble();
    if (trouble.isEmpty()) {
      trouble = repair.trouble();
    }
    trouble =
        Stream.of(salvage, trouble, payments.trouble())
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("; "));
    long salvaged = store.salvagedCount();
    return new NodeStats.Replica(
        shard,
        leadsOpenShard(),
        group.leader(),
        group.term(),
        store.unfinishedCount(),
        store.deadCount(),
        trouble,
        salvaged == 0 ? null : salvaged,
        openLeader().map(open -> open.hashRange().served().last()).orElse(null),
        store.finished().stats(),
        (leadsOpenShard() && hasStrays() && countsLag()) ? true : null,
        payments.stats(),
        copyStats());
  }

  /** Its totals then follow checkpoints, as its counts by type always do. */
  private boolean hasStrays() {
    var range = store.range();
    return range != null && range.strays();
  }

  private boolean countsLag() {
    return checkpointer.countReaders().haveGivenUp() || (hasStrays() && store.strays().wantsStep());
  }

  long ownedBytes() {
    return store.ownedBytes();
  }

  long unfinishedLed() {
    return leadsOpenShard() ? store.unfinishedCount() : 0;
  }

  Optional<ShardLeader> openLeader() {
    return Optional.ofNullable(leader).filter(ShardLeader::isOpen);
  }

  List<NodeStats.LogType> typeStats() {
    return openLeader().map(ShardLeader::typeStats).orElse(List.of());
  }

  void readTypes(String queue, Consumer<TypeList> done) {
    ShardLeader open = openLeader().orElseThrow();
    checkpointer
        .countReaders()
        .add(() -> {
          boolean lags = countsLag();
          open.readTypes(
              queue, list -> done.accept(new TypeList(list.rows(), list.unlistedFrom(), lags)));
        });
  }

  private Topology topology() {
    return context.policies().get().topology();
  }

  void takeActivity(Activity total) {
    if (leader != null) {
      leader.takeActivity(total);
    }
  }
}
