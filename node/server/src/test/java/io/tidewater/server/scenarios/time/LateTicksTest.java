package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ticks whose jobs are made after their time. */
class LateTicksTest {
  private static final long EVERY_MILLIS = 60_000;
  private static final long EXPIRY_MILLIS = 40_000;

  private final SmallCluster cluster = new SmallCluster(1);

  enum SetBy {
    JOB,
    POLICY,
    LATER_POLICY
  }

  @ParameterizedTest
  @EnumSource
  void anExpiryCountsFromTheTickHoweverLateItsJobIsMade(SetBy setBy) {
    var job = new NewJob("", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    if (setBy == SetBy.POLICY) {
      new Rules(cluster).setPolicy("a", Policy.EMPTY.withExpiry(EXPIRY_MILLIS));
    }
    runUntil(nextTick() + 1_000);
    NewJob each = job.withOptions(setBy == SetBy.JOB ? EXPIRY_MILLIS : 0, false);
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, EVERY_MILLIS, each);
    cluster.hosts.forEach(
        host -> cluster.ask(host.id(), new ControlRequest.PutSchedule(1, "s", schedule)));
    cluster.world.runFor(1_000);
    long stale = nextTick();
    long fresh = stale + EVERY_MILLIS;

    cluster.hosts.forEach(Host::crash);
    runUntil(fresh + 10_000);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    cluster.world.runFor(2_000);
    if (setBy == SetBy.LATER_POLICY) {
      assertThat(jobOf(stale).state()).isNotEqualTo(JobView.State.DEAD);
      new Rules(cluster).setPolicy("a", Policy.EMPTY.withExpiry(EXPIRY_MILLIS));
      cluster.world.runFor(2_000);
    }
    assertExpired(stale);

    runUntil(fresh + EXPIRY_MILLIS - 1_000);
    assertThat(jobOf(fresh).state()).isNotEqualTo(JobView.State.DEAD);
    runUntil(fresh + EXPIRY_MILLIS + 2_000);
    assertExpired(fresh);
  }

  @Test
  void manyQuickSchedulesKeepUpOnIdleNodes() {
    int schedules = 800;
    var job = new NewJob("", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, 100, job);
    for (int i = 0; i < schedules; i++) {
      var put = new ControlRequest.PutSchedule(1, "s" + i, schedule);
      cluster.hosts.forEach(host -> host.connect(_ -> {}).send(put));
    }
    cluster.world.runFor(1_000);

    long before = unfinished();
    cluster.world.runFor(2_000);
    assertThat(unfinished() - before).isGreaterThan(19L * schedules);
  }

  private long unfinished() {
    return cluster.hosts.stream().mapToLong(host -> cluster.node(host.id()).unfinishedLed()).sum();
  }

  private long nextTick() {
    return (cluster.host(1).wallMillis() / EVERY_MILLIS + 1) * EVERY_MILLIS;
  }

  private void runUntil(long millis) {
    cluster.world.runFor(millis - cluster.host(1).wallMillis());
  }

  private JobView jobOf(long tick) {
    List<JobView> found = cluster.lookUp(Schedule.jobIdOf("s", tick));
    assertThat(found).hasSize(1);
    return found.getFirst();
  }

  private void assertExpired(long tick) {
    assertThat(jobOf(tick))
        .returns(JobView.State.DEAD, JobView::state)
        .returns("expired", JobView::lastError);
  }
}
