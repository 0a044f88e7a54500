package io.tidewater.log;

import static io.tidewater.protocol.Origin.Doubt.NOTHING;
import static io.tidewater.protocol.Origin.Doubt.OTHER_JOBS;
import static io.tidewater.protocol.Origin.Doubt.THIS_JOB;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every copy of an enqueue gets the answer of the first, from any leader, and changes nothing. */
class ResentEnqueueTest {
  private final LogCluster cluster = new LogCluster(1, 16_000_000);

  @BeforeEach
  void letTheShardOpen() {
    cluster.world.runFor(1_000);
  }

  @Test
  void aResentReplacementIsStillADuplicateAfterARestart() {
    cluster.enqueue(job("t", 1, true));
    Enqueue request = new Enqueue(1, 1, 8, 1, new long[] {1}, List.of(job("t", 2, true)));
    List<EnqueueResult> first = ask(1, request);
    assertThat(first).containsExactly(EnqueueResult.duplicateOf("q", "t"));
    cluster.enqueueBacklog("other", 4_000);
    cluster.host(2).crash();
    cluster.host(2).start();
    cluster.lead(2);
    assertThat(ask(2, request)).isEqualTo(first);
  }

  @Test
  void aResentDuplicateDoesNotFollowALaterJobWithItsId() {
    cluster.enqueue(job("t", 1, false));
    List<NewJob> jobs = List.of(job("another", 2, false), job("t", 3, true));
    List<EnqueueResult> first = ask(1, new Enqueue(1, 1, 8, 1, new long[] {1, 2}, jobs));
    cluster.cancel("doc");
    assertThat(ask(1, new Enqueue(2, 1, 8, 1, new long[] {1, 2}, jobs))).isEqualTo(first);
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void aCopyThatAnotherGatewayPassesOnChangesNothing() {
    passOn(20, new Origin(9, 1, 1, NOTHING), 1);
    passOn(20, new Origin(9, 1, 2, NOTHING), 2);
    assertThat(passOn(21, new Origin(9, 1, 1, NOTHING), 1)).isEqualTo(EnqueueResult.Status.SAVED);
    passOn(20, new Origin(9, 4, 4, NOTHING), 4);
    assertThat(passOn(21, new Origin(9, 3, 3, NOTHING), 3)).isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.lookUp("doc").getFirst().job().payload()).containsExactly(4);
  }

  @Test
  void noSenderCanPassForTheShardsOwnRecords() {
    long inAYear = cluster.host(1).wallMillis() + 365 * 86_400_000L;
    for (long sender = Long.MIN_VALUE; sender <= Long.MIN_VALUE + 18; sender++) {
      assertThat(passOn(20, new Origin(sender, inAYear, inAYear, NOTHING), 1))
          .isEqualTo(EnqueueResult.Status.INVALID);
      assertThat(passOn(sender, new Origin(9, 1, 1, NOTHING), 1))
          .isEqualTo(EnqueueResult.Status.INVALID);
    }
    assertThat(requireNonNull(cluster.host(1).program().leader).store().notes().passedMillis())
        .isZero();
  }

  @Test
  void aCrowdOfNewClientsIsServedInBoundedMemoryAndNoResendDoublesAJob() {
    assertThat(crowd(3_000, NOTHING)).containsOnly(EnqueueResult.Status.SAVED);
    assertThat(marks()).isLessThan(1_100);

    assertThat(passOn(20, new Origin(9, 1, 1, NOTHING), 1)).isEqualTo(EnqueueResult.Status.SAVED);
    cluster.cancel("doc");
    cluster.host(2).crash();
    cluster.host(2).start();
    cluster.lead(2);
    cluster.lead(1);
    assertThat(passOn(21, new Origin(9, 1, 1, THIS_JOB), 1))
        .isEqualTo(EnqueueResult.Status.UNKNOWN);
    assertThat(cluster.lookUp("doc")).isEmpty();

    passOn(21, new Origin(9, 2, 2, OTHER_JOBS), 2);
    assertThat(passOn(22, new Origin(9, 1, 1, NOTHING), 1)).isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.lookUp("doc").getFirst().job().payload()).containsExactly(2);
  }

  @Test
  void sendersThatNeedAMarkWaitForRoom() {
    assertThat(crowd(3_000, OTHER_JOBS))
        .containsOnly(EnqueueResult.Status.SAVED, EnqueueResult.Status.UNKNOWN);
    assertThat(marks()).isEqualTo(2_048);
    cluster.world.runFor(340_000);
    assertThat(passOn(20, new Origin(9, 1, 1, THIS_JOB), 1)).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  @ExpectedToFail(value = "short-lived-clients-kill-nodes", withExceptions = AssertionError.class)
  void aNewJavaClientIsServedSoonAfterTheCrowdHasGone() {
    crowd(3_000, OTHER_JOBS);
    cluster.world.runFor(10_000);
    var first = new Enqueue(1, 1, 20, 1, new long[] {1}, List.of(job("t", 1, false)));
    assertThat(ask(1, first)).containsExactly(EnqueueResult.SAVED);
  }

  @Test
  @ExpectedToFail(value = "short-lived-clients-kill-nodes", withExceptions = AssertionError.class)
  void soIsAResendWhoseFirstTryNeverArrived() {
    crowd(3_000, NOTHING);
    cluster.world.runFor(10_000);
    assertThat(passOn(20, new Origin(9, 1, 1, THIS_JOB), 1)).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  void aResendThatCannotBeDecidedHoldsBackTheNextJobWithItsId() {
    crowd(3_000, NOTHING);
    var jobs = List.of(job("t", 1, true), job("t", 2, true), job("t", 3, true).withId("other"));
    var origins =
        List.of(
            new Origin(9, 1, 1, THIS_JOB),
            new Origin(9, 1, 2, OTHER_JOBS),
            new Origin(9, 1, 3, OTHER_JOBS));
    assertThat(ask(1, new Enqueue(1, 1, 20, 1, new long[] {1, 2, 3}, jobs, origins)))
        .extracting(EnqueueResult::status)
        .containsExactly(
            EnqueueResult.Status.UNKNOWN, EnqueueResult.Status.UNKNOWN, EnqueueResult.Status.SAVED);
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void aCrowdOfSendersLeavesRoomForANewGateway() {
    crowd(3_000, OTHER_JOBS);
    List<NewJob> jobs = List.of(job("t", 1, false));
    assertThat(ask(1, new Enqueue(1, 1, 20, 1, new long[] {1}, jobs)).getFirst().status())
        .isEqualTo(EnqueueResult.Status.UNKNOWN);
    var passedOn = new Enqueue(1, 1, 21, 1, new long[] {1}, jobs, List.of(Origin.NONE));
    assertThat(ask(1, passedOn)).containsExactly(EnqueueResult.SAVED);
  }

  @Test
  void serialsTakeBoundedMemoryAndAForgottenOneIsNeitherRefusedNorSavedAgain() {
    passOn(20, new Origin(9, 1, 1, NOTHING), 1);
    cluster.cancel("doc");
    passOn(22, new Origin(10, 1, 1, NOTHING), 2);
    cluster.cancel("doc");
    var jobs = Collections.nCopies(1_000, job("t", 0, false).withId("other"));
    for (long first = 2; first < 30_000; first += jobs.size()) {
      long[] serials = LongStream.range(first, first + jobs.size()).toArray();
      var origins = LongStream.of(serials).mapToObj(i -> new Origin(9, 1, i, NOTHING)).toList();
      ask(1, new Enqueue(first, 1, 20, first, serials, jobs, origins));
    }
    cluster.lead(2);
    cluster.host(1).crash();
    cluster.host(1).start();
    cluster.lead(1);

    assertThat(requireNonNull(cluster.host(1).program().leader).store().notes().marks().all())
        .allMatch(mark -> mark.serials().length < 20_000);
    assertThat(passOn(21, new Origin(9, 1, 1, THIS_JOB), 1))
        .isEqualTo(EnqueueResult.Status.UNKNOWN);
    assertThat(passOn(23, new Origin(10, 1, 1, THIS_JOB), 2)).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void aTokensResendIsKnownByAMarkThatHasNoOwnerAsOfFormatFive() {
    var request = new Enqueue(1, 1, 8, 1, new long[] {1}, List.of(job("t", 1, false)));
    ask(1, request);
    cluster.cancel("doc");

    assertThat(ask(1, request.ownedBy(1))).containsExactly(EnqueueResult.SAVED);
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void noTokenCanRaiseAnothersFloorOrOvertakeItsPurge() {
    List<NewJob> jobs = List.of(job("t", 1, false));
    ask(1, new Enqueue(9, 1, 8, 9, new long[] {9}, jobs).ownedBy(2));
    cluster.ask("", _ -> purge(9).ownedBy(2));

    assertThat(ask(1, new Enqueue(1, 1, 8, 1, new long[] {1}, jobs).ownedBy(1)))
        .containsExactly(EnqueueResult.SAVED);
    cluster.ask("", _ -> purge(1).ownedBy(1));
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  private static ShardRequest.Sweep purge(int tryNumber) {
    return new ShardRequest.Sweep(
        1,
        1,
        Operation.PURGE,
        ShardUser.ALL,
        false,
        9,
        new byte[0],
        Long.MAX_VALUE,
        new ShardRequest.Attempt(77, tryNumber));
  }

  private int marks() {
    return requireNonNull(cluster.host(1).program().leader).store().notes().marks().size();
  }

  /** One job from each of so many clients, through one gateway. */
  private List<EnqueueResult.Status> crowd(int clients, Origin.Doubt doubt) {
    List<EnqueueResult.Status> statuses = new ArrayList<>();
    for (long first = 100; first < 100 + clients; first += 100) {
      long[] serials = LongStream.range(first, first + 100).toArray();
      var jobs = LongStream.of(serials).mapToObj(i -> job("t", 0, false).withId("j" + i)).toList();
      var origins = LongStream.of(serials).mapToObj(i -> new Origin(i, 1, 1, doubt)).toList();
      ask(1, new Enqueue(first, 1, 19, first, serials, jobs, origins))
          .forEach(result -> statuses.add(result.status()));
    }
    return statuses;
  }

  private EnqueueResult.Status passOn(long gateway, Origin origin, int payload) {
    long[] serials = {origin.serial()};
    List<NewJob> jobs = List.of(job("t", payload, true));
    return ask(1, new Enqueue(1, 1, gateway, 1, serials, jobs, List.of(origin)))
        .getFirst()
        .status();
  }

  private static NewJob job(String type, int payload, boolean runsAgain) {
    return new NewJob("doc", "q", type, 0, 0, Map.of(), new byte[] {(byte) payload})
        .withOptions(0, runsAgain);
  }

  private List<EnqueueResult> ask(int node, Enqueue request) {
    List<Message> replies = new ArrayList<>();
    cluster.host(node).connect(replies::add).send(request);
    cluster.world.await("the reply", () -> !replies.isEmpty(), 5_000);
    return ((ShardReply.Enqueued) replies.getFirst()).results();
  }
}
