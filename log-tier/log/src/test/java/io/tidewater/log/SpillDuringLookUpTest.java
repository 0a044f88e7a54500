package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.Namesakes;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpillDuringLookUpTest {
  private final LogCluster cluster = new LogCluster(1, 4_000_000, List.of(1));
  private final List<Long> missed = new ArrayList<>();

  private void search(LogNode node, int count) {
    List<ScopedId> ids = IntStream.range(0, count).mapToObj(i -> idOf(i / 50, i % 50)).toList();
    StoreReads reads = new StoreReads(Objects.requireNonNull(node.leader).store());
    reads.findIds(
        ids,
        Namesakes.Wanted.latest(_ -> false),
        found -> missed.add(ids.stream().filter(id -> found.of(id).isEmpty()).count()));
  }

  private static ScopedId idOf(int batch, int job) {
    return ScopedId.of("q", batch + "-" + job);
  }

  @Test
  void aJobThatIsSpilledBetweenTwoReadsIsFound() {
    // A job behind many dead letters with its ID makes each search read twice.
    ShardUser user = new ShardUser(cluster);
    for (int i = 0; i < 30; i++) {
      user.enqueue("0-0", "it dies");
      user.run("0-0", Outcome.Action.FAIL_PERMANENTLY);
    }
    user.enqueue("0-0", "it waits");
    cluster.host(1).drive().setReadDelayMillis(50);
    for (int batch = 0; batch < 40; batch++) {
      int saved = 50 * batch;
      cluster.host(1).execute(node -> search(node, saved));
      cluster.enqueueBacklog(batch + "-", 50);
      cluster.world.runFor(500);
    }

    assertThat(missed).containsOnly(0L);
  }
}
