package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.ShardReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose payload was replaced has the size and the times of its newest one. */
class ReplacedJobTest {
  private final ShardUser user = new ShardUser();

  @ParameterizedTest(name = "spilled: {0}")
  @ValueSource(booleans = {false, true})
  void aSelectionByTimeGoesByTheNewestPayload(boolean spilled) {
    user.enqueue("doc", "old");
    user.cluster.world.runFor(1_000);
    user.edit("doc", "new", 0);
    long editedAt = user.show("doc").job().enqueuedAtMillis();
    if (spilled) {
      user.cluster.enqueueBacklog("other", 4_000);
      assertThat(user.cluster.spilledBytesOn(1)).isPositive();
    }

    assertThat(user.sweep(Operation.LIST_WAITING, ShardUser.between(editedAt, editedAt + 1)))
        .map(ShardUser::payloadOf)
        .contains("new");
    user.sweep(Operation.PURGE, ShardUser.between(0, editedAt));
    assertThat(user.cluster.lookUp("doc")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPORT", "LIST_WAITING", "LIST_DEAD", "REDRIVE"})
  void aStepIsBoundedByTheNewestPayloads(Operation operation) {
    int jobs = 60;
    for (int i = 0; i < jobs; i++) {
      user.enqueue("doc" + i, "");
    }
    for (int i = 0; i < jobs; i++) {
      user.edit("doc" + i, "x".repeat(100_000), 0);
      if (operation == Operation.LIST_DEAD || operation == Operation.REDRIVE) {
        user.run("doc" + i, Action.FAIL_PERMANENTLY);
      }
    }

    List<ShardReply.Page> pages = user.pages(operation, ALL);

    assertThat(pages.stream().mapToLong(ShardReply.Page::count).sum()).isEqualTo(jobs);
    assertThat(pages).allSatisfy(page -> assertThat(page.count()).isLessThan(10));
  }

  @ParameterizedTest(name = "a delay of {0} ms")
  @ValueSource(longs = {0, HOUR})
  void aRerunIsRestoredAsItsFirstAttemptAndNotBeforeItIsDue(long delayMillis) {
    user.enqueue("doc", "now");
    user.report(user.lease("doc"), Action.EXTEND, 20_000);
    user.edit("doc", "later", delayMillis);
    JobView before = user.show("doc");

    ShardUser fresh = new ShardUser();
    fresh.restore(user.sweep(Operation.EXPORT, ALL));

    assertThat(fresh.show("doc").attempts()).isZero();
    assertThat(fresh.show("doc").atMillis())
        .isEqualTo(Math.max(before.atMillis(), before.job().dueAtMillis()));
  }

  @ParameterizedTest(name = "to {0} ms")
  @ValueSource(longs = {0, 1_000})
  void aNewPayloadShortensTheDelayOfTheLast(long delayMillis) {
    user.cluster.enqueue(ShardUser.job("doc", "old", HOUR));
    user.edit("doc", "new", delayMillis);

    JobView shown = user.show("doc");
    assertThat(shown.atMillis()).isEqualTo(shown.job().dueAtMillis());
  }

  @ParameterizedTest
  @CsvSource({"RELEASE", "FAIL"})
  void aNewPayloadKeepsToAWaitThatTheWorkerAskedFor(Action action) {
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), action, 60_000);
    long waitsUntil = user.show("doc").atMillis();

    user.edit("doc", "new", 1_000);
    assertThat(user.show("doc").atMillis()).isEqualTo(waitsUntil);
    user.edit("doc", "much later", HOUR);
    assertThat(user.show("doc").atMillis()).isGreaterThan(waitsUntil);
    user.edit("doc", "at once", 0);
    assertThat(user.show("doc").atMillis()).isEqualTo(waitsUntil);
  }

  @Test
  void theExpiryOfANewPayloadAppliesAfterAFailure() {
    user.enqueue("doc", "old");
    user.run("doc", Action.FAIL);
    user.cluster.enqueue(ShardUser.job("doc", "new", 0).withOptions(500, true));

    user.cluster.world.runFor(2_000);
    assertThat(user.contents()).containsExactly("new DEAD");
  }

  @ParameterizedTest(name = "its lease is recorded {0} the edit")
  @ValueSource(strings = {"before", "after", "neither before nor after"})
  void theEndOfAnOlderRunDoesNotRestartTheExpiryOfANewPayload(String recorded) {
    user.enqueue("doc", "old");
    LeaseToken lease = user.lease("doc");
    user.cluster.world.runFor(3_000);
    if (recorded.equals("before")) {
      user.report(lease, Action.EXTEND, 20_000);
    }
    user.cluster.enqueue(ShardUser.job("doc", "new", 0).withOptions(5_000, true));
    if (recorded.equals("after")) {
      user.report(lease, Action.EXTEND, 20_000);
    }
    user.cluster.world.runFor(3_000);
    user.report(lease, Action.COMPLETE, 0);

    user.cluster.world.runFor(1_500);
    assertThat(user.contents()).containsExactly("new WAITING");
    user.cluster.world.runFor(2_000);
    assertThat(user.contents()).containsExactly("new DEAD");
  }

  @Test
  void anExpiryThatIsSetLaterCountsFromTheNewestPayload() {
    user.enqueue("doc", "old");
    user.cluster.world.runFor(10_000);
    user.edit("doc", "new", 0);
    user.cluster.setRarePolicy(Policy.EMPTY.withExpiry(5_000L));

    user.cluster.world.runFor(3_000);
    assertThat(user.contents()).containsExactly("new WAITING");
    user.cluster.world.runFor(3_000);
    assertThat(user.contents()).containsExactly("new DEAD");
  }

  @Test
  void aReplacedJobIsRestoredBesideAnOlderDeadLetterWithItsId() {
    user.enqueue("doc", "failed");
    user.run("doc", Action.FAIL_PERMANENTLY);
    user.enqueue("doc", "first");
    user.edit("doc", "second", HOUR);

    ShardUser fresh = new ShardUser();
    fresh.restore(user.sweep(Operation.EXPORT, ALL));

    assertThat(fresh.contents()).containsExactly("failed DEAD", "second DELAYED");
  }

  @Test
  void retryNowEndsTheBackoffOfAJobWhoseNewPayloadCanExpire() {
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), Action.FAIL, HOUR);
    user.cluster.enqueue(ShardUser.job("doc", "new", 0).withOptions(24 * HOUR, true));
    user.enqueue("snoozed", "snoozed");
    user.report(user.lease("snoozed"), Action.RELEASE, HOUR);

    assertThat(user.pages(Operation.RETRY_NOW, ALL).getFirst().count()).isOne();
    assertThat(user.contents()).containsExactly("new WAITING", "snoozed DELAYED");
  }

  @ParameterizedTest(name = "and has a new payload: {0}")
  @CsvSource({"false", "true"})
  void retryNowLeavesTheSnoozeOfAJobThatOnceFailed(boolean edited) {
    user.enqueue("doc", "text");
    user.report(user.lease("doc"), Action.FAIL, 0);
    user.report(user.lease("doc"), Action.RELEASE, HOUR);
    if (edited) {
      user.edit("doc", "text", 0);
    }

    for (ShardUser operator : List.of(user, restoredCopy())) {
      assertThat(operator.pages(Operation.RETRY_NOW, ALL).getFirst().count()).isZero();
      assertThat(operator.contents()).containsExactly("text DELAYED");
    }
  }

  @ParameterizedTest(name = "a backoff of {0} ms, restored: {1}")
  @CsvSource({"1, false", "7200000, false", "7200000, true"})
  void retryNowKeepsToTheDelayOfTheNewestPayload(long backoff, boolean restored) {
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), Action.FAIL, backoff);
    user.edit("doc", "new", HOUR);
    ShardUser operator = restored ? restoredCopy() : user;

    assertThat(operator.pages(Operation.RETRY_NOW, ALL).getFirst().count())
        .isEqualTo(backoff > 1 ? 1 : 0);
    JobView shown = operator.show("doc");
    assertThat(shown.atMillis()).isEqualTo(shown.job().dueAtMillis());
    operator.edit("doc", "at once", 0);
    assertThat(operator.contents()).containsExactly("at once WAITING");
  }

  @ParameterizedTest(name = "{0} with a wait of {1} ms")
  @CsvSource({"RELEASE, 60000", "FAIL, 60000", "FAIL, 1"})
  void aRestoreKeepsAWaitApartFromALongerDelay(Action action, long waitMillis) {
    user.enqueue("doc", "old");
    user.report(user.lease("doc"), action, waitMillis);
    long waitsUntil = user.show("doc").atMillis();
    user.edit("doc", "later", HOUR);

    ShardUser fresh = restoredCopy();
    fresh.edit("doc", "at once", 0);

    JobView shown = fresh.show("doc");
    assertThat(shown.atMillis()).isEqualTo(Math.max(waitsUntil, shown.job().dueAtMillis()));
  }

  private ShardUser restoredCopy() {
    ShardUser fresh = new ShardUser();
    fresh.cluster.world.runFor(1_000);
    fresh.restore(user.sweep(Operation.EXPORT, ALL));
    return fresh;
  }
}
