package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of a shard fetches the statuses that have changed, and not those of all that wait. */
class ChangedStatusesTest {
  private static final int JOBS = 2_000;
  private static final List<String> SCATTERED =
      IntStream.range(0, JOBS).filter(i -> i % 40 == 7).mapToObj(i -> "a" + i).toList();

  private final LogCluster cluster = new LogCluster(1, 8_000_000);
  private int resent;
  private boolean holdsLastPage;

  @BeforeEach
  void delayABacklog() {
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue(new NewJob("a" + i, "q", "type", 600_000, 0, Map.of(), new byte[1]));
    }
    cluster.enqueueBacklog("later", 1_000);
    cluster.world.runFor(5_000);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof LogMessage.Page page) {
            if (holdsLastPage && page.ending() != null) {
              return false;
            }
            resent += page.records().isEmpty() ? page.statuses().size() : 0;
          }
          return true;
        });
  }

  @Test
  void aReturningReplicaFetchesTheFewThatFailed() {
    cluster.host(3).crash();
    cluster.failAtOnce(SCATTERED, "busy");
    cluster.enqueueBacklog("past the log", 1_000);
    cluster.host(3).start();
    cluster.lead(3);

    assertOnlyTheFailuresWereResent();
  }

  @Test
  void aSplitsLaterPassesFetchTheFewThatFailed() {
    holdsLastPage = true;
    cluster.startSplit();
    cluster.world.runFor(10_000);
    cluster.failAtOnce(SCATTERED, "busy");
    holdsLastPage = false;
    cluster.world.await(
        "the split", () -> !cluster.host(1).program().log.finishedSplits().isEmpty(), 20_000);

    assertOnlyTheFailuresWereResent();
  }

  private void assertOnlyTheFailuresWereResent() {
    assertThat(SCATTERED).allMatch(id -> cluster.lookUp(id).getFirst().lastError().equals("busy"));
    assertThat(resent).isBetween(1, 3 * SCATTERED.size());
  }
}
