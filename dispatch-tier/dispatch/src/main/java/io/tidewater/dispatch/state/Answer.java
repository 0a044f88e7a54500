package io.tidewater.dispatch.state;

import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The reply to a worker's report. It leaves once every outcome has its status. */
public final class Answer {
  private final BiConsumer<List<Outcome.Status>, Map<Long, Long>> reply;
  private final Outcome.Status[] results;
  private Map<Long, Long> revisions = Map.of();
  private List<Runnable> afterReply = List.of();
  private int missing;

  /** The reply gets the statuses, and by lease ID the revisions that extensions did not expect. */
  public Answer(int outcomes, BiConsumer<List<Outcome.Status>, Map<Long, Long>> reply) {
    this.reply = reply;
    this.results = new Outcome.Status[outcomes];
    this.missing = outcomes;
  }

  /** Refuses an extension that was for another revision of its lease. */
  public void setOutOfOrder(int index, Lease lease) {
    revisions = revisions.isEmpty() ? new LinkedHashMap<>() : revisions;
    revisions.put(lease.token().leaseId(), lease.revision().number());
    set(index, Outcome.Status.UNKNOWN);
  }

  public void set(int index, Outcome.Status status) {
    results[index] = status;
    if (--missing == 0) {
      reply.accept(Arrays.asList(results), revisions);
      afterReply.forEach(Runnable::run);
    }
  }

  /** For an answer that has yet to leave. */
  public void afterReply(Runnable action) {
    afterReply = afterReply.isEmpty() ? new ArrayList<>() : afterReply;
    afterReply.add(action);
  }
}
