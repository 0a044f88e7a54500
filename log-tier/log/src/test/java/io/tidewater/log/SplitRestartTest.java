package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes restart just after a split's parent has stopped serving the range. */
class SplitRestartTest {
  private boolean hasStopped;
  private boolean hasRestarted;
  private int statusesRead;

  @ParameterizedTest(name = "the first {0} nodes")
  @ValueSource(ints = {1, 3})
  void theChildReadsOnlyWhatHasChangedSinceItsLastWholePass(int nodes) {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    cluster.enqueueBacklog("a", 2_000);
    List<String> ids = IntStream.range(0, 2_000).mapToObj(i -> "a" + i).toList();
    for (int first = 0; first < ids.size(); first += 200) {
      cluster.failAtOnce(ids.subList(first, first + 200), "x".repeat(500));
    }
    cluster.world.runFor(5_000);
    cluster.world.network().tap((_, _, message) -> passes(message));
    cluster.startSplit();
    cluster.world.await("the parent stops", () -> hasStopped, 20_000);

    cluster.hosts.subList(0, nodes).forEach(Host::crash);
    hasRestarted = true;
    cluster.hosts.forEach(host -> host.drive().setReadQueueMillis(200));
    cluster.hosts.subList(0, nodes).forEach(Host::start);
    cluster.world.await(
        "the split is done",
        () -> cluster.hosts.stream().anyMatch(at -> !at.program().log.finishedSplits().isEmpty()),
        60_000);
    assertThat(statusesRead).isLessThan(100);
    cluster.finishSplit();
    assertThat(ids).allMatch(id -> cluster.lookUp(id).getFirst().attempts() == 1);
  }

  /** Holds back the last pass until the restart. */
  private boolean passes(Object message) {
    if (message instanceof LogMessage.Page page && page.shard() == 2) {
      hasStopped |= page.range() != null && page.range().lastHash() < Long.MAX_VALUE;
      statusesRead += hasRestarted ? page.statuses().size() : 0;
      return hasRestarted || !hasStopped;
    }
    return true;
  }
}
