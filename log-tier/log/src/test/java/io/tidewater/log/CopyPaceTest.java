package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyPaceTest {
  private static final int JOBS = 2_000;
  private static final long GAP_MILLIS = 10;

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 3})
  void eitherEndCanSlowACopyWhichStillOutrunsTheJobs(int restrained) {
    assertThat(copyMillis(restrained, 1))
        .isGreaterThan(2 * copyMillis(restrained, 0))
        .isLessThan(JOBS * GAP_MILLIS / 8);
  }

  /** From node 1 to node 3. */
  private static long copyMillis(int restrained, double restraint) {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("a-job-of-three-kilobytes-" + i);
      cluster.world.runFor(GAP_MILLIS);
    }
    List<Long> sentAtMillis = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(message instanceof LogMessage.Page) || sentAtMillis.add(cluster.world.nowMillis()));
    cluster.host(3).powerLoss();
    cluster.host(3).drive().wipe();
    cluster.memoryBytes = 20_000_000;
    cluster.host(3).start();
    cluster.host(restrained).execute(node -> node.log.copyPace().restrain(restraint));
    cluster.world.await("node 3 to fill", () -> cluster.unfinishedOn(3) == JOBS, 60_000);
    return sentAtMillis.getLast() - sentAtMillis.getFirst();
  }
}
