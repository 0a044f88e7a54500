package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.server.runtime.SystemClock;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No job can be saved between the count of the due ones and a step back of cluster time. */
@Timeout(60)
class ClockStepTest {
  private static final long HOUR = 3_600_000;

  private record SteppedClock(Clock running, AtomicLong stepMillis) implements Clock {
    @Override
    public long wallMillis() {
      return running.wallMillis() + stepMillis.get();
    }

    @Override
    public long monotonicNanos() {
      return running.monotonicNanos();
    }
  }

  @Test
  void aStepForwardMustBeAskedForAndOneBackClosesAClusterWithNoBacklog(@TempDir Path folder)
      throws Exception {
    var step = new AtomicLong();
    ServerConfig config = ServerConfig.alone(folder, 128 << 20);
    try (Server _ = Server.start(config, () -> new SteppedClock(new SystemClock(), step));
        Founder founder = new Founder(null, "");
        Tidewater client = Tidewater.builder(config.advertise()).build()) {
      founder.found(config.advertise(), 1, 1, Instant.now().plusSeconds(30));
      stepBy(HOUR, step, client);
      assertThatThrownBy(client.admin()::acceptClocks)
          .isInstanceOfSatisfying(
              TidewaterException.class, e -> assertThat(e.code()).isEqualTo("waits_end_early"));
      assertThat(client.admin().stats(false).clockGapMillis()).isPositive();
      client.admin().acceptClocksEndingWaitsEarly();
      assertThat(client.admin().stats(false).clockGapMillis()).isZero();
      stepBy(-HOUR, step, client);

      var accepted = CompletableFuture.runAsync(client.admin()::acceptClocks);
      while (!accepted.isDone()
          && !client.admin().policies().containsKey(ClosedForRestore.POLICY)) {
        Thread.sleep(10);
      }
      Receipt meanwhile = client.submit(JobRequest.of("t", "").toNewJob()).join();
      accepted.join();

      assertThat(meanwhile.code()).isEqualTo(ClosedForRestore.CODE);
      assertThat(client.admin().stats(false).clockGapMillis()).isZero();
      client.enqueue(JobRequest.of("t", ""));
      stepBy(-HOUR, step, client);
      assertThatThrownBy(client.admin()::acceptClocks)
          .isInstanceOfSatisfying(
              TidewaterException.class, e -> assertThat(e.code()).isEqualTo("jobs_unfinished"));
      assertThat(client.admin().stats(false).clockGapMillis()).isNegative();
      client.enqueue(JobRequest.of("t", ""));
    }
  }

  private static void stepBy(long millis, AtomicLong step, Tidewater client)
      throws InterruptedException {
    step.addAndGet(millis);
    while (client.admin().stats(false).clockGapMillis() == 0) {
      Thread.sleep(50);
    }
  }
}
