package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitOntoSmallerLogTest {
  @Test
  void theChildsLeaderTakesPagesThatAreLargerThanItsEntries() {
    LogCluster cluster = new LogCluster(1, 300 << 20);
    cluster.quotaBytes = 128 << 20;
    cluster.host(3).crash();
    cluster.host(3).drive().wipe();
    cluster.host(3).start();
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(i -> "job" + i)
            .filter(id -> JobKey.hashOf(id) > Long.MAX_VALUE / 2)
            .limit(20)
            .toList();
    for (int i = 0; i < ids.size(); i++) {
      byte[] payload = new byte[i % 2 == 0 ? 520_000 : 1 << 20];
      var headers = i % 2 == 0 ? Map.<String, String>of() : Map.of("h", "x".repeat(7_000));
      cluster.enqueue(new NewJob(ids.get(i), "q", "t", 0, 0, headers, payload));
    }

    AtomicBoolean pagesPass = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((_, _, message) -> pagesPass.get() || !(message instanceof LogMessage.Page));
    cluster.startSplit();
    cluster.hosts.forEach(host ->
        host.execute(node -> requireNonNull(node.groups.get(2)).aimFor(List.of(1, 2, 3), 3)));
    cluster.world.await(
        "node 3 leads the child",
        () -> requireNonNull(cluster.host(3).program().groups.get(2)).canPropose(),
        60_000);
    pagesPass.set(true);
    cluster.world.await(
        "the split is done",
        () ->
            cluster.hosts.stream().anyMatch(host -> !host.program().log.finishedSplits().isEmpty()),
        60_000);

    assertThat(ids).allMatch(id -> cluster.lookUp(id).size() == 1);
  }
}
