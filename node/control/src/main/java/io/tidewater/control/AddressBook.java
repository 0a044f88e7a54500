package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Introduction;
import io.tidewater.control.ControlMessage.Probe;
import io.tidewater.control.ControlMessage.Probed;
import io.tidewater.control.ControlMessage.StillHere;
import io.tidewater.control.ControlMessage.Unwelcome;
import io.tidewater.control.ControlMessage.WhoIsThere;
import io.tidewater.platform.Disk;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.Message;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who this node is and where the others are. The state-machine thread writes it; any thread may
 * read. A negative number stands for an address, whoever answers there: the seeds are -1, -2 and so
 * on.
 *
 * <p>A node that is not where its map says may be a copy that was started for a drill, with the
 * live cluster's map. So until the map is {@linkplain #confirmMap confirmed}, it dials only its
 * seeds and the nodes that it has found through them.
 */
public final class AddressBook {
  /** Listed for a member that has not been found since the cluster moved. Nothing listens there. */
  static final String NOWHERE = "0.0.0.0:0";

  private final int self;
  private final int seedCount;
  private final Map<Integer, String> addresses = new ConcurrentHashMap<>();
  private final Map<String, Integer> aliases = new HashMap<>();
  private final Set<String> found = ConcurrentHashMap.newKeySet();
  private volatile boolean mapConfirmed;
  private boolean hasMetPeer;
  private int lastAlias;
  private volatile long clusterId;

  private AddressBook(Identity identity, String address, List<String> seeds) {
    self = identity.node();
    clusterId = identity.clusterId();
    seedCount = seeds.size();
    addresses.put(self, address);
    found.add(address);
    found.addAll(seeds);
    for (String seed : seeds) {
      addresses.put(--lastAlias, seed);
      aliases.put(seed, lastAlias);
    }
  }

  /**
   * Reads the node's identity from its data directory, or creates it there. Blocking.
   *
   * @param id 0 to take the stored ID, or else a random one
   */
  public static AddressBook open(
      Disk disk, int id, String address, List<String> seeds, RandomGenerator random)
      throws IOException {
    return new AddressBook(Identity.establish(disk, id, random), address, seeds);
  }

  /** Why a second process with that node's ID must stop. */
  public static String idInUse(int node, String ownersAddress) {
    return "ID " + node + " is in use by the node at " + ownersAddress;
  }

  public int self() {
    return self;
  }

  /** 0 until the node has joined a cluster. */
  public long clusterId() {
    return clusterId;
  }

  /** Where to dial, or null. */
  public @Nullable String addressOf(int node) {
    String address = addresses.get(node);
    boolean mayDial =
        address != null
            && !address.equals(NOWHERE)
            && (mapConfirmed || node < 0 || found.contains(address));
    return mayDial ? address : null;
  }

  /**
   * This node, or one that it hears from, is where the map says. So the map is of this very
   * cluster.
   */
  void confirmMap() {
    mapConfirmed = true;
  }

  boolean isMapConfirmed() {
    return mapConfirmed;
  }

  boolean hasMetPeer() {
    return hasMetPeer;
  }

  /** The member with no address that an unconfirmed map alone vouches for. */
  ClusterMap.Member asFound(ClusterMap.Member listed) {
    String address = Objects.requireNonNullElse(addressOf(listed.id()), NOWHERE);
    return address.equals(listed.address()) ? listed : listed.movedTo(address);
  }

  /** That node has said where it is, or a peer has found it there. */
  void meet(int node, String address) {
    found.add(address);
    hasMetPeer |= node != self;
    learn(node, address);
  }

  /**
   * What to deliver for a message from a node that says it is at this address. If the book has
   * another for it, the sender may be a copy of that node, and is not heard until it is verified.
   */
  public Message screen(int node, String address, Message message) {
    String known = addresses.get(node);
    if (known == null || known.equals(address)) {
      return message;
    }
    return switch (message) {
      case Heartbeat heartbeat when isForeign(heartbeat.clusterId()) -> message;
      case Heartbeat heartbeat -> new Introduction(address, heartbeat.boot());
      // These are between addresses, whichever nodes are there.
      case Probe _, Probed _, Unwelcome _, WhoIsThere _, StillHere _ -> message;
      default -> new Introduction(address, 0);
    };
  }

  public String ownAddress() {
    return Objects.requireNonNull(addressOf(self));
  }

  boolean isForeign(long cluster) {
    return cluster != 0 && clusterId != 0 && cluster != clusterId;
  }

  /** The numbers of the seeds, other than this node. */
  List<Integer> seeds() {
    return IntStream.rangeClosed(1, seedCount)
        .mapToObj(index -> -index)
        .filter(seed -> !Objects.equals(addressOf(seed), addressOf(self)))
        .toList();
  }

  void joined(long cluster) {
    clusterId = cluster;
  }

  void learn(int node, String address) {
    if (node != self) {
      addresses.put(node, address);
    }
  }

  /** A number that reaches this address, without disturbing what is known of that node. */
  int routeTo(int node, String address) {
    found.add(address);
    String known = addresses.putIfAbsent(node, address);
    return known == null || known.equals(address) ? node : aliasOf(address);
  }

  int aliasOf(String address) {
    int alias = aliases.computeIfAbsent(address, _ -> --lastAlias);
    addresses.put(alias, address);
    return alias;
  }
}
