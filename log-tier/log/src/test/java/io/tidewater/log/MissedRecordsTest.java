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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void oneThatWasDroppedForRoomStillHidesTheOlderJobWithItsId() {
    finish("report", 3_600_000);
    takeTheLogPastIt("meanwhile");
    dropAllOn(1, 2);

    returnAndLead();

    assertThat(shown()).isEmpty();
  }

  @Test
  void theOlderJobStaysHiddenThoughEveryNodeRestarts() {
    finish("report", 3_600_000);
    takeTheLogPastIt("meanwhile");
    dropAllOn(1, 2);
    restart(1, 2);
    returnAndLead();

    restart(3);
    cluster.lead(3);

    assertThat(shown()).isEmpty();
  }

  @Test
  void oneThatExpiredAfterThePeersHadDroppedTheOlderJobStillHidesIt() {
    dropAllOn(1, 2);
    finish("report", 1_000);
    takeTheLogPastIt("meanwhile");

    returnAndLead();

    assertThat(shown()).isEmpty();
  }

  @Test
  void aJobThatKeepsNoRecordHidesOneThatItsLeaderHasDroppedAndForgotten() {
    dropAllOn(1, 2);
    restart(1, 2);
    cluster.host(3).start();
    cluster.world.runFor(10_000);
    cluster.lead(1);

    finish("report", 0);
    cluster.lead(3);

    assertThat(shown()).isEmpty();
  }

  @Test
  void aReplicaThatHasMissedNoneKeepsWhatItsPeersDropped() {
    dropAllOn(1, 2);
    JobKey later = finish("other", 3_600_000);
    takeTheLogPastIt("meanwhile");

    returnAndLead();

    assertThat(shown()).containsExactly(first);
    assertThat(shown("other")).containsExactly(later);
  }

  @Test
  void thoseThatThePeersStillHaveAreShownAfterAGap() {
    finish("report", 3_600_000);
    takeTheLogPastIt("meanwhile");
    dropAllOn(1, 2);
    JobKey later = finish("other", 3_600_000);

    returnAndLead();

    assertThat(shown("other")).containsExactly(later);
    assertThat(shown()).isEmpty();
  }

  /** Another program fills their disks for a while. */
  private void dropAllOn(int... nodes) {
    List<Drive> drives = IntStream.of(nodes).mapToObj(node -> cluster.host(node).drive()).toList();
    drives.forEach(drive -> drive.setCapacityBytes(drive.usedBytes()));
    cluster.world.runFor(5_000);
    drives.forEach(drive -> drive.setCapacityBytes(Long.MAX_VALUE / 2));
    cluster.world.runFor(5_000);
  }

  private void restart(int... nodes) {
    for (int node : nodes) {
      cluster.host(node).crash();
      cluster.host(node).start();
      cluster.world.runFor(5_000);
    }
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
    return shown("report");
  }

  private List<JobKey> shown(String id) {
    var page =
        (ShardReply.Page)
            cluster.ask(
                id, shard -> new ShardRequest.Lookup(1, shard, List.of(), id, true, true, null));
    return page.jobs().stream().map(JobView::key).toList();
  }
}
