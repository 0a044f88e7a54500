package io.tidewater.log.salvage;

import io.tidewater.consensus.Group;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Tells nodes with set-aside files whether a shard went on without them. It answers after a commit,
 * as a majority then has every job. But a commit may need the asker's replica, and that the room of
 * those very files. So a leader that stays elected and cannot commit answers too: its election
 * shows that it has every job itself.
 */
public final class LossAnswers {
  /** A leader that has lost its majority steps down well within this. */
  private static final long STALLED_MILLIS = 3_000;

  private final Platform platform;
  private final Group group;

  /** The term of the oldest query that no commit has followed, or 0. */
  private long waitingTerm;

  private long waitingSinceMillis;

  public LossAnswers(Platform platform, Group group) {
    this.platform = platform;
    this.group = group;
  }

  /** {@code serving} is null until an elected replica has committed in its term. */
  public void receive(int asker, LogMessage.LossQuery query, @Nullable ShardLeader serving) {
    if (group.leader() != platform.self()) {
      return;
    }
    long now = platform.clock().monotonicMillis();
    if (waitingTerm != group.term()) {
      waitingTerm = group.term();
      waitingSinceMillis = now;
    }
    boolean accepted = group.acceptedLossSince(query.term());
    var answer = new LogMessage.LossAnswer(query.shard(), query.id(), accepted);
    if (serving != null) {
      serving.afterCommit(() -> {
        waitingTerm = 0;
        platform.network().send(asker, answer);
      });
    }
    if (!accepted && group.term() >= query.term() && now - waitingSinceMillis >= STALLED_MILLIS) {
      platform.network().send(asker, answer);
    }
  }
}
