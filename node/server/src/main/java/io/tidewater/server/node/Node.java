package io.tidewater.server.node;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Standing;
import io.tidewater.control.AddressBook;
import io.tidewater.control.ClusterClock;
import io.tidewater.control.Control;
import io.tidewater.control.ControlMessage;
import io.tidewater.control.TimeMessage;
import io.tidewater.log.LogTier;
import io.tidewater.log.ballast.Ballast;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.log.salvage.Salvage;
import io.tidewater.platform.Background;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.relay.DrainMeter;
import io.tidewater.relay.RelayTier;
import io.tidewater.server.node.load.EnqueueTurns;
import io.tidewater.server.node.load.Governor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of one node: its state machines, and which message goes to which. Deterministic. */
public final class Node implements Side {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final int AWAITING_TIME_MAX = 256;
  private static final List<Class<? extends Message>> FAMILIES =
      Stream.concat(
              Message.CLIENT_FAMILIES.stream(),
              Stream.of(
                  ControlMessage.class,
                  TimeMessage.class,
                  RouteMessage.class,
                  RelayMessage.class,
                  DispatchMessage.class,
                  LimitMessage.class,
                  QuotaMessage.class,
                  BatchMessage.class,
                  ConsensusMessage.class,
                  LogMessage.class))
          .toList();
  private static final Codec<Message> CODEC = Codec.ofFamilies(Message.class, FAMILIES);

  private final int self;
  private final NodeSettings settings;
  private final ClusterClock clock;
  private final ArrayDeque<Runnable> awaitingTime = new ArrayDeque<>();
  private final DatedMessages dated;
  private final Consensus consensus;
  private final LogTier log;
  private final RelayTier relays;
  private final DispatchSide dispatcher;
  private final Side logSide = new LogSide();
  private final Control control;
  private final Censuses censuses;
  private final Detours detours;
  private final Network network;
  private final Witness witness;
  private final Reach reach;
  private final Isolation isolation;
  private final Router router;
  private final RoutedCalls routedCalls;
  private final CpuShortage shortage;
  private final Governor governor;
  private final EnqueueTurns turns;
  private final Background background;
  private final GracefulStop stop;

  /** Recovers from the disk, and so blocks. */
  public Node(Platform bare, NodeSettings settings, AddressBook book) throws IOException {
    clock = new ClusterClock(bare);
    detours = new Detours(bare, book);
    Ballast ballast =
        new Ballast(bare.withClock(clock).withNetwork(detours), settings.diskQuotaBytes());
    Platform platform = ballast.platform();
    this.self = platform.self();
    this.settings = settings;
    consensus = Salvage.recoverLog(ballast, LogTier.walBytesFor(settings.diskQuotaBytes()));
    relays = new RelayTier(platform, settings.logMemoryBytes() / 4);
    log =
        new LogTier(
            platform,
            consensus,
            ballast,
            settings.diskQuotaBytes(),
            settings.logMemoryBytes(),
            relays::attach);
    dispatcher = new DispatchSide(platform, settings, detours);
    var member =
        new ClusterMap.Member(
            self,
            settings.address(),
            settings.http(),
            settings.zone(),
            settings.log(),
            settings.dispatch());
    censuses = new Censuses(platform, log, dispatcher);
    var tiers =
        new LocalTiers(
            log, relays, dispatcher, detours, censuses, withTypes -> stats(withTypes, List.of()));
    control =
        new Control(
            platform, consensus, book, member, settings.pacing(), settings.holdsFormat(), tiers);
    network = platform.network();
    witness = new Witness(platform, control::topology);
    reach = new Reach(platform, control::topology, control::hasLeaderInReach, this::setCutOff);
    isolation =
        new Isolation(
            platform, control::topology, control::hearsControl, this::tellDispatcherOfIsolation);
    router = new Router(platform, control::topology, witness);
    dated = new DatedMessages(self, clock, control::topology, consensus::leaderOf);
    background = platform.background();
    governor = new Governor(clock);
    turns = new EnqueueTurns(clock, governor);
    routedCalls =
        new RoutedCalls(platform, turns, this::takeForShard, settings.logMemoryBytes() / 4);
    shortage = new CpuShortage(platform, control::topology, this::lagNanosBorne);
    stop = new GracefulStop(platform.clock(), consensus, dispatcher, this::hasOtherDispatcher);
    // Opens the replicas that the cached map lists, before any message for them arrives.
    control.flush();
  }

  /**
   * Reads or creates the node's identity. It comes before any other use of the data directory, and
   * touches nothing if that is another node's or has a newer format.
   */
  public static AddressBook identify(Disk disk, NodeSettings settings, RandomGenerator random)
      throws IOException {
    disk.syncAll();
    return AddressBook.open(disk, settings.id(), settings.address(), settings.seeds(), random);
  }

  /** Lets the node be part of a standby. It comes before any event. */
  public void mirrorThrough(Primary primary) {
    log.mirrorThrough(new TimedPrimary(primary, clock, control::topology));
    control.mirrorThrough(primary);
  }

  /** Goes on from where the process's last life stood. It comes before any event. */
  public void resume(List<Standing> standings) {
    consensus.resume(standings);
  }

  /**
   * What to say back on the very connection that brought a message, if its sender was replaced. Its
   * address may lead to its successor by now. For the log's side.
   */
  public Optional<Message> dismissal(int from, ConsensusMessage message) {
    return consensus.isFromReplacedRun(from, message)
        ? Optional.of(consensus.wordOfLatestRun(from))
        : Optional.empty();
  }

  /** Every family of messages that a node sends or takes. */
  public static List<Class<? extends Message>> families() {
    return FAMILIES;
  }

  public static Codec<Message> codec() {
    return CODEC;
  }

  /** The half that takes all but what {@link DispatchSide} does, for a thread of its own. */
  public Side logSide() {
    return logSide;
  }

  public Side dispatchSide() {
    return dispatcher;
  }

  @Override
  public void receive(int from, Message message) {
    (DispatchSide.takesFromPeer(message) ? dispatcher : logSide).receive(from, message);
  }

  @Override
  public void receive(Link client, Message message) {
    (DispatchSide.takesFromClient(message) ? dispatcher : logSide).receive(client, message);
  }

  @Override
  public void closed(Link client) {
    dispatcher.closed(client);
    logSide.closed(client);
  }

  @Override
  public void tick() {
    logSide.tick();
    dispatcher.tick();
  }

  @Override
  public void flush() {
    logSide.flush();
    dispatcher.flush();
  }

  @Override
  public boolean isAtRest() {
    return logSide.isAtRest() && dispatcher.isAtRest();
  }

  /** A sample of how long a client's message waits for this node's threads. For the log's side. */
  public void lagged(long nanos) {
    log.activity().lag().add(nanos);
    shortage.lagged(nanos);
    consensus.lagged(nanos);
  }

  /** What lets clients' enqueues in. For the log's side. */
  public EnqueueTurns enqueueTurns() {
    return turns;
  }

  /** See {@link Control#setWarming}. */
  public void setWarming(boolean isWarming) {
    control.setWarming(isWarming);
  }

  /** See {@link Control#setTurnsClientsAway}. */
  public void setTurnsClientsAway(boolean does) {
    control.setTurnsClientsAway(does);
  }

  /** Caught up and serving. */
  public boolean ready() {
    return !stop.hasBegun() && control.ready() && !isCutOff();
  }

  /** Whether it has for a while reached a majority of no shard, and so can serve no job. */
  public boolean isCutOff() {
    return reach.isCutOff();
  }

  /** Has {@link ClusterMap#NONE} until the node has joined a cluster. */
  public Topology topology() {
    return control.topology();
  }

  /** Cluster time, in milliseconds since 1970. */
  public long timeMillis() {
    return clock.wallMillis();
  }

  public DrainMeter drainMeter() {
    return relays.drainMeter();
  }

  /** The unfinished jobs of the shards that this node leads. */
  public long unfinishedLed() {
    return log.unfinishedLed();
  }

  /** See {@link io.tidewater.dispatch.Dispatcher#checkAccounts}. */
  public void checkAccounts() {
    dispatcher.checkAccounts();
  }

  public long dispatchBytes() {
    return dispatcher.usedBytes();
  }

  public NodeStats stats(boolean withTypes) {
    return stats(withTypes, withTypes ? log.typeStats() : List.of());
  }

  private NodeStats stats(boolean withTypes, List<NodeStats.LogType> logTypes) {
    return new NodeStats(
        self,
        ready(),
        dispatcher.usedBytes(),
        settings.dispatchMemoryBytes(),
        log.diskBytes(),
        settings.diskQuotaBytes(),
        log.space(),
        timeMillis(),
        clock.machineErrorMillis(),
        clock.gapMillis(),
        withTypes ? new NodeStats.Times(log.enqueueTimes(), dispatcher.leaseTimes()) : null,
        Stream.concat(control.replicaStats().stream(), log.replicas().stream()).toList(),
        logTypes,
        withTypes ? dispatcher.typeStats() : List.of());
  }

  /**
   * Starts to hand over this node's leaderships and queues. Keep driving it until {@link #mayStop}.
   */
  public void beginStop() {
    beginStop(() -> true);
  }

  /** Likewise, for a node whose gateway still needs it to give jobs back. */
  public void beginStop(BooleanSupplier pollsHaveEnded) {
    stop.begin(pollsHaveEnded);
    control.announceStop();
  }

  /** It is so within three seconds of {@link #beginStop}. */
  public boolean mayStop() {
    return stop.isDone();
  }

  private void takeForShard(Link client, ShardRequest request) {
    dated.pass(client, request, () -> log.receive(client, request));
  }

  private long lagNanosBorne() {
    long nanos = dispatcher.lagNanosBorne();
    return nanos == LagTolerance.ANY && governor.seesJobsFinish()
        ? LagTolerance.nanosOfSlowJobs()
        : nanos;
  }

  private void govern() {
    DrainMeter meter = relays.drainMeter();
    long limitBefore = governor.drainPerSecond();
    governor.review(
        new Governor.Reading(
            meter.addedJobs(),
            meter.finishedJobs(),
            meter.pulledJobs(),
            background.takeMeanRoundNanos(),
            shortage.isFelt()));
    if (governor.drainPerSecond() != limitBefore) {
      meter.limit(governor.drainPerSecond());
    }
  }

  private void setCutOff(boolean cutOff) {
    control.setCutOff(cutOff);
    dispatcher.setCutOff(cutOff);
  }

  private void tellDispatcherOfIsolation() {
    dispatcher.setIsolated(isolation.isIsolated());
  }

  /** One that the map shows as down may be back already. */
  private boolean hasOtherDispatcher() {
    return topology().map().members().stream()
        .anyMatch(member ->
            member.id() != self && member.dispatch() && member.duty() == ClusterMap.Duty.ACTIVE);
  }

  private static String nameOf(Message message) {
    return message.getClass().getSimpleName();
  }

  private final class LogSide implements Side {
    @Override
    public boolean isAtRest() {
      return !stop.hasBegun()
          && awaitingTime.isEmpty()
          && dated.isAtRest()
          && consensus.isAtRest()
          && relays.isAtRest()
          && censuses.isAtRest()
          && witness.isAtRest()
          && reach.isAtRest()
          && isolation.isAtRest()
          && shortage.isAtRest()
          && !turns.isAnyWaiting();
    }

    @Override
    public void receive(int from, Message message) {
      detours.receive(from, message, this::take);
    }

    private void take(int from, Message message) {
      switch (message) {
        case ConsensusMessage each -> {
          relays.heardFrom(from, each.acknowledges());
          receiveOnceTimeIsAgreed(from, each);
        }
        case TimeMessage each -> clock.receive(from, each);
        case RelayMessage.ToRelay each -> dated.pass(from, each, () -> relays.receive(from, each));
        case LimitMessage.ToLeader each -> log.receive(from, each);
        case LogMessage each -> log.receive(from, each);
        case QuotaMessage each -> log.receive(from, each);
        case BatchMessage each -> log.receive(from, each);
        case ControlMessage each -> control.receive(from, each);
        case RouteMessage.Ask each -> routedCalls.receive(from, each);
        case RouteMessage.Check each -> routedCalls.receive(from, each);
        case RouteMessage.Answer each -> router.receive(each);
        case RouteMessage.WrongEpoch each -> router.receive(each);
        case RouteMessage.Holding each -> router.receive(each);
        case RouteMessage.Ping _ -> network.send(from, new RouteMessage.Pong());
        case RouteMessage.Pong _ -> {
          witness.answered(from);
          reach.answered(from);
          isolation.answered(from);
        }
        case RouteMessage.ShortOfCpu _ -> shortage.peerIsShort();
        default -> LOG.warn("Node {} sent a {}, which nodes do not send", from, nameOf(message));
      }
    }

    /**
     * A node must not come to lead by a wrong clock, nor commit what it has dated by one. What does
     * not fit is sent again.
     */
    private void receiveOnceTimeIsAgreed(int from, ConsensusMessage message) {
      if (message instanceof ConsensusMessage.Urgent urgent && urgent.sentAtMillis() != null) {
        clock.compareWith(from, urgent.sentAtMillis());
      }
      if (isTimeAgreed()) {
        consensus.receive(from, message);
      } else {
        clock.consult(from);
        if (awaitingTime.size() < AWAITING_TIME_MAX) {
          awaitingTime.add(() -> consensus.receive(from, message));
        }
      }
    }

    @Override
    public void receive(Link client, Message message) {
      switch (message) {
        case Routing.PassOn _ -> router.serve(client);
        case Routing.CheckNode request -> witness.check(client, request);
        case ShardRequest request when router.serves(client) -> router.passOn(client, request);
        case ShardRequest request -> takeForShard(client, request);
        case ControlRequest.AcceptClocks request ->
            client.send(clock.accept(request, topology().map()));
        case ControlRequest request -> control.receive(client, request);
        default -> {
          LOG.debug("A client sent a {}, which is no request", nameOf(message));
          client.close();
        }
      }
    }

    @Override
    public void closed(Link client) {
      control.closed(client);
      router.closed(client);
    }

    @Override
    public void tick() {
      clock.tick(topology().map());
      if (!clock.awaitsPeers()) {
        stop.tick();
        consensus.tick();
      }
      log.tick();
      control.tick();
      relays.tick();
      censuses.tick();
      detours.tick();
      witness.tick();
      reach.tick();
      isolation.tick();
      router.tick();
      shortage.tick();
      govern();
    }

    @Override
    public void flush() {
      turns.serve();
      flushMachines();
      // Answers have made room.
      if (turns.serve()) {
        flushMachines();
      }
    }

    private boolean isTimeAgreed() {
      return clock.isAgreed() && !clock.isInDoubt();
    }

    private void flushMachines() {
      while (!awaitingTime.isEmpty() && isTimeAgreed()) {
        awaitingTime.remove().run();
      }
      dated.flush();
      log.flush();
      control.flush();
      consensus.flush();
      // A commit has just let the next entry go.
      log.flush();
      consensus.flush();
      relays.flush();
      control.enforceMap();
    }
  }
}
