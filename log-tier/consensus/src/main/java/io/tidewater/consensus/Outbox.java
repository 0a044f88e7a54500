package io.tidewater.consensus;

import io.tidewater.platform.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Merges what all groups send to a node in one flush. */
final class Outbox {
  /** A message is closed once it holds this much, so it may be larger by one append. */
  static final int MESSAGE_BYTES = 1 << 20;

  private static final class Appends {
    final List<Signal> signals = new ArrayList<>();
    long bytes;
  }

  private final Network network;
  private final TreeMap<Integer, List<Signal>> urgent = new TreeMap<>();
  private final TreeMap<Integer, Appends> appends = new TreeMap<>();

  Outbox(Network network) {
    this.network = network;
  }

  void send(int node, Signal signal) {
    urgent.computeIfAbsent(node, _ -> new ArrayList<>()).add(signal);
  }

  void replicate(int node, Signal.Append append, long bytes) {
    Appends pending = appends.computeIfAbsent(node, _ -> new Appends());
    pending.signals.add(append);
    pending.bytes += bytes;
    if (pending.bytes >= MESSAGE_BYTES) {
      appends.remove(node);
      network.send(node, new ConsensusMessage.Replication(pending.signals));
    }
  }

  void flush() {
    urgent.forEach((node, signals) -> network.send(node, new ConsensusMessage.Urgent(signals)));
    urgent.clear();
    appends.forEach(
        (node, pending) -> network.send(node, new ConsensusMessage.Replication(pending.signals)));
    appends.clear();
  }
}
