package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BulkCountsTest {
  private final ShardUser user = new ShardUser();

  @ParameterizedTest(name = "a backoff of {0} ms")
  @CsvSource({"1", "7200000"})
  void aDryRunOfRetryNowCountsWhatItWouldRetry(long backoff) {
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), Action.FAIL, backoff);
    user.edit("doc", "new", HOUR);
    long dueAtMillis = user.show("doc").atMillis();

    int counted = count(user, Operation.RETRY_NOW, true, null);

    assertThat(user.show("doc").atMillis()).isEqualTo(dueAtMillis);
    assertThat(counted).isEqualTo(count(user, Operation.RETRY_NOW, false, null));
  }

  @ParameterizedTest(name = "{0}, with IDs remembered for {1} ms")
  @CsvSource({"PURGE,0", "PURGE,60000", "DELETE_DEAD,0", "DELETE_DEAD,60000"})
  void theStatisticsCountARemovedJobOnce(Operation operation, long rememberMillis) {
    if (rememberMillis > 0) {
      user.cluster.rememberRareIdsFor(rememberMillis);
    }
    user.enqueue("doc", "x");
    if (operation == Operation.DELETE_DEAD) {
      user.run("doc", Action.FAIL_PERMANENTLY);
    }
    count(user, operation, false, null);

    var rows = Objects.requireNonNull(user.cluster.host(1).program().leader).typeStats();
    assertThat(rows.stream().mapToLong(NodeStats.LogType::removed).sum()).isOne();
  }

  @Test
  void aStepThatIsRepeatedCountsWhatItsLostTryRemoved() {
    user.enqueue("doc", "x");
    count(user, Operation.PURGE, false, new ShardRequest.Attempt(9, 1));

    assertThat(count(user, Operation.PURGE, false, new ShardRequest.Attempt(9, 2))).isOne();
  }

  @Test
  void soDoesOneAtAShardThatHasNoRoomForAnotherSender() {
    user.enqueue("doc", "x");
    for (long sender = 100; sender < 2_200; sender++) {
      var again =
          new ShardRequest.Enqueue(
              1, 1, sender, 1, new long[] {1}, List.of(ShardUser.job("doc", "x", 0)));
      user.cluster.ask("doc", _ -> again);
    }
    count(user, Operation.PURGE, false, new ShardRequest.Attempt(9, 1));
    assertThat(count(user, Operation.PURGE, false, new ShardRequest.Attempt(9, 2))).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"PURGE", "RETRY_NOW", "REDRIVE", "DELETE_DEAD"})
  void aCountOutlivesItsLeaderAndStaysOutOfTheNextStep(Operation operation) {
    ShardUser three = new ShardUser(new LogCluster(1, 64_000_000));
    three.cluster.rememberRareIdsFor(HOUR);
    boolean ofDead = operation == Operation.REDRIVE || operation == Operation.DELETE_DEAD;
    for (int i = 0; i < 130; i++) {
      three.enqueue("doc" + i, "x");
      three.report(three.lease("doc" + i), ofDead ? Action.FAIL_PERMANENTLY : Action.FAIL, HOUR);
    }
    count(three, operation, false, new ShardRequest.Attempt(9, 1));
    three.cluster.lead(2);

    assertThat(count(three, operation, false, new ShardRequest.Attempt(9, 2))).isEqualTo(100);
    assertThat(count(three, operation, false, new ShardRequest.Attempt(9, 3, 3L))).isEqualTo(30);
  }

  @Test
  void aDryRedriveCountsAnIdOnceThoughItsFirstLetterIsDeletedMeanwhile() {
    for (int i = 0; i < 2; i++) {
      user.enqueue("doc", "x");
      user.run("doc", Action.FAIL_PERMANENTLY);
    }
    ShardReply.Page first = stepOverOne(Operation.REDRIVE, true, new byte[0]);
    stepOverOne(Operation.DELETE_DEAD, false, new byte[0]);
    ShardReply.Page second = stepOverOne(Operation.REDRIVE, true, first.cursor());

    assertThat(first.count() + second.count()).isOne();
  }

  @Test
  void soItDoesWithAsManySuchIdsAsItsCursorCarries() {
    assertThat(countTwiceDeadIds(1_024, /* deleting= */ true)).hasValue(1_024);
  }

  @Test
  void withMoreItIsRefusedRatherThanCountAnIdTwice() {
    assertThat(countTwiceDeadIds(1_025, /* deleting= */ true)).isEmpty();
  }

  @Test
  void withMoreItStillCountsWhileNoLetterChanges() {
    assertThat(countTwiceDeadIds(1_025, /* deleting= */ false)).hasValue(1_025);
  }

  /** Empty if the dry run is refused. Each ID's first letter may be deleted once it is counted. */
  private OptionalInt countTwiceDeadIds(int ids, boolean deleting) {
    for (int i = 0; i < 2 * ids; i++) {
      user.enqueue("doc" + i % ids, "x");
      user.run("doc" + i % ids, Action.FAIL_PERMANENTLY);
    }
    byte[] cursor = {};
    int counted = 0;
    do {
      var step = oneLetterOf(Operation.REDRIVE, true, cursor);
      var reply = user.cluster.ask("", _ -> step);
      if (reply instanceof Refusal.Rejected refusal) {
        assertThat(refusal.message()).contains("count again");
        return OptionalInt.empty();
      }
      if (deleting && counted < ids) {
        stepOverOne(Operation.DELETE_DEAD, false, new byte[0]);
      }
      counted += ((ShardReply.Page) reply).count();
      cursor = ((ShardReply.Page) reply).cursor();
    } while (cursor.length > 0);
    return OptionalInt.of(counted);
  }

  private ShardReply.Page stepOverOne(Operation operation, boolean dryRun, byte[] cursor) {
    return (ShardReply.Page) user.cluster.ask("", _ -> oneLetterOf(operation, dryRun, cursor));
  }

  private static ShardRequest.Sweep oneLetterOf(
      Operation operation, boolean dryRun, byte[] cursor) {
    return new ShardRequest.Sweep(2, 1, operation, ALL, dryRun, 1, cursor, Long.MAX_VALUE);
  }

  private static int count(
      ShardUser user, Operation operation, boolean dryRun, ShardRequest.@Nullable Attempt attempt) {
    var step =
        new ShardRequest.Sweep(
            2, 1, operation, ALL, dryRun, 100, new byte[0], Long.MAX_VALUE, attempt);
    return ((ShardReply.Page) user.cluster.ask("", _ -> step)).count();
  }
}
