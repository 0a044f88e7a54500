package io.tidewater.log.lead.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Note.Reach;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardRequest.Attempt;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names, reads and logs a shard's {@link Reach}es. */
record Reaches(Proposals proposals) {
  /** Of a bound that the cluster has given. */
  static long nameOf(String queue, long boundMillis) {
    return hashOf(queue, boundMillis);
  }

  /** All copies of a request have one name. Those of an SQS purge differ in their bounds. */
  static long nameOf(Sweep sweep) {
    Selection jobs = sweep.selection();
    Attempt attempt = sweep.attempt();
    return hashOf(
        sweep.operation().name(),
        jobs.queue(),
        jobs.type(),
        Objects.requireNonNullElse(jobs.tenant(), ""),
        jobs.fromMillis(),
        jobs.salvagedFromMillis(),
        Objects.toString(jobs.batch(), "") + jobs.keys().isEmpty(),
        attempt != null && attempt.isOneSweep() != null ? attempt.call() : jobs.toMillis());
  }

  private static long hashOf(@Nullable Object... parts) {
    byte[] text = Arrays.toString(parts).getBytes(UTF_8);
    return JobKey.hashOf(text, 0, text.length);
  }

  /**
   * A split's child may copy one that its parent logged after the handover, which is not for it.
   */
  @Nullable Reach of(long name) {
    Reach reach = proposals.notes().reach(name);
    return reach != null && reach.lastHash() >= range().lastHash() ? reach : null;
  }

  /** It goes as far as its bound, if the cluster gave that, or else as the jobs so far. */
  void begin(long name, String queue, long boundMillis) {
    if (of(name) == null) {
      Reach bound = of(nameOf(queue, boundMillis));
      long below = bound != null ? bound.belowSequence() : proposals.nextSequence();
      proposals.note(new Reach(name, range().lastHash(), 0, below));
    }
  }

  /** Follows a step. A removal has then taken all that it ever may among those numbers. */
  void advance(Sweep sweep, long fromSequence, long belowSequence) {
    Operation operation = sweep.operation();
    if (sweep.dryRun() || (operation != Operation.PURGE && operation != Operation.DELETE_DEAD)) {
      return;
    }
    Reach reach = of(nameOf(sweep));
    if (reach != null
        && fromSequence <= reach.fromSequence()
        && belowSequence > reach.fromSequence()) {
      proposals.note(
          new Reach(reach.name(), sweep.lastHash(), belowSequence, reach.belowSequence()));
    }
  }

  private Changes.Range range() {
    return Objects.requireNonNull(proposals.range());
  }
}
