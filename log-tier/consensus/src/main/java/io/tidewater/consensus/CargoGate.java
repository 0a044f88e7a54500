package io.tidewater.consensus;

import java.util.List;

/**
 * Keeps out of a follower's log the {@link Cargo} that its machine has no room for. The log could
 * never be freed of it, and would then take no outcome or vote for any group. The follower falls
 * behind instead, unless its group cannot commit without it.
 */
final class CargoGate {
  private static final long NEEDED_AFTER_MILLIS = 300;

  Cargo cargo = Cargo.NONE;

  private final Host host;
  private long declinedIndex;
  private long declinedAtMillis;

  CargoGate(Host host) {
    this.host = host;
  }

  /** How many of the entries, which the log lacks, it may take. */
  int admit(List<Entry> entries, long firstIndex, long leaderCommit) {
    for (int i = 0; i < entries.size() && !cargo.hasRoom(); i++) {
      if (entries.get(i).kind() == Entry.Kind.PROPOSAL && cargo.isIn(entries.get(i).data())) {
        if (declinedIndex != firstIndex + i) {
          declinedIndex = firstIndex + i;
          declinedAtMillis = host.now();
        }
        return isNeeded(leaderCommit) ? entries.size() : i;
      }
    }
    return entries.size();
  }

  /** Whether it would still decline the entry that follows this one. */
  boolean isClosedAfter(long matched, long leaderCommit) {
    return declinedIndex > matched && !cargo.hasRoom() && !isNeeded(leaderCommit);
  }

  void forget() {
    declinedIndex = 0;
  }

  /** What is uncommitted is little, as no leader admits more once its majority is full. */
  private boolean isNeeded(long leaderCommit) {
    return declinedIndex > leaderCommit && host.now() - declinedAtMillis >= NEEDED_AFTER_MILLIS;
  }
}
