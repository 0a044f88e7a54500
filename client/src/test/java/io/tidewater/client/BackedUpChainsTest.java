package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardReply.EndsHeld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackedUpChainsTest {
  private static final long FIRST_LATE = 100;
  private static final String PART = PartId.of(new BatchHandle("q", 1, 2, 1).toString(), 0);

  private static JobView remembered(String id, long sequence, Lineage mark) {
    Job standIn = new Job(id, "q", "t", 1, 1, Map.of(), new byte[0]).with(mark);
    var key = new JobKey(JobKey.hashOf(id), sequence);
    return new JobView(key, standIn, JobView.State.REMEMBERED, 0, 5_000, "");
  }

  @Test
  void onlyTheIdOfAPartThatCompletedDuringTheBackupIsLeftOut(@TempDir Path folder)
      throws IOException {
    JobView late = remembered(PART, FIRST_LATE, Lineage.OF_COMPLETION);
    List<JobView> others =
        List.of(
            remembered(PART, FIRST_LATE - 1, Lineage.OF_COMPLETION),
            remembered(PART, FIRST_LATE, Lineage.OF_REMOVAL),
            remembered("no part", FIRST_LATE, Lineage.OF_COMPLETION),
            JobView.ofDebt(late.key(), late.job(), PartEnd.COMPLETED));
    var hold = new EndsHeld(1, Long.MAX_VALUE, /* hasLapsed= */ false, FIRST_LATE);

    try (var chains = new BackedUpChains(List.of(hold), folder)) {
      assertThat(chains.choose(List.of(late))).isEmpty();
      assertThat(chains.choose(others)).isEqualTo(others);
    }
  }
}
