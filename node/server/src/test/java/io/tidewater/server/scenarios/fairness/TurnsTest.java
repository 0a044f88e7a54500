package io.tidewater.server.scenarios.fairness;

import static io.tidewater.protocol.Priority.HIGH;
import static io.tidewater.protocol.Priority.LOW;
import static io.tidewater.protocol.Priority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Standing;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which of a type's jobs start first: higher priorities, and then tenants in turn. */
class TurnsTest {
  /** Where the jobs wait. */
  enum Place {
    DISPATCHER,
    MEMORY,
    DISK,
    DISK_AFTER_A_RESTART
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private final Set<String> unstarted = new HashSet<>();
  private int ids;

  @ParameterizedTest
  @EnumSource
  void higherPrioritiesGoFirstAndLowerOnesKeepAShare(Place place) {
    begin(place);
    enqueue(400, "t", null, LOW, 0);
    enqueue(400, "t", null, NORMAL, 0);
    enqueue(200, "t", null, HIGH, 0);
    moveTo(place);

    List<Job> first = run(200, 50);
    assertThat(countOf(first, HIGH)).isBetween(165L, 185L);
    assertThat(countOf(first, NORMAL)).isGreaterThanOrEqualTo(12);
    assertThat(countOf(first, LOW)).isGreaterThanOrEqualTo(7);
    run(50, 50);
    assertThat(countOf(run(210, 50), LOW)).isBetween(8L, 12L);
    runTheRest();
  }

  @ParameterizedTest(name = "{0}, {1} at once")
  @CsvSource({"MEMORY,1", "MEMORY,50", "DISK,1"})
  void aLowerPriorityIsPassedNoMoreOftenThanPromised(Place place, int atOnce) {
    checkHowOftenLowerOnesArePassed(place, atOnce, 0);
  }

  @Test
  @ExpectedToFail(
      value = "first-lower-priority-turn-is-late",
      withExceptions = AssertionError.class)
  void alsoWhileItIsSlowToRead() {
    checkHowOftenLowerOnesArePassed(Place.DISK, 1, 200);
  }

  private void checkHowOftenLowerOnesArePassed(Place place, int atOnce, long readDelayMillis) {
    enqueue(30, "t", null, LOW, 0);
    enqueue(30, "t", null, NORMAL, 0);
    moveTo(place);
    cluster.hosts.forEach(host -> host.drive().setReadDelayMillis(readDelayMillis));
    cluster.world.runFor(3_000);
    enqueue(150, "t", null, HIGH, 0);

    String starts =
        run(150, atOnce).stream()
            .map(job -> job.priority().name().substring(0, 1))
            .collect(Collectors.joining());
    assertThat(starts.replace("L", "")).as(starts).doesNotContain("H".repeat(11));
    assertThat(starts).doesNotContainPattern("[HN]{21}");
  }

  @ParameterizedTest(name = "concurrency {0}, rate {1}")
  @CsvSource({"1,0", "4,0", "0,200"})
  void higherPrioritiesGoFirstWithinASharedLimit(int concurrency, double rate) {
    Rules rules = new Rules(cluster);
    rules.putLimit("database", new Limit(rate, concurrency));
    rules.setPolicy("*", Policy.EMPTY.withLimit("database"));
    for (int type = 0; type < 5; type++) {
      enqueue(40, "bulk-" + type, null, LOW, 0);
    }
    enqueue(120, "urgent", null, HIGH, 0);

    assertThat(countOf(run(110, 4), LOW)).isBetween(3L, 10L);
    runTheRest();
  }

  @ParameterizedTest
  @EnumSource
  void smallTenantsPassABigOnesBacklog(Place place) {
    begin(place);
    enqueue(1_500, "t", "big", NORMAL, 0);
    for (int tenant = 0; tenant < 10; tenant++) {
      enqueue(3, "t", "small-" + tenant, NORMAL, 0);
    }
    enqueue(3, "t", null, NORMAL, 0);
    moveTo(place);

    assertThat(run(100, 1)).filteredOn(job -> !"big".equals(job.tenant())).hasSize(33);
    runTheRest();
  }

  @ParameterizedTest
  @EnumSource
  void backloggedTenantsGetEqualShares(Place place) {
    begin(place);
    enqueue(1_200, "t", null, NORMAL, 0);
    enqueue(600, "t", "second", NORMAL, 0);
    enqueue(300, "t", "third", NORMAL, 0);
    moveTo(place);

    Map<String, Long> starts =
        run(600, 10).stream()
            .collect(Collectors.groupingBy(job -> "" + job.tenant(), Collectors.counting()));
    assertThat(starts.values()).hasSize(3).allMatch(count -> Math.abs(count - 200) <= 10);
    runTheRest();
  }

  @Test
  void aTenantsJobPassesABurstThatItsDispatcherHolds() {
    begin(Place.DISPATCHER);
    enqueue(300, "t", null, NORMAL, 0);
    cluster.world.runFor(500);
    enqueue(30, "t", null, NORMAL, 0);
    enqueue(1, "t", "small", NORMAL, 0);

    assertThat(run(25, 1)).anyMatch(job -> "small".equals(job.tenant()));
    runTheRest();
  }

  @ParameterizedTest
  @EnumSource
  void aTenantsDelayedJobsPassAMassThatFellDueBeforeThem(Place place) {
    begin(place);
    enqueue(1_500, "t", "big", NORMAL, 30_000);
    enqueue(40, "t", "small", NORMAL, 31_000);
    moveTo(place);
    cluster.world.runFor(31_000);

    assertThat(run(130, 1)).filteredOn(job -> "small".equals(job.tenant())).hasSize(40);
    runTheRest();
  }

  @Test
  void aJobThatWentBackToTheDiskKeepsItsTurn() {
    enqueue(1_500, "t", "big", NORMAL, 0);
    enqueue(6, "t", "small", NORMAL, 0);
    moveTo(Place.DISK);
    List<Job> started = run(1, 1);
    new Rules(cluster).setPolicy("t", Policy.EMPTY.withPaused(true));
    new Rules(cluster).setPolicy("t", Policy.EMPTY.withPaused(false));

    started.addAll(run(40, 1));
    assertThat(started).filteredOn(job -> "small".equals(job.tenant())).hasSize(6);
  }

  @Test
  void anEditCannotMoveAJobToAnotherLine() {
    NewJob job = jobOf("t", "one", HIGH, 0).withOptions(0, true);
    assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.SAVED);

    assertThat(cluster.enqueue(job.with(Standing.of("one", LOW))))
        .isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.enqueue(job.with(Standing.of("two", HIGH))))
        .isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  /** A dispatcher takes jobs only for a worker. */
  private void begin(Place place) {
    if (place == Place.DISPATCHER) {
      assertThat(cluster.deliveries(List.of(), 1, 60_000)).isEmpty();
    }
  }

  private void moveTo(Place place) {
    if (place == Place.DISK || place == Place.DISK_AFTER_A_RESTART) {
      cluster.spillAll();
    }
    if (place == Place.DISK_AFTER_A_RESTART) {
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.awaitReady();
      cluster.world.runFor(2_000);
    }
  }

  private void enqueue(
      int count, String type, @Nullable String tenant, Priority priority, long delayMillis) {
    for (int i = 0; i < count; i++) {
      NewJob job = jobOf(type, tenant, priority, delayMillis);
      assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.SAVED);
      unstarted.add(job.id());
    }
  }

  private NewJob jobOf(String type, @Nullable String tenant, Priority priority, long delayMillis) {
    return new NewJob(
            "job-" + ids++, SmallCluster.QUEUE, type, delayMillis, 0, Map.of(), new byte[20])
        .with(Standing.of(tenant, priority));
  }

  /** In the order of their starts. */
  private List<Job> run(int count, int atOnce) {
    List<Job> started = new ArrayList<>();
    while (started.size() < count) {
      List<Delivery> batch =
          cluster.deliveries(List.of(), Math.min(atOnce, count - started.size()), 60_000);
      assertThat(batch).isNotEmpty().allMatch(job -> unstarted.remove(job.job().id()));
      for (Delivery job : batch) {
        started.add(job.job());
        cluster.tellDispatcher(Outcome.of(job.lease(), Action.COMPLETE));
      }
    }
    return started;
  }

  private void runTheRest() {
    run(unstarted.size(), 100);
  }

  private static long countOf(List<Job> jobs, Priority priority) {
    return jobs.stream().filter(job -> Objects.equals(job.priority(), priority)).count();
  }
}
