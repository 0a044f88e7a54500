package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.Caller;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster that was promoted by force shows no job as done whose work it has lost. */
class ForcedPromotionGapsTest extends PrimaryAndStandby {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int JOBS = 10;

  private final Region standby = standbyWith(24 << 20);

  @Test
  void aFanOutThatCannotBeSentAgainHasAllItsChildren() {
    assertThat(childrenLostForGood(/* isOneShardBehind= */ false)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "promotion-strands-fan-out", withExceptions = AssertionError.class)
  void soItHasThoughOneShardWasBehind() {
    assertThat(childrenLostForGood(/* isOneShardBehind= */ true)).isEmpty();
  }

  private List<String> childrenLostForGood(boolean isOneShardBehind) {
    primary.set(Jobs.typeOf(Kind.KEPT), Policy.EMPTY.withRemember(HOUR_MILLIS));
    awaitCopy(standby);
    if (isOneShardBehind) {
      primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
      world.runFor(1_000);
    }
    Map<NewJob, List<NewJob>> childrenByRoot = new LinkedHashMap<>();
    for (int root = 0; root < JOBS; root++) {
      childrenByRoot.put(keptJob(root), IntStream.range(0, 8).mapToObj(_ -> delayedJob()).toList());
    }
    childrenByRoot.keySet().forEach(this::save);
    List<LeaseToken> leases = lease(JOBS, standby);
    childrenByRoot.values().forEach(children -> children.forEach(this::save));
    for (LeaseToken lease : leases) {
      primary.call(core -> core.report(completionOf(lease), Caller.PATIENT)).join();
    }
    world.runFor(3_000);

    losePrimary();

    List<String> lost = new ArrayList<>();
    childrenByRoot.forEach((root, children) -> {
      if (standby.enqueue(root).equals("DUPLICATE")) {
        children.stream().map(NewJob::id).filter(id -> lookUp(id).isEmpty()).forEach(lost::add);
      }
    });
    return lost;
  }

  @Test
  void aJobThatIsShownAsCompletedHasItsFollowUp() {
    assertThat(completedWithoutFollowUp(/* isCatchingUp= */ false)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "promoted-standby-shows-dropped-work-as-completed",
      withExceptions = AssertionError.class)
  void soItHasThoughTheStandbyWasCatchingUp() {
    assertThat(completedWithoutFollowUp(/* isCatchingUp= */ true)).isEmpty();
  }

  private List<String> completedWithoutFollowUp(boolean isCatchingUp) {
    primary.set(Jobs.typeOf(Kind.KEPT), Policy.EMPTY.withKeepFinished(HOUR_MILLIS));
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    Map<Long, String> idByHash = new LinkedHashMap<>();
    for (int i = 0; i < JOBS; i++) {
      NewJob job = keptJob(i);
      save(job);
      idByHash.put(JobKey.hashOf(job.id()), job.id());
    }
    Map<String, String> followUpById = new LinkedHashMap<>();
    for (LeaseToken lease : List.copyOf(lease(JOBS, standby))) {
      List<NewJob> next = List.of(delayedJob().withId(""));
      followUpById.put(
          Objects.requireNonNull(idByHash.get(lease.key().hash())),
          primary.call(core -> core.followUp(completionOf(lease), next)).join().ids().getFirst());
    }
    enqueue(6_000, 1_000);
    world.network().heal();
    if (isCatchingUp) {
      await(() -> unfinishedIn(standby) > 1_000, standby);
    } else {
      awaitCopy(standby);
    }

    losePrimary();

    return followUpById.entrySet().stream()
        .filter(each -> isCompleted(each.getKey()))
        .filter(each -> lookUp(each.getValue()).isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static NewJob keptJob(int number) {
    return Jobs.of(new Name(Kind.KEPT, 0, number), 0, 0);
  }

  private NewJob delayedJob() {
    return Jobs.of(new Name(Kind.PLAIN, 0, ++serial), HOUR_MILLIS, 0);
  }

  private static Outcome completionOf(LeaseToken lease) {
    return Outcome.of(lease, Outcome.Action.COMPLETE);
  }

  private void save(NewJob job) {
    assertThat(primary.enqueue(job)).isEqualTo("SAVED");
  }

  private void losePrimary() {
    primary.nodes().forEach(Host::powerLoss);
    standby.promoteByForce();
    await(() -> standby.status().state() == MirrorStatus.State.PROMOTED, standby);
  }

  private boolean isCompleted(String id) {
    return lookUp(id).filter(view -> view.state() == JobView.State.COMPLETED).isPresent();
  }

  private Optional<JobView> lookUp(String id) {
    return standby.call(core -> core.lookUp(Jobs.QUEUE, id)).join();
  }
}
