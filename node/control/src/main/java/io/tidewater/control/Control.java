package io.tidewater.control;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.ReplacedException;
import io.tidewater.control.ControlMessage.Beat;
import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Unwelcome;
import io.tidewater.control.ControlMessage.Update;
import io.tidewater.control.ControlMessage.Via;
import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.mirror.Primary;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the control plane, whether or not it is in the control group. */
public final class Control implements Component {
  private static final Logger LOG = LoggerFactory.getLogger(Control.class);

  private final Platform platform;
  private final Consensus consensus;
  private final AddressBook book;
  private final Pacing pacing;
  private final Tiers tiers;
  private final long boot;
  private final MapCache cache;
  private final Replicas replicas;
  private final HeartbeatProxies deputies;
  private final Arrivals arrivals;
  private final LinkProbes probes;
  private final Heartbeats heartbeats;
  private final Reception reception;
  private final MapRecovery mapRecovery;
  private final UpgradeWarning upgradeWarning;
  private final LostMapWarning lostMapWarning;
  private final AddressClaims addressClaims;
  private final Founding founding;
  private final Witnesses witnesses;
  private final Forwarder forwarder;
  private final MapWatchers watchers;
  private final LinkCheck linkCheck;
  private final StatsTree statsTree;
  private final Inquiries inquiries;
  private final Historian historian;
  private @Nullable Controller controller;
  private Primary primary = Primary.OUT_OF_REACH;

  /** Blocking. No shard is opened before the first {@link #flush}. */
  public Control(
      Platform platform,
      Consensus consensus,
      AddressBook book,
      ClusterMap.Member self,
      Pacing pacing,
      boolean holdsFormat,
      Tiers tiers)
      throws IOException {
    this(platform, consensus, book, self, pacing, ClusterMap.FORMAT_MIN, holdsFormat, tiers);
  }

  /** With a {@code formatMin} below the newest, it acts as a release that can be rolled to. */
  Control(
      Platform platform,
      Consensus consensus,
      AddressBook book,
      ClusterMap.Member self,
      Pacing pacing,
      int formatMin,
      boolean holdsFormat,
      Tiers tiers)
      throws IOException {
    this.platform = platform;
    this.consensus = consensus;
    this.book = book;
    this.pacing = pacing;
    this.tiers = tiers;
    boot = platform.random().nextLong(1, Long.MAX_VALUE);
    cache = new MapCache(platform, book, formatMin);
    replicas = new Replicas(platform, consensus, tiers, cache, boot);
    deputies = new HeartbeatProxies(platform, book, cache, pacing.circles());
    arrivals = new Arrivals(platform.clock(), cache);
    probes = new LinkProbes(platform, cache);
    var load = new LoadMeter(platform, tiers, cache, arrivals, probes);
    var disk = new DiskCheck(platform, consensus::writeLagMillis);
    heartbeats =
        new Heartbeats(
            platform, book, cache, replicas, tiers, deputies, load, disk, self, holdsFormat, boot);
    reception = new Reception(platform, book, cache, heartbeats, boot);
    mapRecovery = new MapRecovery(platform.clock(), cache, heartbeats);
    upgradeWarning = new UpgradeWarning(platform.clock(), cache);
    lostMapWarning = new LostMapWarning(platform.clock(), cache, replicas);
    addressClaims = new AddressClaims(platform, book, cache, consensus);
    int format = holdsFormat ? formatMin : ClusterMap.FORMAT_MAX;
    founding = new Founding(platform, book, cache, replicas, self, format, reception::inviteLater);
    witnesses = new Witnesses(platform, book, cache, self.address(), boot);
    forwarder = new Forwarder(platform, cache, heartbeats);
    watchers = new MapWatchers(platform, cache, replicas);
    linkCheck = new LinkCheck(platform, cache);
    statsTree = new StatsTree(platform, tiers, cache, linkCheck, disk);
    inquiries = new Inquiries(platform, cache, statsTree);
    historian = new Historian(platform, cache, inquiries);
    statsTree.correctCausesBy(historian::recallCauses);
  }

  /** How it reaches the primary, should the cluster be a standby. */
  public void mirrorThrough(Primary way) {
    primary = way;
  }

  public Topology topology() {
    return cache.topology();
  }

  /** Whether this node is a member of a founded cluster, and its replicas are caught up. */
  public boolean ready() {
    ClusterMap.Member listed = cache.topology().member(platform.self());
    // With no control group, nobody would take back a verdict.
    return listed != null
        && !(listed.isSick() && hearsControl())
        && replicas.areCaughtUp(hearsControl());
  }

  /**
   * Whether a shard here has a leader or, on a node without shards, the control group has. A leader
   * speaks unasked, so one that this node cannot dial does not count, and no other does while this
   * node's own heartbeats go unanswered.
   */
  public boolean hasLeaderInReach() {
    if (heartbeats.areUnanswered()) {
      return replicas.leaders().containsValue(platform.self());
    }
    return replicas.hasShards()
        ? !replicas.leaders().values().stream().allMatch(platform.network()::isBroken)
        : hearsControl() && !platform.network().isBroken(heartbeats.leader());
  }

  public boolean hearsControl() {
    return heartbeats.leader() != 0;
  }

  /** Clients that ask for the map are told of it. */
  public void setCutOff(boolean cutOff) {
    watchers.setCutOff(cutOff);
  }

  /** This node's replica of the control group, if it has one or has lost the map. */
  public List<NodeStats.Replica> replicaStats() {
    if (lostMapWarning.applies()) {
      return List.of(
          new NodeStats.Replica(
              ClusterMap.CONTROL_GROUP, false, 0, 0, 0, 0, LostMapWarning.TROUBLE));
    }
    ControlMachine control = replicas.control();
    if (control == null) {
      return List.of();
    }
    Group group = control.group();
    return List.of(
        new NodeStats.Replica(
            ClusterMap.CONTROL_GROUP,
            control.leadingTerm() != 0,
            group.leader(),
            group.term(),
            0,
            0,
            group.trouble()));
  }

  /** Asks for this node's queues to be moved, as it is about to stop. */
  public void announceStop() {
    heartbeats.announceStop();
  }

  /** While it is, the planner gives this node no role that another can keep. */
  public void setWarming(boolean isWarming) {
    heartbeats.setWarming(isWarming);
  }

  /** While it does, it calls itself slow, so that others lead and dispatch for it. */
  public void setTurnsClientsAway(boolean does) {
    heartbeats.setTurnsClientsAway(does);
  }

  public void receive(int from, ControlMessage message) {
    ControlMachine control = replicas.control();
    Controller leading = controller();
    switch (message) {
      case Beat beat -> receive(from, from, beat);
      case Via via when via.destination() == platform.self() ->
          receive(via.origin(), from, via.beat());
      case Via via -> platform.network().send(via.destination(), via);
      case Unwelcome unwelcome -> receive(unwelcome);
      case ControlMessage.Introduction introduction -> {
        cache.heard(from, introduction.address());
        addressClaims.receive(from, introduction);
      }
      case ControlMessage.WhoIsThere question -> addressClaims.receive(question);
      case ControlMessage.StillHere answer -> addressClaims.receive(from, answer);
      case ControlMessage.Echo echo -> {
        probes.receive(from, echo);
        linkCheck.receive(from, echo);
      }
      case ControlMessage.Probe probe -> founding.receive(probe);
      case ControlMessage.Probed probed -> {
        founding.receive(probed);
        witnesses.receive(probed);
      }
      case ControlMessage.Forward forward -> {
        if (leading != null) {
          leading.receive(from, forward);
        }
      }
      case ControlMessage.Answer answer -> forwarder.receive(answer);
      case ControlMessage.Stored stored -> forwarder.receive(stored);
      case ControlMessage.FetchState _ -> {
        if (control != null && control.map().version() > 0) {
          platform.network().send(from, control.state());
        }
      }
      case ControlMessage.State state -> {
        if (control != null && state.map().clusterId() == book.clusterId()) {
          control.install(state);
        }
      }
      case ControlMessage.Gather gather -> statsTree.receive(from, gather);
      case ControlMessage.Gathering gathering -> statsTree.receive(gathering);
      case ControlMessage.Gathered gathered -> statsTree.receive(gathered);
      case ControlMessage.Recall recall -> historian.receive(from, recall);
      case ControlMessage.Recalled news -> historian.receive(from, news);
      case ControlMessage.RiskAccepted accepted -> replicas.acceptRisk(accepted.group());
    }
  }

  private void receive(Unwelcome unwelcome) {
    if (unwelcome.boot() != boot
        || (unwelcome.owner() != null && consensus.hasReplaced(unwelcome.owner()))) {
      return;
    }
    if (!heartbeats.everLed()) {
      throw new CannotServeException(unwelcome.reason());
    }
    // A node without replicas has no run that its peers know, and learns of it only here.
    if (unwelcome.replacedInVersion() != null && unwelcome.replacedInVersion() > cache.version()) {
      throw new ReplacedException(platform.self(), unwelcome.reason());
    }
  }

  private void receive(int origin, int lastHop, Beat beat) {
    deputies.heard(origin, lastHop);
    switch (beat) {
      case Heartbeat heartbeat -> {
        cache.heard(origin, heartbeat.member().address());
        witnesses.receive(heartbeat);

        mapRecovery.heard(origin, heartbeat.mapVersion());
        reception.answer(heartbeat, controller());
      }
      case Update update -> {
        ControlMachine control = replicas.control();
        boolean mayJoin =
            !founding.mayBeFounder() || (control != null && control.group().leader() == origin);
        if (book.clusterId() == 0 ? mayJoin : book.clusterId() == update.clusterId()) {
          heartbeats.receive(origin, update);
          mapRecovery.heard(origin, update.version());
          addressClaims.receive(update);
        }
      }
    }
  }

  public void receive(Link client, ControlRequest request) {
    if (request instanceof ControlRequest.AcceptRisk(long id, int shard)
        && shard == ClusterMap.CONTROL_GROUP
        && lostMapWarning.applies()) {
      founding.startAfresh(client, id, FreshStart.of(tiers, !book.seeds().isEmpty()));
      return;
    }
    boolean aboutThisNode =
        request instanceof ControlRequest.Init
            || (request instanceof ControlRequest.GetStats stats && !stats.wholeCluster());
    if (cache.version() == 0 && !aboutThisNode) {
      client.send(new Refusal.Redirect(request.requestId(), 0, 0));
      return;
    }
    switch (request) {
      case ControlRequest.FetchMap fetch -> watchers.fetch(client, fetch);
      case ControlRequest.AnnounceWorker(long id, long knownVersion, String queue, int slots) ->
          arrivals.admit(
              Limits.checkName("queue", queue) == null ? queue : "",
              slots,
              () -> watchers.fetch(client, new ControlRequest.FetchMap(id, knownVersion, 0)));
      case ControlRequest.Init init -> founding.start(client, init);
      case ControlRequest.GetStats stats -> inquiries.ask(client, stats);
      case ControlRequest.GetHistory history -> historian.ask(client, history);
      case ControlRequest.OkToStop okToStop -> inquiries.ask(client, okToStop);
      case ControlRequest.AcceptRisk accept -> client.send(acceptRisk(accept));
      case ControlRequest.AcceptClocks _ ->
          throw new IllegalArgumentException("that request is for the node's clock");
      case ControlRequest.ForLeader forLeader -> {
        Refusal.Rejected invalid = Operations.validate(forLeader);
        if (invalid != null) {
          client.send(invalid);
        } else {
          forwarder.forward(client, forLeader);
        }
      }
    }
  }

  public void closed(Link client) {
    watchers.closed(client);
  }

  @Override
  public void tick() {
    ControlMachine control = replicas.control();
    if (control != null) {
      control.tick();
      mapRecovery.tick(control);
      witnesses.tick(control);
      discardIfRolledBack(control);
    }
    upgradeWarning.tick();
    lostMapWarning.tick();
    addressClaims.tick();
    founding.tick();
    Controller leading = controller();
    if (leading != null) {
      leading.tick();
    }
    reception.tick(leading);
    heartbeats.tick();
    arrivals.tick();
    probes.tick(heartbeats.reportsBehind());
    forwarder.tick();
    watchers.tick();
    linkCheck.tick();
    statsTree.tick();
    historian.tick();
  }

  @Override
  public void flush() {
    cache.save();
    replicas.reconcile();
    Controller leading = controller();
    if (leading != null) {
      leading.flush();
    }
    enforceMap();
  }

  /** Also follows the shards' commits, which an edit may be waiting for. */
  public void enforceMap() {
    heartbeats.enforce();
  }

  /** Exists for one term of this node's leadership. */
  private @Nullable Controller controller() {
    ControlMachine control = replicas.control();
    if (control == null
        || control.leadingTerm() == 0
        || control.map().version() == 0
        || !cache.isKept()
        || !MapRecovery.isCurrent(control, cache)) {
      controller = null;
    } else if (controller == null || controller.term() != control.leadingTerm()) {
      controller = new Controller(platform, book, cache, heartbeats, control, pacing, primary);
    }
    return controller;
  }

  /**
   * A disk from the time when the founder was the only voter needs nobody's vote in order to lead.
   */
  private void discardIfRolledBack(ControlMachine control) {
    if (control.leadingTerm() != 0
        && control.map().version() < cache.version()
        && !control.group().acceptedLossSince(0)
        && control.group().voters().size() == 1
        && cache.map().controlNodes().size() > 1) {
      LOG.warn("This node's replica of the control group is from before the group grew");
      replicas.remove(ClusterMap.CONTROL_GROUP);
    } else if (control.group().hasDiverged()) {
      LOG.warn("This node's replica of the control group is from before an accepted risk");
      replicas.remove(ClusterMap.CONTROL_GROUP);
    }
  }

  private Reply acceptRisk(ControlRequest.AcceptRisk request) {
    ClusterMap.Shard group =
        request.shard() == ClusterMap.CONTROL_GROUP
            ? cache.map().controlGroup()
            : cache.topology().shard(request.shard());
    if (group == null) {
      return new Refusal.Rejected(
          request.requestId(), "unknown_shard", "there is no shard " + request.shard());
    }
    group
        .replicas()
        .forEach(
            node -> platform.network().send(node, new ControlMessage.RiskAccepted(group.id())));
    return new ControlReply.Done(request.requestId(), book.clusterId(), cache.version());
  }
}
