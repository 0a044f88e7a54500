package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which salvaged dead letters a redrive leaves to the operator's choice. */
class SalvagedRedriveTest {
  private final ShardUser user = new ShardUser();
  private long lastMillis;

  @ParameterizedTest(name = "dry run: {0}")
  @ValueSource(booleans = {false, true})
  void aBulkRedriveSkipsAndCountsTheLettersOfAnIdThatHasSeveral(boolean isDry) {
    salvage("doc", "old", "new");
    salvage("single", "only");

    ShardReply.Page page = redrive(ALL.onlySalvaged(), isDry);

    assertThat(page.count()).isOne();
    assertThat(page.skipped()).isEqualTo(2);
    assertThat(user.contents())
        .containsExactly("old DEAD", "new DEAD", isDry ? "only DEAD" : "only WAITING");
  }

  @Test
  void aKeyChoosesOneOfSeveralLetters() {
    salvage("doc", "old", "new");

    redrive(byKeys(letters().subList(1, 2)), false);

    assertThat(user.contents()).containsExactly("old DEAD", "new WAITING");
  }

  @Test
  void theLetterThatWasNotChosenRunsInNoLaterBulkRedrive() {
    salvage("doc", "old", "new");
    redrive(byKeys(letters().subList(1, 2)), false);
    user.run("doc", Outcome.Action.COMPLETE);

    assertThat(user.redriveSalvaged()).isOne();
    assertThat(user.contents()).containsExactly("old DEAD");
  }

  @Test
  void keysThatNameSeveralLettersOfAnIdChooseNone() {
    salvage("doc", "old", "new");

    assertThat(redrive(byKeys(letters()), false).skipped()).isEqualTo(2);
  }

  @Test
  void ordinaryLettersDoNotCountAsSalvagedOnes() {
    user.enqueue("doc", "failed");
    user.run("doc", Outcome.Action.FAIL_PERMANENTLY);
    salvage("doc", "found");

    assertThat(user.redriveSalvaged()).isZero();
    assertThat(user.contents()).containsExactly("failed DEAD", "found WAITING");
  }

  @Test
  void aSecondSalvagedLetterIsSeenAmongMoreLettersThanASearchHolds() {
    for (int i = 0; i < 200; i++) {
      user.enqueue("doc", "failed");
      user.report(
          new Outcome(user.lease("doc"), Outcome.Action.FAIL_PERMANENTLY, "e".repeat(2_000), 0));
    }
    salvage("doc", "old", "new");
    JobView newer = letters().getLast();
    long now = user.cluster.host(1).wallMillis();
    Job later = Job.of(ShardUser.job("doc", "an ordinary letter", 0), now, now);
    user.salvage(new JobView(newer.key(), later, JobView.State.DEAD, 1, now, "it failed"));
    user.cluster.enqueueBacklog("later", 6_000);
    user.cluster.world.runFor(5_000);

    var page = redrive(ShardUser.between(newer.atMillis(), newer.atMillis() + 1), false);

    assertThat(page.skipped()).isOne();
  }

  @Test
  void aLetterWhoseIdIsRememberedRunsOnlyByKeyOrOnceTheIdIsFree() {
    user.cluster.rememberRareIdsFor(HOUR);
    user.enqueue("doc", "done");
    user.run("doc", Outcome.Action.COMPLETE);
    user.cluster.rememberRareIdsFor(1_000);
    user.enqueue("brief", "done");
    user.run("brief", Outcome.Action.COMPLETE);
    salvage("doc", "held");
    salvage("brief", "free");
    user.cluster.world.runFor(1_000);

    assertThat(user.redriveSalvaged()).isOne();
    assertThat(user.contents()).containsExactly("held DEAD", "free WAITING");
    redrive(byKeys(letters()), false);
    assertThat(user.contents()).containsExactly("free WAITING", "held WAITING");
  }

  private void salvage(String id, String... payloads) {
    user.cluster.lookUp("once it is open");
    for (String payload : payloads) {
      Job job = Job.of(ShardUser.job(id, payload, 0), ++lastMillis, lastMillis);
      var view =
          new JobView(
              new JobKey(JobKey.hashOf(id), 1), job, JobView.State.WAITING, 0, lastMillis, "");
      user.salvage(JobViews.inDoubt(view, user.cluster.host(1).wallMillis()));
    }
  }

  private List<JobView> letters() {
    return user.sweep(Operation.LIST_DEAD, ALL);
  }

  private static Selection byKeys(List<JobView> letters) {
    return new Selection("", "", 0, Long.MAX_VALUE, letters.stream().map(JobView::key).toList());
  }

  private ShardReply.Page redrive(Selection selection, boolean isDry) {
    var sweep =
        new ShardRequest.Sweep(
            2, 1, Operation.REDRIVE, selection, isDry, 1_000, new byte[0], Long.MAX_VALUE);
    return (ShardReply.Page) user.cluster.ask("", _ -> sweep);
  }
}
