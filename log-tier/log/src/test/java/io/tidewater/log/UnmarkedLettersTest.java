package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Selection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dead letter from before cluster format 6 does not show what became of its ID. */
class UnmarkedLettersTest {
  private final ShardUser user = new ShardUser();

  @BeforeEach
  void buryOneLetterBeforeTheUpgradeAndOneAfter() {
    bury("old");
    user.cluster.startMarkingLetters();
    bury("new");
  }

  private void bury(String id) {
    user.enqueue(id, id);
    user.run(id, Action.FAIL_PERMANENTLY);
  }

  @Test
  void anOldLetterHoldsNoIdWhenThePolicyIsRaised() {
    user.cluster.rememberRareIdsFor(HOUR);

    assertThat(user.enqueue("old", "next")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(user.enqueue("new", "next")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void anOldLetterIsRedrivenOnlyByItsKey() {
    user.sweep(Operation.REDRIVE, ALL);
    assertThat(user.contents()).containsExactly("old DEAD", "new WAITING");

    var byKey = new Selection("", "", 0, Long.MAX_VALUE, List.of(user.show("old").key()));
    user.sweep(Operation.REDRIVE, byKey);

    assertThat(user.contents()).containsExactly("new WAITING", "old WAITING");
  }
}
