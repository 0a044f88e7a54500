package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Records of finished jobs that came and went while a replica was away. */
class MissedRecordsTest {
  private final LogCluster cluster = new LogCluster(1, 32_000_000);
  private final JobKey first;

  MissedRecordsTest() {
    first = finish("report", 3_600_000);
    takeTheLogPastIt("before");
    cluster.host(3).crash();
  }

  @Test
  void oneThatExpiredCostsTheReplicaNoOther() {
    finish("brief", 1_000);
    takeTheLogPastIt("meanwhile");

    returnAndLead();

    assertThat(shown()).containsExactly(first);
  }

  @Test
  @ExpectedToFail(
      value = "returning-node-shows-older-jobs-result",
      withExceptions = AssertionError.class)
  void oneThatWasDroppedForRoomStillHidesTheOlderJobWithItsId() {
    finish("report", 3_600_000);
    takeTheLogPastIt("meanwhile");
    List<Drive> drives = List.of(cluster.host(1).drive(), cluster.host(2).drive());
    drives.forEach(drive -> drive.setCapacityBytes(drive.usedBytes()));
    cluster.world.runFor(5_000);
    drives.forEach(drive -> drive.setCapacityBytes(Long.MAX_VALUE / 2));

    returnAndLead();

    assertThat(shown()).doesNotContain(first);
  }

  private JobKey finish(String id, long keepMillis) {
    cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeepFinished(keepMillis)));
    cluster.enqueue(id);
    JobKey key = cluster.lookUp(id).getFirst().key();
    cluster.complete(id);
    return key;
  }

  private void takeTheLogPastIt(String prefix) {
    cluster.enqueueBacklog(prefix + "-a-job-that-takes-the-log-past-the-record-", 1_200);
    cluster.world.runFor(5_000);
  }

  private void returnAndLead() {
    cluster.host(3).start();
    cluster.world.runFor(10_000);
    cluster.lead(3);
  }

  private List<JobKey> shown() {
    var page =
        (ShardReply.Page)
            cluster.ask(
                "report",
                shard -> new ShardRequest.Lookup(1, shard, List.of(), "report", true, true, null));
    return page.jobs().stream().map(JobView::key).toList();
  }
}
