package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Whether a request as from release 0.2.0 gets only messages that it can read. */
  private boolean servesFormatFour() {
    List<Message> got = new ArrayList<>();
    user.cluster
        .host(1)
        .connect(got::add)
        .send(
            new Sweep(
                2, 1, Operation.EXPORT, ALL, false, 9, new byte[0], Long.MAX_VALUE, null, null));
    user.cluster.world.runFor(1_000);
    assertThat(got.getLast()).as("what release 0.3.0 reads").isInstanceOf(ShardReply.Page.class);
    return got.stream().noneMatch(ShardReply.Bound.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenant", "priority", "sequence", "setting", "record"})
  void aClientThatWouldDropSomethingGetsNoBackup(String what) {
    user.cluster.setFormat(5);
    user.enqueue("plain", "");
    assertThat(servesFormatFour()).isTrue();

    NewJob job = ShardUser.job("new", "", 0);
    switch (what) {
      case "tenant" -> user.cluster.enqueue(job.with(new Standing("acme", Priority.NORMAL)));
      case "priority" -> user.cluster.enqueue(job.with(new Standing(null, Priority.HIGH)));
      case "sequence" -> user.enqueue(OrderedId.whole("row", "e1"), "");
      case "setting" -> user.cluster.setRarePolicy(Policy.EMPTY.withKeepDead(ShardUser.HOUR));
      default -> {
        user.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(ShardUser.HOUR));
        user.run("plain", Action.COMPLETE);
        user.cluster.setRarePolicy(Policy.EMPTY);
      }
    }

    assertThat(servesFormatFour()).isFalse();
  }

  @Test
  void atFormatSixAnEarlierReleaseIsRefused() {
    var undeclared =
        new Sweep(2, 1, Operation.EXPORT, ALL, false, 9, new byte[0], Long.MAX_VALUE, null, null);
    user.enqueue("plain", "");
    assertThat(user.cluster.ask("", _ -> undeclared)).isInstanceOf(Refusal.Rejected.class);

    user.cluster.enqueue(ShardUser.job("owned", "", 0).with(new Standing("acme", Priority.NORMAL)));

    assertThat(user.cluster.ask("", _ -> undeclared)).isInstanceOf(Refusal.Rejected.class);
    assertThat(user.contents()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPORT", "EXPORT_FINISHED"})
  void itMissesNothingThoughItsShardIsSalvagedMeanwhile(Operation operation) {
    ShardUser only = new ShardUser(Disasters.cluster(1, 1));
    only.cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(ShardUser.HOUR));
    for (int i = 0; i < 20; i++) {
      only.enqueue("waits" + i, "x");
      only.enqueue("done" + i, "x");
      only.report(Outcome.of(only.lease("done" + i), Action.COMPLETE).withResult(new byte[60_000]));
    }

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
          Disasters.loseIndex(only.cluster.host(1));
          only.cluster.host(1).start();
          only.cluster.world.runFor(20_000);
        }
        cursor = page.cursor();
      } while (cursor.length > 0);
      assertThat(ids).hasSize(20);
    }
  }
}
