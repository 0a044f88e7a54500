package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

  @Test
  void aClientThatMayDropATenantIsRefused() {
    var undeclared =
        new Sweep(2, 1, Operation.EXPORT, ALL, false, 9, new byte[0], Long.MAX_VALUE, null, null);
    user.enqueue("plain", "");
    assertThat(user.cluster.ask("", _ -> undeclared)).isInstanceOf(ShardReply.Page.class);

    var standing = new Standing("acme", Priority.NORMAL);
    user.cluster.enqueue(
        new NewJob("owned", "q", "rare", 0, 0, Map.of(), new byte[0], 0, 0, false, standing));

    assertThat(user.cluster.ask("", _ -> undeclared)).isInstanceOf(Refusal.Rejected.class);
    assertThat(user.contents()).hasSize(2);
  }
}
