package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which enqueues and look-ups find an ID in use, where a dead letter has it too. */
class HeldIdTest {
  private final ShardUser user = new ShardUser(new LogCluster(1, 16_000_000));

  private LeaseToken leaveDeadLetter(long rememberMillis) {
    user.cluster.rememberRareIdsFor(rememberMillis);
    user.enqueue("doc", "dead");
    LeaseToken lease = user.lease("doc");
    user.report(lease, Action.FAIL_PERMANENTLY, 0);
    return lease;
  }

  private static ShardRequest enqueue(String payload, boolean runsAgain) {
    var job = ShardUser.job("doc", payload, 0).withOptions(0, runsAgain);
    return new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {1}, List.of(job));
  }

  @Test
  void aCancelFreesAnIdThatADeadLetterHeld() {
    leaveDeadLetter(HOUR);
    user.edit("doc", "cancelled", 0);
    user.cluster.cancel("doc");

    assertThat(user.enqueue("doc", "third")).isEqualTo(EnqueueResult.Status.SAVED);
    user.run("doc", Action.FAIL_PERMANENTLY);
    assertThat(user.enqueue("doc", "fourth")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    assertThat(user.contents()).containsExactly("dead DEAD", "third DEAD");
  }

  @Test
  void aCancelFreesTheIdForAnEnqueueThatFollowsAtOnce() {
    leaveDeadLetter(HOUR);
    user.edit("doc", "cancelled", 0);

    user.race(new ShardRequest.Cancel(1, 1, "q", "doc"), enqueue("third", false));

    assertThat(user.contents()).containsExactly("dead DEAD", "third WAITING");
    assertThat(user.sweep(Operation.EXPORT, ALL)).as("with stand-ins").hasSize(2);
  }

  @ParameterizedTest(name = "by a purge: {0}")
  @ValueSource(booleans = {true, false})
  void aFreedIdStaysFreeWhenThePolicyIsRaisedAndAfterARestore(boolean purges) {
    leaveDeadLetter(0);
    user.enqueue("doc", "cancelled");
    if (purges) {
      user.sweep(Operation.PURGE, ALL);
    } else {
      user.cluster.cancel("doc");
    }
    ShardUser restored = new ShardUser();
    restored.restore(user.sweep(Operation.EXPORT, ALL));

    for (ShardUser each : List.of(user, restored)) {
      each.cluster.rememberRareIdsFor(HOUR);
      assertThat(each.enqueue("doc", "third")).isEqualTo(EnqueueResult.Status.SAVED);
    }
  }

  @Test
  void andWhenItsNextJobHasFinished() {
    leaveDeadLetter(HOUR);
    user.edit("doc", "cancelled", 0);
    user.cluster.cancel("doc");
    user.cluster.enqueue(new NewJob("doc", "q", "other", 0, 0, Map.of(), new byte[0]));
    user.run("doc", Action.COMPLETE);

    assertThat(user.enqueue("doc", "fourth")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  void theIdOfADeletedDeadLetterIsRememberedForAsLong() {
    leaveDeadLetter(5_000);
    user.sweep(Operation.DELETE_DEAD, ALL);

    assertThat(user.contents()).isEmpty();
    assertThat(user.enqueue("doc", "early")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    user.cluster.world.runFor(5_000);
    assertThat(user.enqueue("doc", "late")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @ParameterizedTest(name = "names its queue: {0}")
  @ValueSource(booleans = {true, false})
  void aJobIsFoundWhileItIsRedriven(boolean namesQueue) {
    leaveDeadLetter(0);

    var replies =
        user.race(
            ShardUser.step(Operation.REDRIVE, ALL, new byte[0]),
            new ShardRequest.Lookup(1, 1, namesQueue ? List.of("q") : List.of(), "doc", true));

    assertThat(((ShardReply.Page) replies.getLast()).jobs())
        .map(view -> ShardUser.payloadOf(view) + " " + view.state())
        .containsExactly("dead WAITING");
  }

  @Test
  void aLateCompletionOfADeadLetterDoesNotHideItsSuccessorFromAnEdit() {
    LeaseToken late = leaveDeadLetter(HOUR);
    user.edit("doc", "second", 0);

    user.race(
        new ShardRequest.Settle(1, 1, false, List.of(Outcome.of(late, Action.COMPLETE))),
        enqueue("third", true));

    assertThat(user.contents()).containsExactly("third WAITING");
  }

  @ParameterizedTest(name = "of the dead letter's type: {0}")
  @ValueSource(booleans = {true, false})
  void aPurgeFreesAnIdThatADeadLetterHeld(boolean sameType) {
    leaveDeadLetter(HOUR);
    var job = new NewJob("doc", "q", sameType ? "rare" : "other", 0, 0, Map.of(), new byte[0]);
    user.cluster.enqueue(job.withOptions(0, true));
    var resend = new ShardRequest.Attempt(9, 2);
    var purge =
        new ShardRequest.Sweep(
            2, 1, Operation.PURGE, ALL, false, 9, new byte[0], Long.MAX_VALUE, resend);

    assertThat(((ShardReply.Page) user.race(purge).getFirst()).count()).isOne();

    assertThat(user.enqueue("doc", "third")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(user.contents()).containsExactly("dead DEAD", "third WAITING");
  }
}
