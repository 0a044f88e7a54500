package io.tidewater.control;

import io.tidewater.platform.Background;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.FormatWait;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.Topology;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the map: the latest that it has heard of, and the latest on its disk. */
final class MapCache {
  static final StoredFile<Saved> FILE = new StoredFile<>("map", Saved.class);

  private static final Logger LOG = LoggerFactory.getLogger(MapCache.class);
  private static final int HISTORY_MAX = 256;
  private static final long RETRY_MILLIS = 1_000;

  record Saved(int node, ClusterMap map) {}

  /** What brings an older map up to date. */
  record Changes(@Nullable ClusterMap whole, List<MapDelta> deltas) {
    static final Changes NONE = new Changes(null, List.of());
  }

  private final Platform platform;
  private final AddressBook book;
  private final int formatMin;
  private final ArrayDeque<MapDelta> history = new ArrayDeque<>();
  private Topology topology = new Topology(ClusterMap.NONE);
  private ClusterMap durable;
  private long queuesMovedVersion;
  private boolean writing;
  private long writeAtMillis = Long.MIN_VALUE;

  /**
   * A replica is opened only once a map that lists it is on disk, so a later map that does not list
   * it proves that it has left. Damage to the file breaks that chain until the leader has spoken.
   */
  private boolean chainBroken;

  MapCache(Platform platform, AddressBook book, int formatMin) throws IOException {
    this.formatMin = formatMin;
    this.platform = platform;
    this.book = book;
    Saved saved = FILE.read(platform.disk());
    chainBroken = saved == null && FILE.exists(platform.disk());
    durable = saved == null ? ClusterMap.NONE : saved.map();
    if (saved != null) {
      adopt(durable);
      if (!book.isMapConfirmed()) {
        LOG.info(
            "This node's map does not list it at {}, so it looks for its cluster only through --join",
            book.ownAddress());
      }
    }
  }

  Topology topology() {
    return topology;
  }

  ClusterMap map() {
    return topology.map();
  }

  long version() {
    return map().version();
  }

  /**
   * The map by which replicas may be opened. A damaged file forbids removals in every life until it
   * is replaced, so nothing need be written first, and the control group may need those replicas.
   */
  ClusterMap openable() {
    return chainBroken ? map() : durable;
  }

  /** A founder tells nobody of its cluster until this holds, so a disk without a map hides none. */
  boolean isKept() {
    return openable().version() > 0;
  }

  /** No map was ever written here, not even one that is damaged now. */
  boolean isBlank() {
    return !chainBroken && version() == 0;
  }

  ClusterMap durable() {
    return durable;
  }

  void offer(@Nullable ClusterMap whole, List<MapDelta> deltas) {
    ClusterMap next = map();
    if (whole != null && whole.version() > next.version()) {
      next = whole;
      history.clear();
    }
    for (MapDelta delta : deltas) {
      if (delta.follows(next)) {
        next = delta.applyTo(next);
        history.add(delta);
      }
    }
    while (history.size() > HISTORY_MAX) {
      history.remove();
    }
    if (next.version() > version()) {
      adopt(next);
    }
  }

  /**
   * Notes children of splits that serve their ranges, on the word of a node with that version of
   * the map.
   */
  void noteFinished(long version, List<Integer> children) {
    if (Eras.ofVersion(version) == Eras.ofVersion(version())) {
      topology = topology.updated(map(), children);
    }
  }

  /** Null if there are none, as a message has it. */
  @Nullable List<Integer> finishedSplits() {
    List<Integer> children = topology.finishedSplits();
    return children.isEmpty() ? null : children;
  }

  /** The oldest format at which this node serves jobs. */
  int formatMin() {
    return formatMin;
  }

  /** Whether the cluster's format is too old for this node to serve jobs. */
  boolean isOutdated() {
    return version() > 0 && !map().hasFormat(formatMin);
  }

  /** That node speaks from this address. */
  void heard(int node, String address) {
    ClusterMap.Member listed = topology.member(node);
    if (listed != null && listed.address().equals(address)) {
      book.confirmMap();
    }
  }

  void note(FormatWait wait) {
    topology = topology.with(wait);
  }

  /** Null at the newest format, as a message has it. */
  @Nullable FormatWait formatWait() {
    return map().hasFormat(ClusterMap.FORMAT_MAX) ? null : topology.formatWait();
  }

  /** The control group's leader has nothing later than this map. */
  void confirm() {
    chainBroken = false;
  }

  /** The latest version that may have moved a queue to another dispatcher. */
  long queuesMovedVersion() {
    return queuesMovedVersion;
  }

  /** Whether a client could learn of any other node from this one. */
  boolean hasMapForClients() {
    return book.isMapConfirmed() || book.hasMetPeer();
  }

  /** A drill's clients must not learn the live cluster's addresses either. */
  Changes forClientSince(long knownVersion) {
    if (book.isMapConfirmed() || knownVersion >= version()) {
      return since(knownVersion);
    }
    return new Changes(
        map().withMembers(map().members().stream().map(book::asFound).toList()), List.of());
  }

  Changes since(long knownVersion) {
    if (knownVersion >= version()) {
      return Changes.NONE;
    }
    if (knownVersion <= 0 || version() - knownVersion > history.size()) {
      return new Changes(map(), List.of());
    }
    return new Changes(
        null, history.stream().filter(delta -> delta.version() > knownVersion).toList());
  }

  /** Starts a write if the disk is behind. Changes that arrive meanwhile share the next one. */
  void save() {
    if (writing
        || chainBroken
        || durable.version() == version()
        || platform.clock().monotonicMillis() < writeAtMillis) {
      return;
    }
    writing = true;
    Disk disk = platform.disk();
    Saved saved = new Saved(platform.self(), map());
    int format = saved.map().formatVersion();
    boolean identityChanges = durable.formatVersion() != format;
    platform
        .background()
        .run(
            Background.Pool.READ,
            () -> {
              FILE.write(disk, format, saved);
              if (identityChanges) {
                Identity.FILE.write(
                    disk, format, new Identity(saved.node(), saved.map().clusterId()));
              }
              return saved.map();
            },
            written -> {
              writing = false;
              durable = written;
            },
            failure -> {
              StoredFile.tolerateFullDisk(failure);
              writing = false;
              writeAtMillis = platform.clock().monotonicMillis() + RETRY_MILLIS;
            });
  }

  private void adopt(ClusterMap next) {
    if (next.formatVersion() > ClusterMap.FORMAT_MAX) {
      throw new CannotServeException(
          StoredFile.tooNew("the cluster", next.formatVersion(), ClusterMap.FORMAT_MAX));
    }
    if (next.removed().contains(platform.self())) {
      throw new CannotServeException.Removed(platform.self());
    }
    for (ClusterMap.Member member : next.members()) {
      // An address heard from the node itself stands until the map has something new to say.
      ClusterMap.Member before = topology.member(member.id());
      if (before == null || !before.address().equals(member.address())) {
        book.learn(member.id(), member.address());
      }
    }
    if (!next.members().equals(map().members()) || !next.seated().equals(map().seated())) {
      queuesMovedVersion = next.version();
    }
    book.joined(next.clusterId());
    topology = topology.updated(next, List.of());
    heard(platform.self(), book.ownAddress());
  }
}
