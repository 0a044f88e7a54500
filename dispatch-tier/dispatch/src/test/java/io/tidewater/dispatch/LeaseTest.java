package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@NullUnmarked
class LeaseTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final Probe worker = new Probe(rig);
  private final List<Outcome> recorded = new ArrayList<>();
  private FakeJob job;
  private LeaseToken lease;

  @BeforeEach
  void leaseOneJob() {
    rig.setPolicy("mail", Policies.leaseMillis(5_000));
    shard.onReport = recorded::add;
    worker.subscribe(1);
    rig.runMillis(10);
    job = shard.enqueue("mail", 100, 0);
    rig.runMillis(10);
    lease = worker.leases.getFirst();
  }

  @Test
  void aShortLeaseCostsOneReportWhichIsAnsweredOnlyOnceDurable() {
    long request = worker.report(lease, Action.COMPLETE);
    rig.runMillis(1);
    assertThat(worker.statusOf(request)).isNull();
    rig.runMillis(2_000);
    assertThat(lease.attempt()).isEqualTo(1);
    assertThat(worker.statusOf(request)).isEqualTo(Status.OK);
    assertThat(recorded).extracting(Outcome::action).containsExactly(Action.COMPLETE);
  }

  @Test
  void aLeaseThatOutlivesASecondIsRecordedWithTheTimeThatRemains() {
    rig.runMillis(3_000);
    assertThat(recorded).extracting(Outcome::action).containsExactly(Action.EXTEND);
    assertThat(recorded.getFirst().millis()).isBetween(3_980L, 4_000L);
  }

  @Test
  void theRoundThatFollowsALostRecallReturnsBufferedJobsButNoLease() {
    FakeJob buffered = shard.enqueue("mail", 100, 0);
    rig.runMillis(10);
    shard.stallReads(Nanos.SECOND);

    shard.openRound();
    rig.runMillis(10);
    assertThat(buffered.dispatched).as("kept for a new leader").isTrue();

    shard.reopen();
    rig.runMillis(10);
    assertThat(buffered.dispatched).isFalse();
    assertThat(job.dispatched).isTrue();
  }

  @Test
  void anExtendedLeaseExpiresAtItsNewDeadline() {
    long request = worker.report(new Outcome(lease, Action.EXTEND, "", 20_000));
    rig.runMillis(19_900);
    assertThat(worker.statusOf(request)).isEqualTo(Status.OK);
    assertThat(job.attempts).isZero();
    rig.runMillis(200);
    assertThat(recorded.getLast().action()).isEqualTo(Action.EXPIRE);
  }

  @Test
  void aFrozenWorkerGetsNothingMoreUntilItReports() {
    worker.subscribe(1, "other");
    rig.runMillis(5_100);
    assertThat(job.attempts).isEqualTo(1);
    rig.runMillis(5_000);
    assertThat(worker.leases).hasSize(1);

    long late = worker.report(lease, Action.COMPLETE);
    rig.runMillis(20);
    assertThat(worker.statusOf(late)).isEqualTo(Status.ELSEWHERE);
    assertThat(worker.leases.getLast().attempt()).isEqualTo(2);
  }

  @Test
  void suspectsAndTheJobsBesideThemTakeTurnsForOneSlot() {
    List<FakeJob> suspects = new ArrayList<>();
    for (String type : List.of("mail", "push", "mail")) {
      suspects.add(shard.enqueue(type, 100, Nanos.MILLI));
      suspects.getLast().sharedLosses = 2;
      shard.enqueue("mail", 100, 0);
    }
    rig.runMillis(600);
    for (int run = 0; run < 7; run++) {
      worker.report(worker.leases.get(run), Action.COMPLETE);
      rig.runMillis(50);
    }

    assertThat(worker.leases.subList(1, 7))
        .map(held -> suspects.stream().anyMatch(suspect -> suspect.key.equals(held.key())))
        .containsExactly(true, false, true, false, true, false);
    assertThat(shard.unfinished).isEmpty();
  }

  @Test
  void aCancelledJobKeepsItsSlotUntilTheWorkerReportsIt() {
    shard.cancel(job);
    shard.enqueue("mail", 100, 0);
    rig.runMillis(500);
    assertThat(worker.leases).hasSize(1);
    worker.report(lease, Action.COMPLETE);
    rig.runMillis(10);
    assertThat(worker.leases).hasSize(2);
  }

  @Test
  void aRepeatedOutcomeSharesTheVerdictOfTheFirst() {
    long first = worker.report(lease, Action.FAIL);
    long repeat = worker.report(lease, Action.FAIL);
    long other = worker.report(lease, Action.COMPLETE);
    rig.runMillis(20);
    assertThat(worker.statusOf(first)).isEqualTo(Status.OK);
    assertThat(worker.statusOf(repeat)).isEqualTo(Status.OK);
    assertThat(worker.statusOf(other)).isEqualTo(Status.ELSEWHERE);
    assertThat(recorded).hasSize(1);
  }

  @Test
  void anOutcomeLostInAFailoverIsRepeatedAndTheJobIsNotRerun() {
    shard.cut = true;
    long request = worker.report(lease, Action.COMPLETE);
    rig.runMillis(1_000);
    shard.cut = false;
    shard.openRound();
    rig.runMillis(100);
    assertThat(worker.statusOf(request)).isEqualTo(Status.OK);
    assertThat(job.finished).isTrue();
    assertThat(worker.leases).hasSize(1);
  }

  @Test
  void anOutcomeThatMayHaveReachedASilentShardIsUnknown() {
    shard.cut = true;
    long request = worker.report(lease, Action.FAIL);
    rig.runMillis(3_500);
    long repeat = worker.report(lease, Action.FAIL);
    rig.runMillis(10);
    assertThat(worker.statusOf(request)).isEqualTo(Status.UNKNOWN);
    assertThat(worker.statusOf(repeat)).isEqualTo(Status.ELSEWHERE);
  }

  @Test
  void aNewEpochVoidsTheLeasesOfTheOld() {
    shard.epoch++;
    shard.openRound();
    rig.runMillis(10);
    long request = worker.report(lease, Action.COMPLETE);
    rig.runMillis(10);
    assertThat(worker.statusOf(request)).isEqualTo(Status.ELSEWHERE);
  }

  @Test
  void aTokenForAnotherJobEndsNoLease() {
    var forged = new LeaseToken(lease.key(), 2, lease.dispatcher(), lease.leaseId());
    long request = worker.report(forged, Action.COMPLETE);
    rig.runMillis(10);
    assertThat(worker.statusOf(request)).isEqualTo(Status.ELSEWHERE);
    assertThat(recorded).isEmpty();
  }

  @Test
  void aLeaseOutlivesItsConnectionAndFillsASlotOfTheNext() {
    worker.link.close();
    var returned = new Probe(rig);
    returned.subscribe(1, List.of(), List.of(lease));
    shard.enqueue("mail", 100, 0);
    rig.runMillis(100);
    assertThat(returned.leases).isEmpty();

    long request = returned.report(lease, Action.COMPLETE);
    rig.runMillis(20);
    assertThat(returned.statusOf(request)).isEqualTo(Status.OK);
    assertThat(returned.leases).hasSize(1);
  }

  @Test
  void aPausedDispatcherOffersNothingThatItBufferedBeforeThePause() {
    shard.enqueue("mail", 100, 0);
    rig.runMillis(10);
    rig.node(1).pauseMillis(800);
    worker.report(lease, Action.COMPLETE);
    rig.runMillis(700);
    shard.cut = true;
    rig.runMillis(500);
    assertThat(worker.leases).hasSize(1);
  }

  @Test
  void aRecallHasAYoungLeaseRecordedAtOnce() {
    shard.recall = true;
    rig.runMillis(200);
    assertThat(recorded).extracting(Outcome::action).containsExactly(Action.EXTEND);
    assertThat(recorded.getFirst().millis()).isBetween(4_800L, 5_000L);
  }

  @Test
  void aDispatcherHoldsJobsUntilTheShardHasConfirmedItsLastOutcome() {
    shard.cut = true;
    worker.report(lease, Action.COMPLETE);
    rig.runMillis(3_000);

    assertThat(job.finished).isFalse();
    assertThat(rig.node(1).dispatcher.holdsJobs()).isTrue();
  }

  @Test
  void anEmptyDispatcherHoldsJobsForAsLongAsAShardMayFeedIt() {
    worker.report(lease, Action.COMPLETE);
    rig.runMillis(100);
    assertThat(job.finished).isTrue();
    assertThat(rig.node(1).dispatcher.holdsJobs()).isTrue();

    shard.cut = true;
    rig.runMillis(3_000);

    assertThat(rig.node(1).dispatcher.holdsJobs()).isFalse();
  }

  @Test
  void aRecordedLeaseIsLeftToItsShardsCountOnceThatIsOutOfTouch() {
    worker.report(new Outcome(lease, Action.EXTEND, "", 60_000));
    rig.runMillis(100);
    assertThat(rig.node(1).dispatcher.typeStats())
        .extracting(DispatchType::running)
        .containsExactly(1);

    shard.cut = true;
    rig.runMillis(10_000);

    assertThat(rig.node(1).dispatcher.typeStats())
        .extracting(DispatchType::running)
        .containsExactly(0);
  }

  @Test
  void aRecalledShardGetsItsBufferedJobsBackAndItsLeasesSeenOut() {
    shard.enqueue("mail", 100, 0);
    rig.runMillis(10);
    shard.recall = true;
    rig.runMillis(200);
    worker.report(lease, Action.COMPLETE);
    rig.runMillis(200);
    assertThat(shard.returnedJobs).isEqualTo(1);
    assertThat(job.finished).isTrue();
    assertThat(worker.leases).hasSize(1);
  }
}
