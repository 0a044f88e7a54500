package io.tidewater.model.script;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import java.util.concurrent.CompletableFuture;

/** One way into a cluster, in which a script's queues start empty, and with no policies. */
public interface Door {
  /** Starts the call. The future may complete on any thread, and fails only if the run should. */
  CompletableFuture<Answer> send(Call call);

  CompletableFuture<?> sleep(long millis);

  /** Since 1970. It never goes back. */
  long nowNanos();

  /** How far that may be from any node's time. */
  long skewMillis();

  /** For how long after an unknown answer the call may still take effect. */
  long lateMillis();

  /** What the names of queues must end with. */
  default String queueSuffix() {
    return "";
  }

  /** What the IDs of this queue must start with. */
  default String idPrefixOf(String queue) {
    return "";
  }
}
