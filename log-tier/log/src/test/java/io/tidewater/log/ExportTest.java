package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A backup gets all that it must, or is refused. */
class ExportTest {
  private final ShardUser user = new ShardUser();

  private ShardReply.Page exportOne(byte[] cursor) {
    var step = new Sweep(2, 1, Operation.EXPORT, ALL, false, 1, cursor, Long.MAX_VALUE);
    return (ShardReply.Page) user.cluster.ask("", _ -> step);
  }

  @Test
  void itFollowsTheHoldOfADeadLetterThatIsDeletedMeanwhile() {
    user.cluster.rememberRareIdsFor(ShardUser.HOUR);
    user.enqueue("first", "");
    user.enqueue("dead", "");
    user.run("dead", Action.FAIL_PERMANENTLY);
    ShardReply.Page page = exportOne(new byte[0]);

    user.sweep(Operation.DELETE_DEAD, ALL);

    List<JobView> rest = new ArrayList<>();
    while (page.cursor().length > 0) {
      page = exportOne(page.cursor());
      rest.addAll(page.jobs());
    }
    assertThat(rest).extracting(JobView::state).containsExactly(JobView.State.REMEMBERED);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPORT", "EXPORT_FINISHED"})
  void itMissesNothingThoughItsShardIsSalvagedMeanwhile(Operation operation) {
    ShardUser only = new ShardUser(Disasters.cluster(1, 1));
    only.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(ShardUser.HOUR));
    for (int i = 0; i < 20; i++) {
      only.enqueue("waits" + i, "x");
    }
    Runnable finishJobs =
        () -> {
          for (int i = 0; i < 20; i++) {
            only.enqueue("done" + i, "x");
            only.report(
                Outcome.of(only.lease("done" + i), Action.COMPLETE).withResult(new byte[60_000]));
          }
        };
    finishJobs.run();

    // The new numbers may be higher or lower than the old.
    for (int salvages = 0; salvages < 6; salvages++) {
      Set<String> ids = new HashSet<>();
      byte[] cursor = {};
      do {
        var step = new Sweep(2, 1, operation, ALL, false, 5, cursor, Long.MAX_VALUE);
        var page = (ShardReply.Page) only.cluster.ask("", _ -> step);
        page.jobs().forEach(view -> ids.add(view.job().id()));
        if (cursor.length == 0) {
          assertThat(page.cursor()).isNotEmpty();
          Disasters.loseIndexAndSalvage(only.cluster);
          // A salvage brings back no finished job, so these take the old numbers.
          finishJobs.run();
        }
        cursor = page.cursor();
      } while (cursor.length > 0);
      assertThat(ids).hasSize(20);
    }
  }
}
