package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A shard that has lost every copy cannot know which ticks it had made. */
class TicksOfAnOutageTest {
  private static final long EVERY_MILLIS = 1_000;

  private final SmallCluster cluster =
      new SmallCluster(1, 3, machine -> HostedNode.in("", 16 << 20, machine));

  private List<List<JobView>> ticksBetween(long fromMillis, long toMillis) {
    return LongStream.range(fromMillis / EVERY_MILLIS + 1, toMillis / EVERY_MILLIS)
        .mapToObj(tick -> cluster.lookUp(Schedule.jobIdOf("bill", tick * EVERY_MILLIS)))
        .toList();
  }

  @Test
  void theyBecomeSalvagedDeadLetters() {
    cluster.hosts.forEach(cluster::restartsAfterSettingAside);
    var job = new NewJob("", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    cluster.ask(
        1,
        new ControlRequest.PutSchedule(
            1, "bill", new Schedule("", Schedule.DEFAULT_ZONE, EVERY_MILLIS, job)));
    long putAt = cluster.host(1).wallMillis();
    for (int i = 0; i < 60; i++) {
      cluster.enqueue("filler" + i, "a", 60_000);
      cluster.cancel(SmallCluster.QUEUE, "filler" + i);
    }
    cluster.world.runFor(5_000);
    long lostAt = cluster.host(1).wallMillis();
    for (Host<HostedNode> host : cluster.hosts) {
      host.crash();
      host.drive().setAside(new DamagedIndexException("one block failed its checksum"), 16 << 20);
    }
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(5_000);
    long acceptedAt = cluster.host(1).wallMillis();
    cluster
        .node(1)
        .topology()
        .map()
        .shards()
        .forEach(shard -> cluster.ask(1, new ControlRequest.AcceptRisk(1, shard.id())));
    cluster.world.runFor(15_000);

    assertThat(ticksBetween(putAt, lostAt)).isNotEmpty().allMatch(jobs -> jobs.size() == 1);
    assertThat(ticksBetween(lostAt, acceptedAt))
        .isNotEmpty()
        .allSatisfy(jobs ->
            assertThat(jobs).singleElement().returns(JobView.Cause.SALVAGED, JobView::cause));
    assertThat(ticksBetween(acceptedAt + 10_000, acceptedAt + 14_000))
        .isNotEmpty()
        .allSatisfy(jobs ->
            assertThat(jobs).singleElement().returns(JobView.State.WAITING, JobView::state));
  }
}
