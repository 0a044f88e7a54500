package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BulkCountsTest {
  private final ShardUser user = new ShardUser();

  @ParameterizedTest(name = "a backoff of {0} ms in format {1}")
  @CsvSource({"1, 3", "1, 4", "7200000, 3", "7200000, 4"})
  void aDryRunOfRetryNowCountsWhatItWouldRetry(long backoff, int format) {
    user.cluster.setFormat(format);
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), Action.FAIL, backoff);
    user.edit("doc", "new", HOUR);
    long dueAtMillis = user.show("doc").atMillis();

    int counted = count(Operation.RETRY_NOW, true, null);

    assertThat(user.show("doc").atMillis()).isEqualTo(dueAtMillis);
    assertThat(counted).isEqualTo(count(Operation.RETRY_NOW, false, null));
  }

  @Test
  @ExpectedToFail(value = "repeated-step-counts-too-few", withExceptions = AssertionError.class)
  void aStepThatIsRepeatedCountsWhatItsLostTryRemoved() {
    user.cluster.setFormat(4);
    user.enqueue("doc", "x");
    count(Operation.PURGE, false, new ShardRequest.Attempt(9, 1));

    assertThat(count(Operation.PURGE, false, new ShardRequest.Attempt(9, 2))).isOne();
  }

  private int count(Operation operation, boolean dryRun, ShardRequest.@Nullable Attempt attempt) {
    var step =
        new ShardRequest.Sweep(
            2, 1, operation, ALL, dryRun, 100, new byte[0], Long.MAX_VALUE, attempt);
    return ((ShardReply.Page) user.cluster.ask("", _ -> step)).count();
  }
}
