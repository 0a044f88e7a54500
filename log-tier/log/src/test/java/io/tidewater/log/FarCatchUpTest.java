package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FarCatchUpTest {
  private static final int JOBS = 3_000;
  private static final String PREFIX = "a-job-of-three-kilobytes-";

  @ParameterizedTest(name = "{0} ms away, losing one page in {1}")
  @CsvSource({"0,1000,false", "40,1000,true", "40,50,true"})
  void onlyAFarReplicaIsSentPagesAhead(long distanceMillis, int lostOneIn, boolean ahead) {
    assertThat(getsMostPagesAhead(1, distanceMillis, 200, lostOneIn)).isEqualTo(ahead);
  }

  @Test
  @ExpectedToFail(value = "uneven-link-gets-few-pages-ahead", withExceptions = AssertionError.class)
  void soIsOneWhoseDelaysAreUneven() {
    for (long seed = 1; seed <= 16; seed++) {
      assertThat(getsMostPagesAhead(seed, 0, 40_000, 1_000)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void aLinkThatNeedsSecondsForAPageCarriesEachOnce() {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    cluster.lead(1);
    cluster.enqueueBacklog(PREFIX, JOBS);
    cluster.host(3).powerLoss();
    cluster.host(3).drive().wipe();
    List<Long> sent = new ArrayList<>();
    cluster
        .world
        .network()
        .tap(
            (_, _, message) -> !(message instanceof LogMessage.Page page) || sent.add(page.from()));
    cluster
        .world
        .network()
        .useCodec(
            Codec.ofFamilies(Message.class, List.of(ConsensusMessage.class, LogMessage.class)));
    cluster.world.network().setBulkBytesPerSecond(3, 10_000);
    cluster.host(3).start();
    cluster.world.runFor(40_000);
    assertThat(sent).hasSizeBetween(3, 30).doesNotHaveDuplicates();
  }

  private static boolean getsMostPagesAhead(
      long seed, long distanceMillis, long latencyMicros, int lostOneIn) {
    LogCluster cluster = new LogCluster(seed, 24_000_000);
    cluster.lead(1);
    cluster.enqueueBacklog(PREFIX, JOBS);
    cluster.host(3).powerLoss();
    cluster.host(3).drive().wipe();
    TreeSet<Long> asked = new TreeSet<>();
    int[] pages = {0, 0};
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof LogMessage.PageRequest request) {
            asked.add(request.from());
          } else if (message instanceof LogMessage.Page page) {
            pages[1] += asked.contains(page.from()) ? 0 : 1;
            return ++pages[0] % lostOneIn != 0;
          }
          return !(message instanceof LogMessage.Fetch);
        });
    cluster.world.network().setDistanceMillis(3, distanceMillis);
    cluster.world.network().setLatencyMicros(latencyMicros);
    cluster.host(3).start();
    cluster.world.await("node 3 to fill", () -> cluster.unfinishedOn(3) == JOBS, 60_000);

    boolean mostCameAhead = pages[1] > pages[0] / 2;
    cluster.world.network().setLatencyMicros(200);
    cluster.world.network().setDistanceMillis(3, 0);
    cluster.lead(3);
    for (int i = 0; i < JOBS; i++) {
      assertThat(cluster.lookUp(PREFIX + i).getFirst().job().payload())
          .isEqualTo(LogCluster.payloadOf(PREFIX + i));
    }
    return mostCameAhead;
  }
}
