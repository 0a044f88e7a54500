package io.tidewater.consensus.raft;

import io.tidewater.consensus.SpaceAdmission;
import io.tidewater.consensus.state.Entry;
import java.util.List;

/**
 * Keeps out of a follower's log the entries that its machine has no room for. The log could never
 * be freed of them, and would then take no outcome or vote for any group. The follower falls behind
 * instead, unless its group cannot commit without it.
 */
final class AdmissionGate {
  static final long NEEDED_AFTER_MILLIS = 300;

  private SpaceAdmission admission = SpaceAdmission.NONE;

  private final RaftNode host;
  private long declinedIndex;
  private long declinedAtMillis;

  AdmissionGate(RaftNode host) {
    this.host = host;
  }

  void limitBy(SpaceAdmission limit) {
    admission = limit;
  }

  boolean hasRoom() {
    return admission.hasRoom();
  }

  double reserveUsed() {
    return admission.reserveUsed();
  }

  /** How many of the entries, which the log lacks, it may take. */
  int admit(List<Entry> entries, long firstIndex, long leaderCommit) {
    for (int i = 0; i < entries.size() && !admission.hasRoom(); i++) {
      if (entries.get(i).kind() == Entry.Kind.PROPOSAL
          && admission.needsSpace(entries.get(i).data())) {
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
    return declinedIndex > matched && !admission.hasRoom() && !isNeeded(leaderCommit);
  }

  void forget() {
    declinedIndex = 0;
  }

  /** What is uncommitted is little, as no leader admits more once its majority is full. */
  private boolean isNeeded(long leaderCommit) {
    return declinedIndex > leaderCommit && host.now() - declinedAtMillis >= NEEDED_AFTER_MILLIS;
  }
}
