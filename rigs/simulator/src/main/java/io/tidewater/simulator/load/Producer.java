package io.tidewater.simulator.load;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.History;
import io.tidewater.simulator.history.Submission;
import io.tidewater.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Enqueues in bursts, whatever the answers. Its record of calls outlasts its process. */
final class Producer {
  /** A real client's batches are small beside a quota, so these must be too. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final World world;
  private final History history;
  private final Mix mix;
  private final boolean callsMayFail;
  private final Set<Submission> unanswered = new LinkedHashSet<>();
  private int unansweredBytes;

  Producer(World world, History history, Mix mix, boolean callsMayFail) {
    this.world = world;
    this.history = history;
    this.mix = mix;
    this.callsMayFail = callsMayFail;
  }

  void begin(Client client, double jobsPerSecond, BooleanSupplier active) {
    List.copyOf(unanswered).forEach(submission -> answered(submission, Status.UNKNOWN));
    burst(client, jobsPerSecond, active);
  }

  void enqueue(Client client, Submission submission) {
    unanswered.add(submission);
    unansweredBytes += submission.job().payload().length;
    client
        .core()
        .enqueue(
            submission.job(),
            new ClientCore.EnqueueListener() {
              @Override
              public void saved(String id, EnqueueResult result) {
                answered(submission, result.status());
              }

              @Override
              public void failed(String id, Failure failure) {
                boolean atQuota = failure.code().equals(Failure.QUOTA_EXHAUSTED);
                Check.EVERY_CALL_ANSWERED.require(
                    atQuota || (callsMayFail && failure.code().equals(Failure.UNAVAILABLE)),
                    () -> submission + " failed: " + failure.reason());
                answered(submission, failure.mayBeDone() ? Status.UNKNOWN : Status.QUOTA_EXHAUSTED);
              }
            });
  }

  private void burst(Client client, double jobsPerSecond, BooleanSupplier active) {
    if (!active.getAsBoolean()) {
      return;
    }
    int size = world.chance(0.03) ? world.random().nextInt(5, 30) : world.random().nextInt(1, 3);
    for (int i = 0; i < size && unansweredBytes < BUFFER_BYTES; i++) {
      enqueue(client, mix.next());
    }
    long gapMillis = (long) (world.random().nextExponential() * 2_000 / jobsPerSecond);
    client.after(gapMillis, () -> burst(client, jobsPerSecond, active));
  }

  private void answered(Submission submission, Status status) {
    unanswered.remove(submission);
    unansweredBytes -= submission.job().payload().length;
    history.answered(submission, status);
  }
}
