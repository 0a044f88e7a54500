package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An only copy whose index has gone back, and whose log is whole, asks for an operator and loses no
 * job.
 */
class OlderIndexTest {
  private static final int JOBS = 16;
  private static final long USUAL_MICROS = 300;

  private final LogCluster cluster = Disasters.cluster(1, 1);
  private final Host<LogNode> host = cluster.host(1);
  private final Drive drive = host.drive();

  /** A slow write lets a checkpoint overtake it, and the log then seems to lack its start. */
  @ParameterizedTest(name = "the last segment's first write takes {0} microseconds")
  @ValueSource(longs = {USUAL_MICROS, 4_000_000})
  void itWaitsForAcceptRiskAndThenHasEveryJobAsALetter(long micros) {
    Drive.Snapshot older = drive.snapshot();
    for (int i = 3; i < JOBS; i++) {
      cluster.enqueue(segmentOpener(i));
      cluster.world.runFor(200);
    }
    // A spill is then still under way as the last write begins.
    drive.setMaintenanceQueueMillis(20);
    cluster.enqueue(segmentOpener(2));
    cluster.enqueue(segmentOpener(1));
    drive.setLatencyMicros(micros);
    host.connect(_ -> {})
        .send(new ShardRequest.Enqueue(1, 1, 9, 1, new long[] {1}, List.of(segmentOpener(0))));
    cluster.world.runFor(3);
    drive.setLatencyMicros(USUAL_MICROS);
    drive.setMaintenanceQueueMillis(0);
    cluster.world.runFor(30_000);

    host.crash();
    drive.rollBackIndexTo(older);
    host.start();
    cluster.world.runFor(30_000);

    assertThat(host.program().log.replicas().getFirst().trouble())
        .contains("accept-risk 1", "damaged/1", "salvaged dead letters");
    assertThat(Objects.requireNonNull(host.program().groups.get(1)).canPropose()).isFalse();

    Disasters.salvage(cluster);

    assertThat(cluster.unfinishedOn(1)).isZero();
    assertThat(new ShardUser(cluster).redriveSalvaged()).isZero();
    assertThat(cluster.unfinishedOn(1)).isEqualTo(JOBS);
  }

  /** No two fit in a segment of the log. */
  private static NewJob segmentOpener(int number) {
    return new NewJob("job" + number, "q", "a", 0, 0, Map.of(), new byte[150_000]);
  }
}
