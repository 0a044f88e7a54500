package io.tidewater.log.store.checkpoint;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.WalReader;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Holds a write of the index until the node's own log has the entries that were applied before it.
 * A leader applies them sooner, and a store that is ahead of its log cannot go on after a loss.
 */
public final class LogFirst implements Executor {
  private record Write(long appliedIndex, Runnable start) {}

  private final Group group;
  private final WalReader wal;
  private final Runnable goingAhead;
  private final ArrayDeque<Write> waiting = new ArrayDeque<>();
  private boolean stopped;

  /** {@code goingAhead} precedes a write that cannot wait, as the log needs the room it frees. */
  public LogFirst(Group group, WalReader wal, Runnable goingAhead) {
    this.group = group;
    this.wal = wal;
    this.goingAhead = goingAhead;
  }

  @Override
  public void execute(Runnable write) {
    waiting.add(new Write(group.applied().index(), write));
    flush();
  }

  /** For a replica that stops, whose log is written no further. */
  public void stop() {
    stopped = true;
    flush();
  }

  public void flush() {
    while (!waiting.isEmpty()) {
      if (waiting.element().appliedIndex > group.storedIndex()) {
        if (!stopped && !wal.isStuck()) {
          return;
        }
        goingAhead.run();
      }
      waiting.remove().start.run();
    }
  }
}
