package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.JobView;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SalvagedPayloadTest {
  private static final long QUOTA_BYTES = 16_000_000;
  private static final byte STATUS_ROWS = 5;

  @ParameterizedTest(name = "\"{0}\", with the whole index lost: {1}")
  @CsvSource({"new, false", "'', true"})
  void aLaterPayloadWhoseStatusCannotBeReadStillReplacesTheFirst(String payload, boolean whole)
      throws IOException {
    ShardUser user = new ShardUser(new LogCluster(1, QUOTA_BYTES, List.of(1)));
    user.enqueue("doc", "old");
    user.edit("doc", payload, 0);
    user.cluster.enqueueBacklog("other", 6_000);
    Host<LogNode> host = user.cluster.host(1);

    host.crash();
    Keys keys = new Keys(1);
    byte[] from = keys.of(whole ? Keys.SHARD : STATUS_ROWS);
    byte[] to = keys.after(whole ? Keys.ID_BLOB : STATUS_ROWS);
    host.drive().index().write(List.of(new Index.DeleteRange(from, to)));
    host.drive().setAside(new DamagedIndexException("rows are missing"), QUOTA_BYTES);
    host.start();

    JobView salvaged = user.show("doc");
    assertThat(ShardUser.payloadOf(salvaged)).isEqualTo(payload);
    assertThat(salvaged.state()).isEqualTo(JobView.State.WAITING);
  }
}
