package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.admission.Admission;
import io.tidewater.log.lead.admission.EnqueueLine;
import io.tidewater.log.lead.admission.QueueQuotas;
import io.tidewater.log.lead.admission.Resends;
import io.tidewater.log.lead.admission.Schedules;
import io.tidewater.log.lead.admission.SqsRetries;
import io.tidewater.log.lead.admission.TickListing;
import io.tidewater.log.lead.backup.BackupHolds;
import io.tidewater.log.lead.backup.Inheritance;
import io.tidewater.log.lead.batches.Batches;
import io.tidewater.log.lead.batches.EndHolds;
import io.tidewater.log.lead.batches.NotedDebts;
import io.tidewater.log.lead.batches.PartDebts;
import io.tidewater.log.lead.bulk.BatchSweeps;
import io.tidewater.log.lead.bulk.Bounds;
import io.tidewater.log.lead.bulk.BulkCalls;
import io.tidewater.log.lead.bulk.DeadLetterSweeps;
import io.tidewater.log.lead.bulk.SweepStep;
import io.tidewater.log.lead.bulk.Sweeps;
import io.tidewater.log.lead.bulk.UnfinishedSweeps;
import io.tidewater.log.lead.expiry.DeadLetterAging;
import io.tidewater.log.lead.expiry.DeadLetterDeadlines;
import io.tidewater.log.lead.expiry.Deadlines;
import io.tidewater.log.lead.expiry.EndingPayloads;
import io.tidewater.log.lead.expiry.Expiry;
import io.tidewater.log.lead.expiry.OldStandIns;
import io.tidewater.log.lead.imports.ImportCall;
import io.tidewater.log.lead.imports.ImportRules;
import io.tidewater.log.lead.imports.ImportRules.Source;
import io.tidewater.log.lead.limits.Fences;
import io.tidewater.log.lead.limits.FormatFourSlots;
import io.tidewater.log.lead.limits.LeaseCounts;
import io.tidewater.log.lead.limits.LimitGate;
import io.tidewater.log.lead.limits.LoggedStarts;
import io.tidewater.log.lead.order.FifoDelays;
import io.tidewater.log.lead.order.Fronts;
import io.tidewater.log.lead.order.KeyTurns;
import io.tidewater.log.lead.outcomes.FollowUps;
import io.tidewater.log.lead.outcomes.Moves;
import io.tidewater.log.lead.outcomes.SettleCall;
import io.tidewater.log.lead.outcomes.Settlement;
import io.tidewater.log.lead.stats.BlockedAges;
import io.tidewater.log.lead.stats.Counters;
import io.tidewater.log.lead.stats.NewUses;
import io.tidewater.log.lead.stats.TenantRankings;
import io.tidewater.log.lead.stats.TypeStats;
import io.tidewater.log.life.JobEvent.TimeUp;
import io.tidewater.log.limits.Issuer;
import io.tidewater.log.limits.StoppedIssuer;
import io.tidewater.log.mirror.StandbyShard;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.salvage.SalvagerLink;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreListener;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Census;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.KnownStandby;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading a shard. It is dropped whole when the term ends, with all that it had not
 * committed.
 */
public final class ShardLeader implements Issuer.Host {
  /** The relay, as its shard sees it. */
  public interface Listener extends StoreListener {
    /** A job is about to be logged. The commit that its relaying needs can be the same one. */
    default void expectJobOf(String queue) {}

    boolean isDispatched(long sequence);

    /** A walk has come to a leased job, which may be on disk only. */
    void foundLeased(JobRef job);

    /** Not yet while it is being read for its dispatcher. */
    default boolean hasBeenSent(long sequence) {
      return isDispatched(sequence);
    }

    /** A dispatched job as the log has it, if that is known. It may not be loaded. */
    default @Nullable JobRef dispatched(long sequence) {
      return null;
    }

    /** Whether a dispatcher is known to have the job with its newest payload. */
    default boolean hasSentNewest(JobRef job) {
      return false;
    }

    /** Also true while a dispatcher has yet to tell this leader what it holds. */
    boolean mayBeDispatched(long sequence);

    /**
     * Passes a worker's outcome to the dispatcher that granted its lease, for a {@link
     * RelayMessage.Ruling}. False if that dispatcher does not hold the job.
     */
    boolean refer(JobRef job, Outcome outcome, Consumer<Outcome.Status> done);

    /**
     * Visits each type with the time when its oldest job that waits in the log fell due, if known.
     */
    void forEachOldestDue(ObjLongConsumer<TypeName> visitor);

    /** Tells the census the same. */
    default void enrol(Census census) {}

    /** Runs the action once no dispatcher can start a job that has left the shard by now. */
    default void afterDrops(Runnable action) {
      action.run();
    }

    /**
     * Returns the latest version of the map, up to this one, such that no dispatcher will start the
     * shard's jobs by an earlier one.
     */
    default long enforceMap(long version) {
      return version;
    }

    /** Asks dispatchers to return the jobs that they have not started. */
    void recallBuffered();

    /**
     * Whether a dispatcher may hold a job with this hash or a higher one that the log shows as
     * free.
     */
    boolean hasShortLeasesFrom(long hash);

    void revokeFrom(long hash);

    /** Jobs that were passed over may be relayed after all. */
    void rescan();

    void stopped();
  }

  private final Group group;
  private final long predecessorsFollowedAtMillis;
  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final ShardClock clock;
  private final Counters counters;
  private final Transitions transitions;
  private final LeaseCounts leaseCounts;
  private final Fences fences;
  private final LoggedStarts loggedStarts;
  private final IdHolders idHolders;
  private final BulkCalls bulkCalls;

  private final int shard;
  private final long term;
  private final Set<Integer> predecessors;
  private final Supplier<Policies> policies;
  private final Calls calls;
  private final QueueQuotas queueQuotas;
  private final OldStandIns oldStandIns;
  private final RowReceipts receipts;
  private final Admission admission;
  private final EnqueueLine enqueues;
  private final Settlement settlement;
  private final FormatFourSlots formatFourSlots;
  private final Moves moves;
  private final FollowUps followUps;
  private final EndHolds endHolds;
  private final Cuts cuts;
  private final BackupHolds backupHolds;
  private final PartDebts partDebts;
  private final NotedDebts notedDebts;
  private final Batches batches;
  private final Lookups lookups;
  private final TenantRankings tenantRankings;
  private final EndWaits endWaits;
  private final Bounds bounds;
  private final Sweeps sweeps;
  private final HashRange hashRange;
  private final Withheld withheld;
  private final Issuer issuer;
  private final Schedules schedules;
  private final MapInForce mapInForce;
  private final Standbys standbys;
  private final Expiry expiry;
  private final DeadLetterAging aging;
  private final Fronts fronts;
  private final KeyTurns turns;
  private final BlockedAges blockedAges;
  private final List<Janitor> forgetters;
  private final EndingPayloads endingPayloads;
  private final FifoDelays fifoDelays;
  private final EarlyDates earlyDates;
  private @Nullable Listener relay;
  private boolean wasClosed;
  private boolean isStandby;

  /**
   * Starts leading. Every entry of earlier terms has been applied.
   *
   * @param entryBytes the size at which a log entry is full
   * @param senders see {@link Resends}
   * @param predecessors the leader that this replica last followed, and any just before it
   */
  public ShardLeader(
      int shard,
      Group group,
      ShardStore store,
      Platform platform,
      Supplier<Policies> policies,
      int entryBytes,
      int senders,
      Histogram enqueueTimes,
      Set<Integer> predecessors) {
    this.predecessors = predecessors;
    this.shard = shard;
    this.group = group;
    predecessorsFollowedAtMillis = group.predecessorsFollowedAtMillis();
    this.store = store;
    this.policies = policies;
    term = group.term();
    clock = new ShardClock(platform.clock());

    reads = new StoreReads(store);
    var letterDeadlines = new DeadLetterDeadlines(policies);
    Deadlines deadlines = new Deadlines(policies, letterDeadlines);
    fronts = new Fronts(store, policies);
    proposals = new Proposals(group, store, platform, policies, entryBytes, deadlines, fronts);
    fences = new Fences(store, proposals, policies, clock, platform.network());
    formatFourSlots = new FormatFourSlots(store, fences, policies, clock);
    endWaits = new EndWaits(reads, proposals, clock);
    counters =
        new Counters(new NewUses(() -> topology().map(), platform.clock()::wallMillis, proposals));
    transitions =
        new Transitions(
            proposals, store.finished(), policies, clock, counters, endWaits, formatFourSlots);

    var removals = new Removals(proposals, this::relay, clock);
    idHolders = new IdHolders(proposals, transitions, removals, policies, this::relay, clock);
    var resends = new Resends(proposals, clock, senders);
    var sqsRetries = new SqsRetries(store.sqsCalls(), proposals);
    bulkCalls = new BulkCalls(proposals);
    bounds = new Bounds(proposals, clock, platform.background());
    calls = new Calls(this::redirectOf);
    long firstOfTerm = proposals.nextSequence();
    Function<LongPredicate, Leftovers> leftoversOf =
        hashes ->
            new Leftovers(
                store,
                proposals,
                transitions,
                policies,
                this::isOnlyCopy,
                clock,
                hashes,
                firstOfTerm);
    hashRange =
        new HashRange(
            group,
            store,
            proposals,
            transitions,
            policies,
            this::isOpen,
            this::relay,
            clock,
            leftoversOf);
    turns = new KeyTurns(store, proposals, transitions, hashRange, policies, fronts);
    blockedAges = new BlockedAges(store, hashRange::serves, platform.clock());
    tenantRankings = new TenantRankings(store, proposals, hashRange);
    var localIds = new LocalIds(hashRange, platform.random());
    queueQuotas = new QueueQuotas(group, store, proposals, hashRange, policies, platform);
    oldStandIns = new OldStandIns(group, store, proposals, hashRange, policies);
    receipts = new RowReceipts(reads, proposals, transitions, hashRange, policies, clock);
    admission =
        new Admission(
            group,
            proposals,
            transitions,
            idHolders,
            queueQuotas,
            resends,
            sqsRetries,
            receipts,
            counters,
            this::relay,
            this::isOnlyCopy,
            clock);
    enqueues =
        new EnqueueLine(
            admission,
            group,
            reads,
            proposals,
            hashRange,
            removals,
            sqsRetries,
            clock,
            enqueueTimes,
            entryBytes);
    aging =
        new DeadLetterAging(
            store, proposals, hashRange, idHolders, counters, letterDeadlines, clock);
    expiry =
        new Expiry(
            store,
            proposals,
            transitions,
            hashRange,
            policies,
            this::relay,
            this::mayRelay,
            clock,
            deadlines);
    lookups =
        new Lookups(
            store,
            proposals,
            hashRange,
            idHolders,
            removals,
            turns,
            policies,
            this::relay,
            this::isOnlyCopy,
            clock);
    var unfinished =
        new UnfinishedSweeps(reads, proposals, transitions, idHolders, this::isOnlyCopy);
    var deadLetters =
        new DeadLetterSweeps(
            group, store, proposals, idHolders, removals, policies, this::isOnlyCopy);
    var batchSweeps = new BatchSweeps(reads, proposals, this::isOnlyCopy);
    sweeps =
        new Sweeps(store, proposals, lookups, unfinished, deadLetters, batchSweeps, 2 * entryBytes);
    followUps =
        new FollowUps(store, proposals, transitions, hashRange, this::relay, admission, clock);
    endHolds = new EndHolds(proposals, hashRange, policies, clock);
    cuts = new Cuts(proposals, clock);
    backupHolds = new BackupHolds(group, store, proposals, hashRange, cuts, policies, clock);
    var teller = new Teller(shard, platform, this::topology);
    partDebts = new PartDebts(store, proposals, transitions, hashRange, endHolds, teller, clock);
    notedDebts = new NotedDebts(store, proposals, partDebts, teller, proposals::isSplitting);
    batches =
        new Batches(
            group,
            store,
            proposals,
            transitions,
            hashRange,
            lookups,
            teller,
            this::isOnlyCopy,
            this::untilCopied,
            clock);
    withheld = new Withheld(store);
    issuer = new Issuer(this, platform);
    leaseCounts =
        new LeaseCounts(
            term, store, proposals, fences, formatFourSlots, expiry, policies, platform.network());
    var limits = new LimitGate(leaseCounts, fences, policies);
    settlement =
        new Settlement(
            group, store, proposals, transitions, hashRange, limits, turns, policies, this::relay);
    moves =
        new Moves(
            reads,
            proposals,
            transitions,
            hashRange,
            policies,
            this::relay,
            clock,
            localIds,
            admission);
    loggedStarts = new LoggedStarts(store, proposals, fences, platform.network());
    mapInForce = new MapInForce(proposals, store, leaseCounts, policies);
    standbys = new Standbys(group, store, proposals, hashRange, mapInForce, policies, clock);
    schedules = new Schedules(group, reads, proposals, hashRange, policies, clock, admission);
    Predicate<JobRef> expired = job -> job.isStandIn() && job.atMillis() <= clock.wallMillis();
    Consumer<JobRef> forget = standIn -> transitions.apply(standIn, new TimeUp());
    forgetters =
        List.of(
            new Janitor(store, proposals, Sequences.Kind.REMEMBERED, expired, forget, true),
            new Janitor(store, proposals, Sequences.Kind.REMEMBERED, expired, forget, false));
    earlyDates = new EarlyDates(proposals, transitions, platform.clock());
    fifoDelays = new FifoDelays(store, proposals, transitions, hashRange, this::relay, clock);
    endingPayloads = new EndingPayloads(store, proposals, transitions, policies, localIds);
  }

  /**
   * The relay starts only once the shard serves a range, since a split's child holds copies before
   * that. Nor does anything serve by a map that is older than the one logged.
   */
  public void attachIfOpen(Function<ShardLeader, Listener> relays) {
    if (relay != null || store.range() == null || lacksMap()) {
      return;
    }
    isStandby = StandbyShard.isNeededBy(store, policies().mirroring());
    if (isStandby) {
      relay = new NoRelay();
    } else {
      bounds.open();
      fronts.open();
      followClosure();
      relay = relays.apply(this);
      store.listen(relay);
    }
  }

  /** Leaves each open call, by its client and number, to be redirected. */
  public StoppedIssuer stop(ObjLongConsumer<Link> interrupted) {
    proposals.stop();
    standbys.stop();
    store.listen(null);
    calls.giveUpAll(interrupted);
    if (relay != null) {
      relay.stopped();
    }
    return issuer.stop();
  }

  /** See {@link Group#followedAtMillis}. */
  public long followedAtMillis() {
    return group.followedAtMillis();
  }

  /** See {@link Group#predecessorsFollowedAtMillis}. */
  public long predecessorsFollowedAtMillis() {
    return predecessorsFollowedAtMillis;
  }

  public void receive(Link client, ShardRequest request) {
    Call call = calls.begin(client, request.requestId());
    if (relay == null) {
      call.redirect();
      return;
    }
    Closure closure = isStandby ? Closure.STANDBY : policies().closure();
    if (isStandby && !policies().isClosed()) {
      // It has been promoted, and is about to open.
      call.redirect();
      return;
    }
    if (closure != null && !closure.admits(request)) {
      // A deposed leader may not have heard that the cluster has opened.
      proposals.afterCommit(() -> call.reply(closure.refusal(call.id())));
      return;
    }
    switch (request) {
      case ShardRequest.Enqueue enqueue -> enqueues.receive(call, enqueue);
      case ShardRequest.ReleaseReceipts release -> receipts.release(call, release);
      case ShardRequest.Settle settle -> SettleCall.serve(call, settle, settlement);
      case ShardRequest.Lookup lookup -> lookups.lookUp(call, lookup);
      case ShardRequest.AwaitEnd wait -> endWaits.receive(call, wait);
      case ShardRequest.Cancel cancel ->
          lookups.cancel(call.answeredThrough(relay::afterDrops), cancel);
      case ShardRequest.Move move -> moves.receive(call.answeredThrough(relay::afterDrops), move);
      case ShardRequest.FollowUp next ->
          followUps.receive(call.answeredThrough(relay::afterDrops), next);
      case ShardRequest.RankTenants rank -> tenantRankings.receive(call, rank);
      case ShardRequest.FindBatch find -> batches.lookUp(call, find);
      case ShardRequest.CloseBatch close -> batches.close(call, close);
      case ShardRequest.HoldEnds hold -> endHolds.serve(call, hold, closure != null);
      case ShardRequest.HoldForBackup hold -> backupHolds.serve(call, hold);
      case ShardRequest.ListLastStarts list ->
          new Inheritance(store, proposals, fences, hashRange, policies).list(call, list);
      case ShardRequest.Inherit inherit ->
          new Inheritance(store, proposals, fences, hashRange, policies).take(call, inherit);
      case ShardRequest.Pull pull -> standbys.serve(call, pull);
      case ShardRequest.Restore restore -> serveImport(client, call, restore);
      case ShardRequest.ListTicks ticks ->
          new TickListing(
                  proposals,
                  Sweeps.cursorOfLaterJobs(store),
                  policies.get().topology().map().defined().schedules())
              .answer(call, ticks);
      case ShardRequest.GetBound bound -> {
        // A queue's deletion begins here, and an earlier use must not seem to be later.
        counters.noticeUses().dateByNow(bound.queue());
        bounds.give(call, bound);
      }
      case ShardRequest.Sweep asked -> {
        ShardRequest.Sweep sweep = bulkCalls.withEarliestEnd(asked);
        if (sweep.operation() == Operation.PURGE) {
          call.answeredThrough(relay::afterDrops);
        }
        bounds.whenPassed(
            sweep,
            reach ->
                sweeps.take(
                    new SweepStep(
                        call, sweep, reach, reads, proposals, bulkCalls, hashRange, clock)));
      }
    }
  }

  public void receive(int from, LimitMessage.ToLeader message) {
    if (relay == null || isStandby) {
      return;
    }
    switch (message) {
      case LimitMessage.PermitsWanted wanted -> issuer.receive(from, wanted);
      case LimitMessage.LeasesCounted counted -> issuer.receive(from, counted);
      case LimitMessage.CountLeases request -> leaseCounts.receive(from, request);
      case LimitMessage.CountRefused refused -> issuer.receive(refused);
      case LimitMessage.HorizonWanted wanted -> issuer.receive(from, wanted);
      case LimitMessage.HorizonGranted granted -> fences.receive(granted);
      case LimitMessage.LogStarts request -> loggedStarts.receive(from, request);
      case LimitMessage.StartsLogged logged -> issuer.receive(logged);
      case LimitMessage.Quiet quiet -> issuer.receive(quiet);
      case LimitMessage.QuietWanted _ -> {}
    }
  }

  public void receive(int from, QuotaMessage message) {
    if (!isStandby) {
      queueQuotas.receive(from, message);
    }
  }

  /** During a restore a final job may have yet to arrive, and would seem to be gone. */
  public void receive(int from, BatchMessage message) {
    if (relay != null && !isStandby && !policies().isClosed()) {
      batches.receive(from, message);
    }
  }

  public void topologyChanged() {
    issuer.followMap();
    followClosure();
  }

  /** The relay has passed over every job that came while the cluster was closed. */
  private void followClosure() {
    if (wasClosed && !policies().isClosed() && relay != null) {
      relay.rescan();
    }
    if (!wasClosed && policies().closure() == Closure.REPLACED && relay != null) {
      // Whatever it confirmed from now on, its standby might lack.
      calls.giveUpAll((client, id) -> client.send(redirectOf(id)));
      relay.recallBuffered();
    }
    wasClosed = policies().isClosed();
  }

  public void beforeApplying() {
    earlyDates.mend();
  }

  public void applied(long index) {
    standbys.applied(index);
    proposals.applied(index);
  }

  public void tick() {
    if (isStandby) {
      hashRange.tick();
      return;
    }
    cuts.tick();
    standbys.tick();
    enqueues.tick();
    endWaits.tick();
    oldStandIns.tick();
    hashRange.tick();
    if (withheld.tick() && relay != null) {
      relay.rescan();
    }
    issuer.tick();
    leaseCounts.tick();
    fences.tick();
    if (relay != null && !policies().isClosed()) {
      schedules.tick();
      expiry.tick();
      aging.tick();
      partDebts.tick();
      endHolds.tick();
      batches.tick();
    }
    if (relay != null) {
      backupHolds.tick();
      turns.tick();
      blockedAges.tick();
      fifoDelays.tick();
      counters.uses().tick();
      queueQuotas.tick();
    }
    counters.tick(clock.monotonicMillis(), store.nameBytesMax() / 2);
    if (relay != null && store.hasRemembered()) {
      forgetters.forEach(forgetter -> forgetter.tick(() -> {}));
      endingPayloads.tick();
    }
  }

  public void flush() {
    if (isStandby) {
      proposals.flush();
      return;
    }
    earlyDates.mend();
    bounds.flush();
    settlement.flush();
    moves.flush();
    followUps.flush();
    enqueues.flush();
    if (relay != null) {
      turns.flush();
    }
    if (relay != null && !policies().isClosed()) {
      batches.flush();
      partDebts.flush();
      notedDebts.flush();
    }
    proposals.flush();
  }

  public boolean isOutOfRoom() {
    return admission.isRefusing();
  }

  public List<String> fullQueues() {
    return queueQuotas.fullQueues();
  }

  /** The types that memory has, with several rows each. */
  public List<LogType> typeStats() {
    return new TypeStats(store, relay(), counters, fifoDelays, blockedAges).inMemory();
  }

  /** Also those that only the disk has: of one queue, or with an empty name of all. */
  public void readTypes(String queue, Consumer<TypeList> done) {
    new TypeStats(store, relay(), counters, fifoDelays, blockedAges).read(queue, done);
  }

  public void enrol(Census census) {
    counters.enrol(census);
    store.enrol(census);
    // These are visited first, and say which types are worth counting.
    blockedAges.enrol(census);
    relay().enrol(census);
  }

  public void takeActivity(Activity total) {
    proposals.commitTime.drainInto(total.commits());
    counters.noticeUses().reportTo(total);
  }

  @Override
  public Topology topology() {
    return policies().topology();
  }

  @Override
  public @Nullable Epoch epochOf(String queue) {
    return leaseCounts.epochOf(queue);
  }

  @Override
  public boolean owns(long hash) {
    return hashRange.serves(hash);
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public long term() {
    return term;
  }

  public long loggedMapVersion() {
    return MapInForce.loggedIn(store.range());
  }

  public boolean lacksMap() {
    return topology().map().version() < loggedMapVersion() || (!isOpen() && isLostByMap());
  }

  /** Such a shard is open only to be salvaged, as the map may lack its policies and its peers. */
  private boolean isLostByMap() {
    return topology().shard(shard) == null
        && Eras.ofShard(shard) < Eras.ofVersion(topology().map().version());
  }

  public InForce enforceMap(long version) {
    return isStandby ? mapInForce.logOnly(version) : mapInForce.advanceTo(version, relay());
  }

  /** It is then led by a {@link StandbyShard}, and a new leader takes over once that opens it. */
  public boolean isStandby() {
    return isStandby;
  }

  public boolean isOpen() {
    return relay != null;
  }

  public ShardStore store() {
    return store;
  }

  public StoreReads reads() {
    return reads;
  }

  public Settlement settlement() {
    return settlement;
  }

  public Expiry expiry() {
    return expiry;
  }

  public HashRange hashRange() {
    return hashRange;
  }

  /**
   * The job of the entry that is being applied, for {@link StoreListener#added}; null for a
   * stand-in.
   */
  public @Nullable Job applying(long sequence) {
    return proposals.applying(sequence);
  }

  /** False while a decision about the job is in flight, which the listener will hear of. */
  public boolean mayRelay(JobRef job) {
    return hashRange.mayRelay(job.hash())
        && !policies().isClosed()
        && !proposals.isChanging(job.sequence())
        && !withheld.contains(job);
  }

  public void recordHolders(Changes.Holders holders) {
    proposals.note(holders);
  }

  /** Runs once all decisions so far are applied, and a majority has followed this leader since. */
  @Override
  public void afterCommit(Runnable action) {
    proposals.afterCommit(action);
  }

  public KnownStandby knownStandby() {
    return standbys.knownStandby();
  }

  /** No peer can mend what is damaged here, so requests must not wait for that. */
  private boolean isOnlyCopy() {
    return group.voters().size() == 1 || store.hasOnlyLastingDamage();
  }

  /** Whether the node led the shard just before this one, as far as this replica knew. */
  public boolean succeeds(int node) {
    return predecessors.contains(node);
  }

  public boolean canImport() {
    return proposals.range() == null && hashRange.hasCopiesForSplit() && canLogCopies();
  }

  public boolean canLogCopies() {
    return proposals.hasRoomForJobs()
        && !store.sqsCalls().isBehind()
        && !store.isBehindOnErrors()
        && !store.finished().isBehind();
  }

  public boolean hasNoProposals() {
    return proposals.isEmpty();
  }

  public boolean majorityHasRoom() {
    return group.majorityRoom() == Room.AVAILABLE;
  }

  public void proposeImport(List<byte[]> records, Changes changes, Runnable committed) {
    proposals.proposeImport(records, changes, committed);
  }

  private Refusal.Redirect redirectOf(long requestId) {
    return new Refusal.Redirect(requestId, group.leader(), topology().map().version());
  }

  private void untilCopied(LongConsumer action) {
    standbys.untilCopied(action);
  }

  private Policies policies() {
    return policies.get();
  }

  private Listener relay() {
    return Objects.requireNonNull(relay);
  }

  private void serveImport(Link client, Call call, ShardRequest.Restore request) {
    clock.inheritJobs();
    Source ofBackup = request.backup() == null ? Source.MERGE : Source.RESTORE;
    Source source = client instanceof SalvagerLink ? Source.SALVAGE : ofBackup;
    var rules = new ImportRules(source, proposals, transitions, this::relay, clock);
    new ImportCall(call, request, rules, group, store, hashRange::serves, this::isOnlyCopy).serve();
  }
}
