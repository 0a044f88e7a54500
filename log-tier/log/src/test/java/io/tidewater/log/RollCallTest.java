package io.tidewater.log;

import static io.tidewater.log.BatchUser.progressOf;
import static io.tidewater.log.BatchUser.shardOf;
import static io.tidewater.protocol.batch.Awaits.After.COMPLETED;
import static io.tidewater.protocol.batch.Awaits.After.FINISHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A final job asks its parts before it acts on a failure, and after a recovery. */
class RollCallTest {
  private final BatchUser batches = new BatchUser(new LogCluster(1, 16_000_000, List.of(1)));
  private final LogCluster cluster = batches.cluster;

  private static boolean tells(BatchMessage message, PartEnd end) {
    return message instanceof BatchMessage.Tell tell
        && tell.ends().stream().anyMatch(ends -> ends.end() == end);
  }

  private void restart() {
    cluster.host(1).powerLoss();
    cluster.host(1).start();
    cluster.lead(1);
  }

  private void rememberParts() {
    cluster.setPolicies(
        Map.of(new TypeName("parts", "*"), Policy.EMPTY.withRemember(ShardUser.HOUR)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"redriven", "resent", "cancelled and resent"})
  void aPartThatIsBackIsAwaitedThoughItsBatchWasNotTold(String how) {
    String batch = batches.open("f", 2, FINISHED);
    String part = batches.send(batch, 0);
    if (how.startsWith("cancelled")) {
      cluster.cancelIn("parts", part);
    } else {
      batches.kill(part);
    }
    assertThat(progressOf(batches.show("f")).failed()).isOne();

    batches.passes = message -> !tells(message, PartEnd.PENDING);
    if (how.equals("redriven")) {
      cluster.redrive(part);
    } else {
      batches.send(batch, 0);
    }
    cluster.complete(batches.send(batch, 1));

    assertThat(progressOf(batches.show("f"))).isEqualTo(new Progress(2, 1, 0, 0));
    cluster.complete(part);
    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aCompletionThatIsStillOwedOverrulesAFailure() {
    String batch = batches.open("f", 2, COMPLETED);
    cluster.cancelIn("parts", batches.send(batch, 0));
    batches.show("f");

    batches.passes = message -> !(message instanceof BatchMessage.Ask);
    cluster.complete(batches.send(batch, 1));
    batches.show("f");
    batches.passes =
        message -> !(message instanceof BatchMessage.Tell || message instanceof BatchMessage.Ask);
    cluster.complete(batches.send(batch, 0));
    batches.passes = message -> !(message instanceof BatchMessage.Tell);

    assertThat(progressOf(batches.show("f"))).isEqualTo(new Progress(2, 2, 0, 0));
    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aCompletionThatIsStillOwedGoesWithItsPartInASplit() {
    String batch = batches.open("f", 16, COMPLETED);
    IntStream.range(1, 16).forEach(part -> cluster.cancelIn("parts", batches.send(batch, part)));
    batches.show("f");
    batches.passes = message -> !(message instanceof BatchMessage.Ask);
    cluster.complete(batches.send(batch, 0));
    batches.show("f");

    batches.passes = _ -> false;
    IntStream.range(1, 16).forEach(part -> cluster.complete(batches.send(batch, part)));
    batches.split();
    batches.passes = message -> !(message instanceof BatchMessage.Tell);

    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aNewLeaderTakesUpACheckThatNoPartPrompts() {
    String batch = batches.open("f", 2, FINISHED);
    batches.kill(batches.send(batch, 0));
    batches.show("f");
    batches.passes = message -> !(message instanceof BatchMessage.Ask);
    cluster.complete(batches.send(batch, 1));
    assertThat(batches.show("f").state()).isEqualTo(State.AWAITING);

    restart();
    batches.passes = _ -> true;

    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aBatchWithNoFailureAsksNothing() {
    batches.passes = message -> !(message instanceof BatchMessage.Ask);
    String batch = batches.open("f", 2, COMPLETED);
    cluster.complete(batches.send(batch, 0));
    cluster.complete(batches.send(batch, 1));

    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  /** Its one part is on shard 1, and it is on shard 2. */
  private String openAcrossShards(Awaits.After after) {
    batches.split();
    for (int i = 0; ; i++) {
      String id = "f" + i;
      if (shardOf(id) == 2) {
        String batch = batches.open(id, 1, after);
        if (shardOf(PartId.of(batch, 0)) == 1) {
          batches.send(batch, 0);
          return id;
        }
        cluster.cancel(id);
      }
    }
  }

  private String partOf(String finalJob) {
    return PartId.of(String.valueOf(batches.show(finalJob).job().handle()), 0);
  }

  @ParameterizedTest(name = "by keys: {0}")
  @ValueSource(booleans = {false, true})
  void aFinalJobWaitsForThePurgeThatSelectsIt(boolean isByKeys) {
    String id = openAcrossShards(FINISHED);
    String part = partOf(id);
    List<JobKey> keys = List.of(batches.show(id).key(), batches.show(part).key());
    Selection both = isByKeys ? new Selection("", "", 0, Long.MAX_VALUE, keys) : ShardUser.ALL;

    assertThat(batches.sweep(part, Operation.PURGE, both)).isOne();
    batches.show(id);
    restart();
    cluster.world.runFor(60_000);

    assertThat(batches.show(id).state()).isEqualTo(State.AWAITING);
    assertThat(batches.sweep(id, Operation.PURGE, both)).isOne();
  }

  @Test
  void aFinalJobThatAPurgeNeverComesToDiesAndSaysSo() {
    String id = openAcrossShards(FINISHED);
    batches.sweep(partOf(id), Operation.PURGE, ShardUser.ALL);

    cluster.world.runFor(ShardUser.HOUR + 10_000);

    assertThat(batches.show(id).lastError()).contains("a purge cancelled its parts");
    cluster.redrive(id);
    assertThat(batches.show(id).state()).isEqualTo(State.WAITING);
  }

  @ParameterizedTest(name = "the purged part then dies: {0}")
  @ValueSource(booleans = {false, true})
  void aStoppedPurgeIsForgottenOnceWhatItTookHasRun(boolean dies) {
    batches.split();
    String id =
        IntStream.range(0, 99).mapToObj(i -> "f" + i).filter(f -> shardOf(f) == 2).toList().get(0);
    String batch = batches.open(id, 12, FINISHED);
    int purged =
        IntStream.range(0, 12).filter(i -> shardOf(PartId.of(batch, i)) == 1).min().orElseThrow();
    assertThat(batches.sweep(batches.send(batch, purged), Operation.PURGE, ShardUser.ALL)).isOne();
    assertThat(progressOf(batches.show(id)).cancelled()).isOne();

    int dying = dies ? purged : (purged + 1) % 12;
    batches.kill(batches.send(batch, dying));
    IntStream.range(0, 12)
        .filter(part -> part != dying)
        .forEach(part -> cluster.complete(batches.send(batch, part)));

    assertThat(batches.show(id).state()).isEqualTo(State.WAITING);
  }

  @Test
  @ExpectedToFail(
      value = "resent-cancelled-part-stays-cancelled",
      withExceptions = AssertionError.class)
  void aMergedFinalJobAwaitsAPartThatWasCancelledAndSentAgain() {
    String batch = batches.open("f", 2, FINISHED);
    cluster.cancelIn("parts", batches.send(batch, 0));
    batches.show("f");
    batches.send(batch, 0);
    String other = batches.send(batch, 1);
    batches.show("f");

    var merged = new BatchUser(new LogCluster(1, 16_000_000, List.of(1)));
    merged.user.merge(batches.user.backUp());
    merged.cluster.redrive("f");
    merged.cluster.redrive(other);
    merged.cluster.complete(other);

    assertThat(merged.show("f").state()).isEqualTo(State.AWAITING);
  }

  @Test
  void aPurgeOfPartsAloneEndsTheWait() {
    String id = openAcrossShards(FINISHED);

    batches.sweep(
        partOf(id), Operation.PURGE, new Selection("parts", "", 0, Long.MAX_VALUE, List.of()));

    assertThat(batches.show(id).state()).isEqualTo(State.WAITING);
  }

  @Test
  void anOldDeathThatIsToldAgainSparesARedrivenFinalJob() {
    List<BatchMessage> told = new ArrayList<>();
    batches.passes = message -> !tells(message, PartEnd.DEAD) || told.add(message);
    String part = batches.send(batches.open("f", 1, COMPLETED), 0);
    batches.kill(part);
    assertThat(batches.show("f").state()).isEqualTo(State.DEAD);
    cluster.redrive("f");

    var old = (BatchMessage.Tell) told.getFirst();
    var again = new BatchMessage.Tell(1, 1, 1, cluster.host(1).wallMillis() + 1, old.ends());
    cluster.host(1).execute(node -> node.log.receive(1, again));
    cluster.world.runFor(30_000);

    assertThat(batches.show("f").state()).isEqualTo(State.AWAITING);
  }

  @ParameterizedTest(name = "and is then mended: {0}")
  @ValueSource(booleans = {false, true})
  void aPartDiesAgainBeforeItsFinalJobIsRedriven(boolean isMended) {
    String part = batches.send(batches.open("f", 1, COMPLETED), 0);
    batches.kill(part);
    batches.show("f");
    cluster.redrive(part);
    batches.kill(part);
    batches.show("f");

    cluster.redrive("f");
    assertThat(progressOf(batches.show("f")).dead()).isOne();
    if (isMended) {
      cluster.redrive(part);
      cluster.complete(part);
    }
    cluster.world.runFor(20_000);

    assertThat(batches.show("f").state()).isEqualTo(isMended ? State.WAITING : State.DEAD);
  }

  @Test
  void aMergedFinalJobKeepsItsFailures() {
    String batch = batches.open("f", 3, FINISHED);
    batches.kill(batches.send(batch, 0));
    cluster.cancelIn("parts", batches.send(batch, 1));
    String last = batches.send(batch, 2);
    batches.show("f");

    var other = new ShardUser();
    other.merge(batches.user.backUp());
    other.redriveSalvaged();
    other.cluster.complete(last);
    other.cluster.world.runFor(1_000);

    assertThat(other.show("f").state()).isEqualTo(State.WAITING);
    assertThat(progressOf(other.show("f"))).isEqualTo(new Progress(3, 1, 1, 1));
  }

  /** The backup has a final job of three parts, of which the first two then complete. */
  private String undoPurgeAfterTwoCompletions() {
    String batch = batches.open("f", 3, COMPLETED);
    List<String> parts =
        List.of(batches.send(batch, 0), batches.send(batch, 1), batches.send(batch, 2));
    List<JobView> backup =
        batches.user.backUp().stream()
            .filter(view -> !parts.subList(0, 2).contains(view.job().id()))
            .toList();
    parts.subList(0, 2).forEach(cluster::complete);
    batches.show("f");
    batches.user.sweep(Operation.PURGE, ShardUser.ALL);
    cluster.world.runFor(1_000);
    batches.user.merge(backup);
    batches.user.redriveSalvaged();
    return parts.getLast();
  }

  @ParameterizedTest(name = "by {0}")
  @ValueSource(strings = {"remember_ms", "keep_finished_ms"})
  void aMergedFinalJobLearnsOfTheCompletionsThatAShardStillShows(String policy) {
    if (policy.equals("remember_ms")) {
      rememberParts();
    } else {
      cluster.setPolicies(
          Map.of(new TypeName("parts", "*"), Policy.EMPTY.withKeepFinished(ShardUser.HOUR)));
    }

    cluster.complete(undoPurgeAfterTwoCompletions());

    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aFinalJobWhoseEndsAreLostDiesNamingThemAndRunsOnceRedrivenByKey() {
    String last = undoPurgeAfterTwoCompletions();
    cluster.world.runFor(400_000);
    assertThat(batches.show("f").state()).as("while a part is pending").isEqualTo(State.AWAITING);

    cluster.complete(last);
    cluster.world.runFor(320_000);

    assertThat(batches.show("f").lastError()).contains("no trace of parts 0, 1;");
    assertThat(batches.sweep("f", Operation.REDRIVE, ShardUser.ALL)).isZero();
    cluster.redrive("f");
    assertThat(batches.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aFinalJobAwaitsPartsThatAreYetToBeSent() {
    cluster.complete(batches.send(batches.open("f", 2, COMPLETED), 0));
    restart();

    cluster.world.runFor(400_000);

    assertThat(batches.show("f").state()).isEqualTo(State.AWAITING);
  }

  @Test
  void aLossOnAnotherShardEndsTheWaitForPartsWithNoTrace() {
    cluster.complete(batches.send(batches.open("f", 2, COMPLETED), 0));
    batches.show("f");

    var loss = new BatchMessage.LossAccepted(1, cluster.host(1).wallMillis());
    cluster.host(1).execute(node -> node.log.receive(1, loss));
    cluster.world.runFor(320_000);

    assertThat(batches.show("f").lastError()).contains("no trace of parts 1;");
  }

  @Test
  void aRestoredFinalJobCountsARememberedPart() {
    rememberParts();
    String part = batches.send(batches.open("f", 1, COMPLETED), 0);
    List<JobView> backup = new ArrayList<>(batches.user.backUp().subList(0, 1));
    cluster.complete(part);
    batches.show("f");
    batches.user.backUp().stream()
        .filter(view -> view.job().id().equals(part))
        .forEach(backup::add);

    var other = new ShardUser();
    other.restore(backup);
    other.cluster.world.runFor(1_000);

    assertThat(other.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void formatSevenAsksNothingAndItsRedrivenJobsAreTakenOver() {
    cluster.setFormat(7);
    List<BatchMessage> sent = new ArrayList<>();
    batches.passes = sent::add;
    String batch = batches.open("f", 2, COMPLETED);
    batches.kill(batches.send(batch, 0));
    batches.kill(batches.send(batch, 1));
    assertThat(batches.show("f").state()).isEqualTo(State.DEAD);
    cluster.redrive("f");
    assertThat(progressOf(batches.show("f")).dead()).isZero();
    assertThat(sent)
        .allMatch(
            each -> each instanceof BatchMessage.Tell || each instanceof BatchMessage.Counted);

    cluster.setFormat(8);
    cluster.world.runFor(30_000);

    assertThat(progressOf(batches.show("f")).dead()).isEqualTo(2);
    assertThat(batches.show("f").state()).isEqualTo(State.AWAITING);
  }
}
