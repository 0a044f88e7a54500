package io.tidewater.server.scenarios.partitions;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.partitions.CutOffTest.Poller;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clients cancel one job, and its leader is lost so many milliseconds later. */
class UnansweredCancelTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final List<CompletableFuture<Optional<JobView>>> cancels = new ArrayList<>();

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8})
  void theOneThatRemovedItIsToldSoAndTheOtherIsNot(int millis) {
    cluster.enqueue("job");
    List<Host<Poller>> clients = List.of(connect(100), connect(101));
    cluster.world.runFor(2_000);
    int leader =
        Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")))
            .preferredLeader();

    clients.forEach(client -> client.execute(it -> cancels.add(it.core.cancel(QUEUE, "job"))));
    cluster.world.runFor(millis);
    cluster.host(leader).crash();
    cluster.world.runFor(16_000);

    assertThat(cancels).allMatch(CompletableFuture::isDone);
    assertThat(cancels)
        .filteredOn(cancel -> !cancel.isCompletedExceptionally() && cancel.join().isPresent())
        .singleElement()
        .matches(cancel -> cancel.join().orElseThrow().job().payload().length == 100);
  }

  private Host<Poller> connect(int id) {
    Host<Poller> client = cluster.world.addHost(id, at -> new Poller(cluster.world, at, 1));
    client.start();
    client.execute(it -> {
      var _ = it.core.cancel(QUEUE, "none");
    });
    return client;
  }
}
