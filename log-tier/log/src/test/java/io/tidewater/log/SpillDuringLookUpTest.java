package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.Namesakes;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.ScopedId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpillDuringLookUpTest {
  /** One of the other IDs has two cold records, so the search takes a second read. */
  @Test
  void aJobThatIsSpilledBetweenTwoReadsIsFound() {
    LogCluster cluster = new LogCluster(1, 4_000_000, List.of(1));
    cluster.enqueueBacklog("a", 1_000);
    cluster.cancel("a100");
    cluster.enqueue("a100");
    cluster.enqueueBacklog("c", 1_000);
    cluster.world.runFor(10_000);
    cluster.enqueue("a1000");
    List<ScopedId> ids =
        IntStream.rangeClosed(0, 1_000).mapToObj(i -> ScopedId.of("q", "a" + i)).toList();
    List<ScopedId> found = new ArrayList<>();

    cluster.host(1).drive().setReadDelayMillis(3_000);
    cluster
        .host(1)
        .execute(node ->
            new StoreReads(Objects.requireNonNull(node.leader).store())
                .findIds(
                    ids,
                    Namesakes.Wanted.latest(_ -> false),
                    matches ->
                        ids.stream().filter(id -> !matches.of(id).isEmpty()).forEach(found::add)));
    cluster.world.runFor(10);
    cluster.host(1).drive().setReadDelayMillis(50);
    cluster.enqueueBacklog("b", 1_000);
    cluster.world.runFor(5_000);

    assertThat(found.size()).isEqualTo(ids.size());
  }
}
