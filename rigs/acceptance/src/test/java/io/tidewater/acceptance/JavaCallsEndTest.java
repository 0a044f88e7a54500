package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Admin;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import io.tidewater.protocol.JobKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every call of the Java client ends, and a mistake in one harms no other. */
@NullUnmarked
@Timeout(30)
@ExtendWith(SharedCluster.class)
class JavaCallsEndTest {
  @AutoClose private final Tidewater client;
  private final Api api;

  JavaCallsEndTest(LocalCluster cluster) {
    client = Tidewater.builder(cluster.addresses()).timeout(Duration.ofSeconds(20)).connect();
    api = new Api(cluster);
  }

  static List<Consumer<Admin>> mistakes() {
    List<JobKey> keys =
        LongStream.range(0, 400_000).mapToObj(n -> new JobKey(Long.MAX_VALUE - n, n)).toList();
    return List.of(
        admin -> admin.policy("q", null),
        admin -> admin.listDead(null, 1, null),
        admin -> admin.purge(Selections.queue(null)).run(),
        admin -> admin.redrive(Selections.keys(keys)).run(),
        admin -> admin.redrive(Selections.queue("q")).boundedAt(Instant.MAX).run());
  }

  @ParameterizedTest
  @MethodSource("mistakes")
  void aBadArgumentIsRefusedAndTheClientGoesOn(Consumer<Admin> mistake) {
    assertThatThrownBy(() -> mistake.accept(client.admin()))
        .isInstanceOfAny(
            TidewaterException.NotDone.class,
            NullPointerException.class,
            ArithmeticException.class);
    assertThat(client.admin().lookUp("q", "none")).isEmpty();
  }

  @Test
  void closingEndsABulkOperationThatRestsBetweenSteps() throws Exception {
    String queue = UUID.randomUUID().toString();
    api.enqueue(queue, "t", 5);
    CountDownLatch stepped = new CountDownLatch(1);
    var purge = client.admin().purge(Selections.queue(queue)).rate(0.001);
    var count = purge.onProgress(_ -> stepped.countDown()).start();
    stepped.await();
    client.close();
    assertThat(count)
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .withMessageContaining("closed, after 1 jobs");
  }
}
