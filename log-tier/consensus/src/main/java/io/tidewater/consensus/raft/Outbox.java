package io.tidewater.consensus.raft;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Run;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Merges what all groups send to a node in one flush, and says which run it is from. */
final class Outbox {
  /** A message is closed once it holds this much, so it may be larger by one append. */
  static final int MESSAGE_BYTES = 1 << 20;

  private static final class Appends {
    final List<RaftMessage> messages = new ArrayList<>();
    long bytes;
  }

  private record Help(int node, int group, Class<?> kind) {}

  private final Network network;
  private final Clock clock;
  private final Runs runs;
  private final TreeMap<Integer, List<RaftMessage>> urgent = new TreeMap<>();
  private final TreeMap<Integer, Appends> appends = new TreeMap<>();
  private final Set<Integer> mentioned = new TreeSet<>();

  /** What lets a run settle waits until that run is stored here. */
  private final Map<Help, RaftMessage> held = new LinkedHashMap<>();

  Outbox(Network network, Clock clock, Runs runs) {
    this.network = network;
    this.clock = clock;
    this.runs = runs;
  }

  /** The next messages also tell of these nodes' latest runs. */
  void mention(Collection<Integer> nodes) {
    mentioned.addAll(nodes);
  }

  void send(int node, RaftMessage message) {
    if (message instanceof RaftMessage.RecoveryResponse || message instanceof RaftMessage.Readmit) {
      held.put(new Help(node, message.group(), message.getClass()), message);
      releaseIfStored();
    } else {
      post(node, message);
    }
  }

  void replicate(int node, RaftMessage.Append append, long bytes) {
    Appends pending = appends.computeIfAbsent(node, _ -> new Appends());
    pending.messages.add(append);
    pending.bytes += bytes;
    if (pending.bytes >= MESSAGE_BYTES) {
      appends.remove(node);
      network.send(node, new ConsensusMessage.Replication(pending.messages, runsToTell()));
    }
  }

  void flush() {
    releaseIfStored();
    urgent.forEach((node, messages) -> {
      var batch = new ConsensusMessage.Urgent(messages, runsToTell());
      network.send(node, batch.acknowledges() ? batch.sentAt(clock.passedMillis()) : batch);
    });
    urgent.clear();
    appends.forEach((node, pending) ->
        network.send(node, new ConsensusMessage.Replication(pending.messages, runsToTell())));
    appends.clear();
    if (held.isEmpty()) {
      mentioned.clear();
    }
  }

  void discard() {
    urgent.clear();
    appends.clear();
    held.clear();
  }

  private void releaseIfStored() {
    if (!held.isEmpty() && runs.areStored()) {
      held.forEach((help, message) -> post(help.node(), message));
      held.clear();
    }
  }

  private void post(int node, RaftMessage message) {
    urgent.computeIfAbsent(node, _ -> new ArrayList<>()).add(message);
  }

  private List<Run> runsToTell() {
    List<Run> told = new ArrayList<>(1 + mentioned.size());
    told.add(runs.own());
    for (int node : mentioned) {
      Run run = runs.of(node);
      if (run != null && node != runs.own().node()) {
        told.add(run);
      }
    }
    return told;
  }
}
