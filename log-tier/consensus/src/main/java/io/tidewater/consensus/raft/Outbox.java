package io.tidewater.consensus.raft;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.platform.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Merges what all groups send to a node in one flush. */
final class Outbox {
  /** A message is closed once it holds this much, so it may be larger by one append. */
  static final int MESSAGE_BYTES = 1 << 20;

  private static final class Appends {
    final List<RaftMessage> messages = new ArrayList<>();
    long bytes;
  }

  private final Network network;
  private final TreeMap<Integer, List<RaftMessage>> urgent = new TreeMap<>();
  private final TreeMap<Integer, Appends> appends = new TreeMap<>();

  Outbox(Network network) {
    this.network = network;
  }

  void send(int node, RaftMessage message) {
    urgent.computeIfAbsent(node, _ -> new ArrayList<>()).add(message);
  }

  void replicate(int node, RaftMessage.Append append, long bytes) {
    Appends pending = appends.computeIfAbsent(node, _ -> new Appends());
    pending.messages.add(append);
    pending.bytes += bytes;
    if (pending.bytes >= MESSAGE_BYTES) {
      appends.remove(node);
      network.send(node, new ConsensusMessage.Replication(pending.messages));
    }
  }

  void flush() {
    urgent.forEach((node, messages) -> network.send(node, new ConsensusMessage.Urgent(messages)));
    urgent.clear();
    appends.forEach(
        (node, pending) -> network.send(node, new ConsensusMessage.Replication(pending.messages)));
    appends.clear();
  }
}
