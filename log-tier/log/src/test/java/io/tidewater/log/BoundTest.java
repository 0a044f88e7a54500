package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal's bound covers every job that came before it, and none that follows the removal. */
class BoundTest {
  private static final long SKEW_MILLIS = 450;

  private final LogCluster cluster = new LogCluster(1, 64_000_000);
  private final ShardUser user = new ShardUser(cluster);

  @Test
  void itCoversTheJobsOfALeaderWhoseClockWasAhead() {
    cluster.host(1).jumpWallClock(SKEW_MILLIS);
    user.enqueue("a", "old");
    cluster.lead(2);
    user.sweep(Operation.PURGE, soFar());
    assertThat(user.contents()).isEmpty();
  }

  @Test
  void andThoseFromBeforeAClockSteppedBack() {
    cluster.world.runFor(1_000);
    user.enqueue("a", "old");
    cluster.host(1).jumpWallClock(-SKEW_MILLIS);
    Selection seen = soFar();
    user.enqueue("b", "new");
    user.sweep(Operation.PURGE, seen);
    assertThat(user.contents()).containsExactly("new WAITING");
  }

  @Test
  void aLateCopySparesTheJobsOfALeaderWhoseClockIsBehind() {
    cluster.host(2).jumpWallClock(-SKEW_MILLIS);
    Selection seen = ShardUser.between(0, cluster.host(1).wallMillis());
    user.sweep(Operation.PURGE, seen);
    cluster.lead(2);
    user.enqueue("a", "new");
    user.sweep(Operation.PURGE, seen);
    assertThat(user.contents()).containsExactly("new WAITING");
  }

  @Test
  void oneThatIsAheadIsWaitedOut() {
    Selection ahead = ShardUser.between(0, cluster.host(1).wallMillis() + SKEW_MILLIS);
    user.sweep(Operation.PURGE, ahead);
    user.enqueue("a", "new");
    user.sweep(Operation.PURGE, ahead);
    assertThat(user.contents()).containsExactly("new WAITING");
  }

  @Test
  void aJobThatIsRedrivenDiesOrTakesANewPayloadAfterItIsSpared() {
    user.enqueue("a", "redriven");
    user.run("a", Action.FAIL_PERMANENTLY);
    user.enqueue("b", "dying");
    user.enqueue("c", "old");
    Selection seen = soFar();

    user.sweep(Operation.REDRIVE, seen);
    user.run("b", Action.FAIL_PERMANENTLY);
    user.edit("c", "new", 0);
    user.sweep(Operation.REDRIVE, seen);
    user.sweep(Operation.PURGE, seen);
    user.sweep(Operation.DELETE_DEAD, seen);
    assertThat(user.contents())
        .containsExactlyInAnyOrder("redriven WAITING", "dying DEAD", "new WAITING");
  }

  @Test
  void aClockThatIsPutRightByAnHourIsFollowed() {
    user.sweep(Operation.PURGE, soFar());
    cluster.hosts.forEach(host -> host.jumpWallClock(-ShardUser.HOUR));
    user.enqueue("a", "new");
    JobView job = user.show("a");
    assertThat(job.job().enqueuedAtMillis()).isLessThanOrEqualTo(cluster.host(1).wallMillis());
  }

  @Test
  void itCoversAJobWhoseTimeIsAnHourAhead() {
    cluster.hosts.forEach(host -> host.jumpWallClock(ShardUser.HOUR));
    user.enqueue("a", "old");
    List<JobView> backup = user.sweep(Operation.EXPORT, ShardUser.ALL);
    cluster.hosts.forEach(host -> host.jumpWallClock(-ShardUser.HOUR));
    Selection seen = soFar();
    user.sweep(Operation.PURGE, seen);
    assertThat(user.contents()).isEmpty();

    user.restore(backup);
    user.sweep(Operation.PURGE, seen);
    assertThat(user.contents()).hasSize(1);
    user.sweep(Operation.PURGE, soFar());
    assertThat(user.contents()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"PURGE", "DELETE_DEAD"})
  void aLateCopySparesWhatWasRestoredSince(Operation removal) {
    user.enqueue("a", "waiting");
    user.enqueue("b", "dead");
    user.run("b", Action.FAIL_PERMANENTLY);
    List<JobView> backup = user.sweep(Operation.EXPORT, ShardUser.ALL);
    Selection own = ShardUser.between(0, cluster.host(1).wallMillis() + 1);
    user.sweep(removal, own);
    cluster.lead(2);
    user.restore(backup);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);

    user.sweep(removal, own);
    assertThat(user.contents()).hasSize(2);

    user.sweep(removal, new Selection("q", "", 0, own.toMillis(), List.of()));
    assertThat(user.contents()).as("after another request with that end").hasSize(1);
  }

  @ParameterizedTest(name = "by {0} ms")
  @ValueSource(longs = {1_200, ShardUser.HOUR})
  void andWhatCameAfterTheClocksWentBack(long millis) {
    user.enqueue("a", "dying");
    Selection seen = soFar();
    var purged = new Selection("", "other", 0, seen.toMillis(), List.of());
    user.sweep(Operation.DELETE_DEAD, seen);
    user.sweep(Operation.PURGE, purged);
    cluster.hosts.forEach(host -> host.jumpWallClock(-millis));
    user.run("a", Action.FAIL_PERMANENTLY);
    cluster.enqueue(new NewJob("b", "q", "other", 0, 0, Map.of(), new byte[0]));

    user.sweep(Operation.DELETE_DEAD, seen);
    user.sweep(Operation.PURGE, purged);

    assertThat(user.contents()).containsExactly("dying DEAD", " WAITING");
  }

  @Test
  void theFirstTrySparesWhatCameAfterItsBoundThoughTheClocksWentBack() {
    user.enqueue("a", "old");
    user.enqueue("b", "old");
    Selection seen = soFar();
    cluster.hosts.forEach(host -> host.jumpWallClock(-ShardUser.HOUR));
    user.edit("b", "edited", 0);
    user.enqueue("c", "new");

    user.sweep(Operation.PURGE, seen);

    assertThat(user.contents()).containsExactly("edited WAITING", "new WAITING");
  }

  @Test
  void aCopyOfAnSqsPurgeThatIsTenMinutesLateSparesNewMessages() {
    Runnable purge =
        () -> {
          var sdks = new ShardRequest.Attempt(9, 1, null, true);
          var sweep =
              new ShardRequest.Sweep(
                  2, 1, Operation.PURGE, soFar(), false, 9, new byte[0], Long.MAX_VALUE, sdks);
          cluster.ask("", _ -> sweep);
        };
    purge.run();
    cluster.world.runFor(600_000);
    user.enqueue("a", "new");

    purge.run();

    assertThat(user.contents()).containsExactly("new WAITING");
  }

  private Selection soFar() {
    var bound =
        (ShardReply.Bound)
            cluster.ask("", shard -> new ShardRequest.GetBound(1, shard, "", Long.MAX_VALUE));
    cluster.ask(
        "", shard -> new ShardRequest.GetBound(1, shard, "", Long.MAX_VALUE, bound.millis()));
    return ShardUser.between(0, bound.millis());
  }
}
