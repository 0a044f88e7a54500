package io.tidewater.server.node;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.control.AddressBook;
import io.tidewater.control.ControlMessage;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.MalformedException;
import io.tidewater.server.node.RouteMessage.Detour;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's network, with a way round a cut link. While the link to a node is in doubt, a message
 * that only that node can act on also goes through a third. To both ends that is a repeat, which
 * any {@link Network} may make. Thread-safe.
 */
final class Detours implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

  /** A node that is silent for this long is pinged, and after as long again it is in doubt. */
  private static final long PATIENCE_MILLIS = 100;

  /** How long a node's word that it does not hear this one holds. */
  private static final long UNHEARD_MILLIS = 1_000;

  /** Few, as each costs connections, but a second fault must not close the only way. */
  private static final int CARRIERS = 3;

  /** Of a node that has been sent something since it was last heard. */
  private static final class Silence {
    long pingAtMillis;
    volatile boolean needsAnswer;
    long doubtAtMillis = Long.MAX_VALUE;

    Silence(long nowMillis) {
      pingAtMillis = nowMillis + PATIENCE_MILLIS;
    }
  }

  private final int self;
  private final Network direct;
  private final Clock clock;
  private final AddressBook book;
  private final SplittableRandom random;
  private final Map<Integer, Silence> silences = new ConcurrentHashMap<>();
  private final Map<Integer, Long> unheardUntilMillis = new ConcurrentHashMap<>();

  /** By member, the last version of the map that it was asked to acknowledge. */
  private final Map<Integer, Long> announced = new ConcurrentHashMap<>();

  private volatile ClusterMap map = ClusterMap.NONE;

  Detours(Platform platform, AddressBook book) {
    this.book = book;
    self = platform.self();
    direct = platform.network();
    clock = platform.clock();
    // The platform's generator is not for the dispatcher's thread.
    random = new SplittableRandom(self);
  }

  /**
   * The rest stay direct. Raft, the relay and passed-on requests for shards turn to another node
   * when one is silent, and pings and clock readings measure the link itself. A pong says that its
   * ping arrived, whichever way it comes back.
   */
  private static boolean mayGoRound(Message message) {
    return message instanceof LimitMessage
        || message instanceof DispatchMessage
        || message instanceof LogMessage
        || message instanceof QuotaMessage
        || message instanceof BatchMessage
        || message instanceof RouteMessage.Pong
        || message instanceof ControlMessage.Beat
        || message instanceof ControlMessage.Via
        || message instanceof ControlMessage.Forward
        || message instanceof ControlMessage.Answer
        || message instanceof ControlMessage.Stored
        || message instanceof ControlMessage.Gather
        || message instanceof ControlMessage.Gathering
        || message instanceof ControlMessage.Gathered
        || message instanceof ControlMessage.Recall
        || message instanceof ControlMessage.Recalled
        || message instanceof ControlMessage.RiskAccepted;
  }

  void topologyChanged(Topology topology) {
    map = topology.map();
  }

  @Override
  public void send(int node, Message message) {
    direct.send(node, message);
    // A negative number is an address, and means nothing to a carrier.
    if (node > 0 && node != self && mayGoRound(message) && !awaitsBreak(node, message)) {
      copyIfInDoubt(node, message);
    }
  }

  /** To doubt a link takes pings, and a pong must not set those off. */
  private boolean awaitsBreak(int node, Message message) {
    return message instanceof RouteMessage.Pong && !direct.isBroken(node);
  }

  @Override
  public boolean isBroken(int node) {
    return direct.isBroken(node);
  }

  /** Has the doubt settled by the time that a lost message is sent again. */
  synchronized void tick() {
    silences.forEach((node, silence) -> {
      if (silence.needsAnswer && silence.doubtAtMillis == Long.MAX_VALUE) {
        pingIfDue(node, silence, clock.monotonicMillis());
      }
    });
  }

  /** Notes what has come straight from a node, and hands on what is for this one. */
  void receive(int from, Message message, BiConsumer<Integer, Message> receiver) {
    Silence silence = silences.get(from);
    if (silence != null && (!silence.needsAnswer || isAnswer(message))) {
      silences.remove(from);
    }
    if (!(message instanceof Detour detour)) {
      receiver.accept(from, message);
    } else if (detour.destination() != self) {
      direct.send(detour.destination(), detour);
    } else {
      unwrap(detour, receiver);
    }
  }

  /** Anything else also comes over a link that is cut only on the way there. */
  private static boolean isAnswer(Message message) {
    return message instanceof RouteMessage.Pong
        || (message instanceof ConsensusMessage batch && batch.acknowledges());
  }

  private void unwrap(Detour detour, BiConsumer<Integer, Message> receiver) {
    Message message;
    try {
      message = Node.codec().decode(detour.message());
    } catch (MalformedException e) {
      LOG.warn(
          "Cannot read what node {} sent through another: {}", detour.origin(), e.getMessage());
      return;
    }
    if (detour.unheard()) {
      unheardUntilMillis.put(detour.origin(), clock.monotonicMillis() + UNHEARD_MILLIS);
    }
    // The direct link tells the control plane of a sender that is not where it is known to be.
    if (mayGoRound(book.screen(detour.origin(), detour.address(), message))
        && DispatchSide.takesFromPeer(message) == detour.forDispatcher()) {
      receiver.accept(detour.origin(), message);
    }
  }

  private void copyIfInDoubt(int node, Message message) {
    long now = clock.monotonicMillis();
    boolean unheard = isSilent(node, message, now) || direct.isBroken(node);
    boolean repeats = repeatsNews(node, message);
    if (!unheard && !repeats && now >= unheardUntilMillis.getOrDefault(node, Long.MIN_VALUE)) {
      return;
    }
    List<Integer> carriers = carriersTo(node);
    if (!carriers.isEmpty()) {
      direct.send(
          anyOf(carriers),
          new Detour(
              self,
              book.ownAddress(),
              node,
              unheard,
              DispatchSide.takesFromPeer(message),
              message.traffic(),
              Node.codec().encode(message)));
    }
  }

  /** A pause cannot wait for a node that is heard to find out that it does not hear. */
  private boolean repeatsNews(int node, Message message) {
    if (message instanceof ControlMessage.Via via) {
      return repeatsNews(via.destination(), via.beat());
    }
    return message instanceof ControlMessage.Update update
        && update.wantsHeartbeat()
        && Objects.equals(announced.put(node, update.version()), update.version());
  }

  /** Not every message has an answer, so only a ping's silence counts. */
  private synchronized boolean isSilent(int node, Message message, long now) {
    Silence silence = silences.computeIfAbsent(node, _ -> new Silence(now));
    // Jobs wait for these. The rest are not worth the pings, and can wait for the link to break.
    if (message instanceof LimitMessage
        || message instanceof QuotaMessage
        || message instanceof BatchMessage
        || (message instanceof LogMessage.PageRequest request && request.check() != null)) {
      silence.needsAnswer = true;
    }
    pingIfDue(node, silence, now);
    return now >= silence.doubtAtMillis;
  }

  private void pingIfDue(int node, Silence silence, long now) {
    if (now >= silence.pingAtMillis) {
      silence.pingAtMillis = now + PATIENCE_MILLIS;
      silence.doubtAtMillis = Math.min(silence.doubtAtMillis, now + PATIENCE_MILLIS);
      direct.send(node, new RouteMessage.Ping());
    }
  }

  /** The members after this one, so that no node carries for all. */
  private List<Integer> carriersTo(int node) {
    List<ClusterMap.Member> members = map.members();
    return Stream.concat(
            members.stream().filter(member -> member.id() > self),
            members.stream().filter(member -> member.id() < self))
        .filter(member -> member.id() != node && !member.down() && !direct.isBroken(member.id()))
        .limit(CARRIERS)
        .map(ClusterMap.Member::id)
        .toList();
  }

  private synchronized int anyOf(List<Integer> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
