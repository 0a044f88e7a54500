package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redrive never lets older work pass for newer. */
class RedriveTest {
  private static final String FIRST = new OrderedId("key", "first").toString();
  private static final String SECOND = new OrderedId("key", "second").toString();

  private final ShardUser user = new ShardUser();

  @Test
  void itTakesTheNewestPayloadAlsoAfterARestore() {
    for (String payload : List.of("older", "newest")) {
      user.edit("doc", payload, 0);
      user.run("doc", Action.FAIL_PERMANENTLY);
    }
    ShardUser restored = new ShardUser();
    restored.restore(user.sweep(Operation.EXPORT, ALL));

    for (ShardUser each : List.of(user, restored)) {
      var page = each.pages(Operation.REDRIVE, ALL).getFirst();
      assertThat(each.contents()).containsExactly("older DEAD", "newest WAITING");
      assertThat(page.skipped()).isOne();
    }
  }

  @ParameterizedTest(name = "{0} letters")
  @ValueSource(ints = {1, 30})
  void itStartsNoEarlierPayloadOnceTheNewestHasCompleted(int letters) {
    for (int i = 0; i < letters; i++) {
      user.enqueue("doc", "older");
      user.run("doc", Action.FAIL_PERMANENTLY);
    }
    user.cluster.enqueueBacklog("later-", 1_000);
    user.enqueue("doc", "newer");
    user.edit("doc", "newest", 0);
    user.run("doc", Action.COMPLETE);

    assertThat(user.pages(Operation.REDRIVE, ALL)).allMatch(page -> page.count() == 0);
  }

  @Test
  void anOrderedJobKeepsItsSequence() {
    user.enqueue(FIRST, "x");
    long sequence = sequenceOf(user, FIRST);
    user.run(FIRST, Action.FAIL_PERMANENTLY);

    user.sweep(Operation.REDRIVE, ALL);

    assertThat(sequenceOf(user, FIRST)).isEqualTo(sequence);
  }

  @Test
  void itDoesSoInARestoredClusterWhoseLaterJobsGetHigherOnes() {
    user.cluster.host(1).jumpWallClock(ShardUser.HOUR);
    user.enqueue(FIRST, "x");
    ShardUser restored = new ShardUser(new LogCluster(1, 64_000_000));

    restored.restore(user.sweep(Operation.EXPORT, ALL));
    restored.cluster.lead(2);
    restored.enqueue(SECOND, "x");

    assertThat(sequenceOf(restored, FIRST))
        .isEqualTo(sequenceOf(user, FIRST))
        .isLessThan(sequenceOf(restored, SECOND));
  }

  private static long sequenceOf(ShardUser user, String id) {
    return requireNonNull(user.show(id).job().sequence());
  }
}
