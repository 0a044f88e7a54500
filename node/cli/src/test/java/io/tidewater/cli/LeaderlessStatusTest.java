package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LeaderlessStatusTest {
  @Test
  void itSaysWhichFiguresLackTheShardsThatHaveNoLeader(@TempDir Path folder) throws Exception {
    var settings = new LocalCluster.Settings(folder).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      cluster.kill(2);
      cluster.kill(3);
      String status;
      do {
        status = Run.on(cluster, "", "status").out();
      } while (!status.contains("no leader"));

      assertThat(status).contains("The types leave out shards", "the totals go by a follower");
      assertThat(Run.on(cluster, "", "node", "accept-risk", "1", "--yes").ok())
          .contains("Shard 1 has no leader yet");
    }
  }
}
