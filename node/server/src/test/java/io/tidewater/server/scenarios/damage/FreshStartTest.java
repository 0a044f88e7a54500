package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes lose {@code control/}, and an operator accepts that. */
class FreshStartTest {
  private static final ControlRequest ACCEPT = new ControlRequest.AcceptRisk(1, 0);

  private final List<String> ids = OnlyCopy.ids("job", 30);

  private static void loseControl(Host<HostedNode> host) {
    host.crash();
    host.drive().deleteFolder("control");
  }

  @ParameterizedTest(name = "copies: {0}")
  @ValueSource(ints = {1, 3})
  void everyJobComesBackAsALetterAndNoneStartsMeanwhile(int copies) {
    SmallCluster cluster =
        new SmallCluster(1, copies, machine -> HostedNode.in("", 16 << 20, machine));
    cluster.hosts.forEach(cluster::restartsAfterSettingAside);
    ids.forEach(cluster::enqueue);
    // While the log has all the control group's entries, the map comes back by itself.
    for (String filler : OnlyCopy.ids("filler", 80)) {
      cluster.enqueue(filler, "a", 60_000);
      cluster.cancel(SmallCluster.QUEUE, filler);
    }
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(FreshStartTest::loseControl);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(2_000);
    assertThat(cluster.node(1).topology().map().version()).isZero();

    assertThat(cluster.ask(1, ACCEPT)).isInstanceOf(ControlReply.Done.class);
    List<Message> replies = new ArrayList<>();
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 10, 1_000, 60_000);
    for (int step = 0; step < 100; step++) {
      cluster.hosts.stream()
          .filter(Host::isUp)
          .forEach(host -> host.connect(replies::add).send(poll));
      cluster.world.runFor(step < 80 ? 25 : 1_000);
    }

    assertThat(replies)
        .noneMatch(
            reply -> reply instanceof WorkerReply.Deliveries leased && !leased.jobs().isEmpty());
    cluster.awaitReady();
    assertThat(cluster.node(1).topology().map().copies()).isEqualTo(copies);
    for (String id : ids) {
      assertThat(cluster.lookUp(id))
          .map(JobView::lastError)
          .singleElement()
          .asString()
          .startsWith("salvaged");
    }
    assertThat(cluster.hosts).allMatch(host -> host.drive().list("damaged").isEmpty());
  }

  /** Two nodes can elect the old shards' leaders, while the new shards await the third. */
  @ParameterizedTest(name = "a part's end is owed: {0}")
  @ValueSource(booleans = {false, true})
  void theOldShardsDoNothingWhileTheNewOnesAreAwaited(boolean owesEnd) {
    SmallCluster cluster = new SmallCluster(1, 3, machine -> HostedNode.in("", 16 << 20, machine));
    cluster.hosts.forEach(cluster::restartsAfterSettingAside);
    ids.forEach(cluster::enqueue);
    for (String filler : OnlyCopy.ids("filler", 80)) {
      cluster.enqueue(filler, "a", 60_000);
      cluster.cancel(SmallCluster.QUEUE, filler);
    }
    if (owesEnd) {
      cluster.world.network().tap((_, _, message) -> !(message instanceof BatchMessage));
      var parts = new Awaits(2, Awaits.After.FINISHED, 3_600_000);
      cluster.enqueue(
          new NewJob("f", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[0])
              .waiting(parts, null));
      String part = PartId.of(String.valueOf(cluster.lookUp("f").getFirst().job().handle()), 0);
      cluster.enqueue(part);
      cluster.cancel(SmallCluster.QUEUE, part);
    }
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(FreshStartTest::loseControl);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(2_000);

    List<Message> replies = new ArrayList<>();
    cluster.host(1).connect(replies::add).send(ACCEPT);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 10, 1_000, 60_000);
    for (int step = 0; step < 600; step++) {
      if (step == 400) {
        assertThat(cluster.hosts.subList(0, 2)).allMatch(Host::isUp);
        cluster.host(3).start();
      }
      cluster.hosts.stream()
          .filter(Host::isUp)
          .forEach(host -> host.connect(replies::add).send(poll));
      cluster.world.runFor(20);
    }

    assertThat(replies)
        .anyMatch(ControlReply.Done.class::isInstance)
        .noneMatch(
            reply -> reply instanceof WorkerReply.Deliveries leased && !leased.jobs().isEmpty());
    cluster.world.runFor(20_000);
    assertThat(ids.stream().flatMap(id -> cluster.lookUp(id).stream()))
        .hasSameSizeAs(ids)
        .allMatch(job -> job.lastError().startsWith("salvaged"));
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {3_010, 3_030, 3_060, 3_100, 3_200, 3_500, 4_000})
  void aPowerCutOnTheWayLosesNoJob(int millis) {
    OnlyCopy node = new OnlyCopy(1);
    node.save(ids);
    node.turnTheLogOver();
    loseControl(node.host);
    node.host.start();
    node.host.connect(_ -> {}).send(ACCEPT);
    node.world.runFor(millis);
    node.world.await("it is up", node.host::isUp, 1_000);
    node.host.powerLoss();
    node.host.start();

    node.acceptRisk();
    node.world.runFor(10_000);
    node.salvageAndRedrive();

    assertThat(node.drain()).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void nothingIsFoundedWhileAPeerHasTheMapOrIsSilent() {
    SmallCluster cluster = new SmallCluster(1);
    ids.forEach(cluster::enqueue);
    ClusterMap before = cluster.node(1).topology().map();
    cluster.hosts.forEach(Host::crash);
    cluster.host(2).drive().deleteFolder("control");
    cluster.host(2).start();

    assertThat(cluster.ask(2, ACCEPT)).isNotInstanceOf(ControlReply.Done.class);
    cluster.host(2).connect(_ -> {}).send(ACCEPT);
    cluster.world.runFor(1_000);
    cluster.host(1).start();
    cluster.host(3).start();
    cluster.world.runFor(10_000);

    cluster.awaitReady();
    assertThat(cluster.node(2).topology().map().clusterId()).isEqualTo(before.clusterId());
    assertThat(cluster.lookUp(ids.getFirst())).map(JobView::lastError).containsExactly("");
  }
}
