package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargePartTest {
  @Test
  void aPartFullOfResultsIsReadAsTheLastReleaseWroteIt() throws IOException {
    Job job = new Job("id", "q", "t", 1, 1, Map.of(), new byte[0]);
    var end = new JobView.End(3, null, new byte[64 << 10]);
    var record =
        new BackupFile.Kept(
            job, "COMPLETED", 1, 2, "", null, null, null, null, end, null, null, null);
    var out = new ByteArrayOutputStream();
    BackupFile.write(out, new BackupFile.Jobs(Collections.nCopies(780, record)));

    var part = (BackupFile.Jobs) BackupFile.read(new ByteArrayInputStream(out.toByteArray()));

    assertThat(part.jobs().size()).isEqualTo(780);
  }
}
