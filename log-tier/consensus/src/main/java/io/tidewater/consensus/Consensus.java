package io.tidewater.consensus;

import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.consensus.raft.RaftNode;
import io.tidewater.consensus.raft.Replica;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.wal.Ring;
import io.tidewater.consensus.wal.Wal;
import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.platform.Component;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A node's replicas of Raft groups, on one write-ahead log. Every group on disk must soon be opened
 * or removed, since the log cannot reuse the space of entries that no machine has checkpointed.
 */
public final class Consensus implements Component {
  public static final long UNLIMITED = Ring.UNLIMITED;

  private static final long AGING_MILLIS = 100;
  private static final long REST_AFTER_MILLIS = 3_000;

  private final RaftNode host;
  private final Network network;
  private final Int2ObjectHashMap<Replica> byGroup = new Int2ObjectHashMap<>();

  /** Replaced and never changed, since a machine may open or remove a group as it is called. */
  private List<Replica> replicas = List.of();

  private long agedBefore;
  private long agingAtMillis;
  private long entries;
  private long activeAtMillis;

  /** Recovers the write-ahead log, which will never take more than the given size. Blocking. */
  public Consensus(Platform platform, long walBytesMax) throws IOException {
    host = new RaftNode(platform, walBytesMax);
    network = platform.network();
  }

  /** Opens the group's replica on disk, or else an empty one that waits to hear from its peers. */
  public Group open(int group, Function<Group, StateMachine> machine) {
    return start(group, machine);
  }

  /**
   * Starts a new group whose only voter is this node. Its log begins after the machine's recovered
   * checkpoint. If this node already knows the group's voters, it merely opens it.
   */
  public Group found(int group, Function<Group, StateMachine> machine) {
    Replica replica = start(group, machine);
    replica.foundIfNew();
    return replica;
  }

  /** Forgets the group. A machine that leads is told to stop, and is not called again. */
  public void remove(int group) {
    retire(group, () -> {}).run();
  }

  /**
   * Like {@link #remove}, for a machine that is still at work in the background. It can read and
   * link its entries until it runs the returned action.
   *
   * @param recorded runs once no restart can bring the group back
   */
  public Runnable retire(int group, Runnable recorded) {
    Replica replica = byGroup.remove(group);
    if (replica != null) {
      replicas = replicas.stream().filter(other -> other.group() != group).toList();
      replica.close();
    }
    return host.wal().remove(group, recorded);
  }

  /** Those recovered at start-up and those opened since, less those removed. */
  public Set<Integer> groupsOnDisk() {
    return new TreeSet<>(host.wal().groups());
  }

  /** See {@link Wal#neededCheckpoint}. */
  public long neededCheckpoint(int group) {
    return host.wal().neededCheckpoint(group);
  }

  /** That of the group's last entry on this node, or 0. */
  public long lastTerm(int group) {
    return host.wal().groups().contains(group) ? host.wal().storeOf(group).log().end().term() : 0;
  }

  /** That of the group's last entry on this node, or 0. */
  public long lastIndex(int group) {
    return host.wal().groups().contains(group) ? host.wal().storeOf(group).log().last() : 0;
  }

  /** The voters that a group had when it was last open here, or 0 if they are not known. */
  public int lastVoterCount(int group, Checkpoint recovered) {
    Membership logged =
        host.wal().groups().contains(group)
            ? host.wal().storeOf(group).log().membership()
            : Membership.UNKNOWN;
    Membership last = logged.named().isEmpty() ? Membership.decode(recovered.membership()) : logged;
    return Math.max(last.from().size(), last.to().size());
  }

  /** Tells an open replica of a term that this node had reached before it lost its log. */
  public void recallTerm(int group, long term) {
    Replica replica = byGroup.get(group);
    if (replica != null) {
      replica.observeTerm(term);
    }
  }

  public WalReader walReader() {
    return host.wal().ring();
  }

  public WalSegments walSegments() {
    return host.wal().ring();
  }

  /** What the write-ahead log occupies on disk, less the files that it has given away. */
  public long walBytes() {
    return host.wal().ring().diskBytes();
  }

  /** How long the log's writes take, if one is under way. */
  public OptionalLong writeLagMillis() {
    return host.wal().isBusy() ? OptionalLong.of(host.wal().lagMillis()) : OptionalLong.empty();
  }

  /** A sample of how long a message waits for this node's threads. */
  public void lagged(long nanos) {
    host.wal().loopLagged(nanos / 1_000_000);
  }

  /** Of all groups' entries that their machines have yet to see. */
  public long unappliedBytes() {
    return host.wal().unappliedBytes();
  }

  /** The log never shrinks below this. */
  public int walBytesMin() {
    return host.wal().ring().bytesMin();
  }

  public int walSegmentBytes() {
    return host.wal().ring().segmentBytes();
  }

  /**
   * For a full file system. Under any limit but {@link #UNLIMITED} the log stops growing and asks
   * for one segment back at a time. Above the limit it deletes idle files instead of reusing them.
   */
  public void limitWal(long bytes) {
    host.wal().ring().limitTo(bytes);
  }

  /** The largest proposal: 3 MiB with a write-ahead log of 32 MiB or more. */
  public int entryBytesMax() {
    return host.wal().entryBytesMax();
  }

  /**
   * Messages for a group that is not open get no answer.
   *
   * @throws ReplacedException if another process has taken over as this node
   */
  public void receive(int from, ConsensusMessage batch) {
    List<Run> runs = batch.runs();
    if (runs != null && !runs.isEmpty() && from != host.self()) {
      runs.forEach(this::learn);
      if (!runs.getFirst().equals(host.runs().of(from))) {
        if (!batch.messages().isEmpty()) {
          network.send(from, wordOfLatestRun(from));
        }
        return;
      }
    }
    for (RaftMessage message : batch.messages()) {
      Replica replica = byGroup.get(message.group());
      if (replica != null && from != host.self()) {
        replica.receive(from, message);
      }
    }
  }

  /** Until then, a node that restarts knows of earlier runs only what its peers tell it. */
  public void allowStoringRuns() {
    host.runs().allowStoring();
  }

  /** Tells a process which run of its node this one heeds. A run that was replaced stops on it. */
  public ConsensusMessage wordOfLatestRun(int node) {
    return new ConsensusMessage.Urgent(
        List.of(),
        Stream.of(host.self(), node).map(host.runs()::of).filter(Objects::nonNull).toList());
  }

  public Run ownRun() {
    return host.runs().own();
  }

  /** Whether a peer has admitted this process in place of that one. */
  public boolean hasReplaced(Run other) {
    return host.runs().hasReplaced(other);
  }

  /** Whether another process has taken over from the one that sent this. */
  public boolean isFromReplacedRun(int from, ConsensusMessage batch) {
    List<Run> runs = batch.runs();
    Run latest = host.runs().of(from);
    return runs != null && !runs.isEmpty() && latest != null && latest.follows(runs.getFirst());
  }

  private void learn(Run run) {
    switch (host.runs().learn(run)) {
      case NONE -> {}
      case PEER_REPLACED -> replicas.forEach(replica -> replica.peerReplaced(run.node()));
      case RENUMBERED -> {
        host.discardUnsent();
        replicas.forEach(Replica::recoverAnew);
      }
    }
  }

  /** Passes on every leadership, and for the next ten seconds takes one only if nobody else can. */
  public void handOver() {
    host.startLeaving();
  }

  /** 0 if the group has no replica here, or that knows of no leader. */
  public int leaderOf(int group) {
    Replica replica = byGroup.get(group);
    return replica == null ? 0 : replica.leader();
  }

  /** Whether this node leads a group that has another voter to hand over to. */
  public boolean leadsAny() {
    return replicas.stream().anyMatch(Replica::couldHandOver);
  }

  /**
   * The last step of a graceful stop, which cannot be undone. Each replica that follows a leader
   * falls silent, and tells it so. That leader alone can then readmit the node's next incarnation.
   */
  public void sayFarewell() {
    host.startSayingFarewell();
  }

  /** Whether a replica that could use a leader's word has yet to get it. */
  public boolean hasPendingFarewell() {
    return replicas.stream().anyMatch(Replica::hasPendingFarewell);
  }

  /**
   * Lets this node's replica vote though its peers have not all vouched for it. If its disk did
   * lose something, committed entries may be lost with it. If no voter has a log left, the replica
   * with the longest founds the group anew. The acceptance stands, and passes to the peers that
   * ask, until the group has a leader.
   */
  public void acceptRisk(int group) {
    acceptRisk(group, 0);
  }

  /** For a group that is known to have reached an epoch, even if no replica remembers it. */
  public void acceptRisk(int group, long epochUsed) {
    Replica replica = byGroup.get(group);
    if (replica != null) {
      replica.acceptRisk(epochUsed);
    }
  }

  /** For the next life of this process, if this one sends nothing more. */
  public List<Standing> standings() {
    return replicas.stream().flatMap(replica -> replica.standing().stream()).toList();
  }

  /** Lets the open replicas take part without asking their peers, as their predecessors did. */
  public void resume(List<Standing> standings) {
    for (Standing standing : standings) {
      Replica replica = byGroup.get(standing.group());
      if (replica != null) {
        replica.resume(standing);
      }
    }
  }

  @Override
  public void tick() {
    host.tick();
    long beat = host.beat();
    long entriesBefore = entries;
    entries = 0;
    boolean allLed = true;
    for (Replica replica : replicas) {
      replica.tick(beat);
      entries += replica.lastIndex();
      allLed &= replica.leader() != 0;
    }
    if (entries != entriesBefore || !allLed) {
      activeAtMillis = host.now();
    }
  }

  /** Every group has had a leader, and no new entry, for some seconds. */
  @Override
  public boolean isAtRest() {
    return host.now() - activeAtMillis >= REST_AFTER_MILLIS;
  }

  @Override
  public void flush() {
    // The disk and the network get their work first, since applying may take a while.
    send();
    boolean called = reclaim();
    for (Replica replica : replicas) {
      called |= replica.callMachine();
    }
    if (called) {
      send();
    }
  }

  private void send() {
    for (Replica replica : replicas) {
      replica.send();
    }
    host.flush();
  }

  private boolean reclaim() {
    long position = host.wal().ring().agedBefore();
    if (position == 0 || (position == agedBefore && host.now() < agingAtMillis)) {
      return false;
    }
    agedBefore = position;
    agingAtMillis = host.now() + AGING_MILLIS;
    host.wal().vacate(position);
    for (Replica replica : replicas) {
      replica.vacate(position);
    }
    return true;
  }

  private Replica start(int group, Function<Group, StateMachine> machine) {
    if (byGroup.containsKey(group)) {
      throw new IllegalStateException("group " + group + " is open already");
    }
    Replica replica = new Replica(host, host.wal().storeOf(group));
    replica.start(machine.apply(replica));
    byGroup.put(group, replica);
    replicas = Stream.concat(replicas.stream(), Stream.of(replica)).toList();
    return replica;
  }
}
