package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every copy of an enqueue gets the answer of the first, from any leader, and changes nothing. */
class ResentEnqueueTest {
  private final LogCluster cluster = new LogCluster(1, 16_000_000);

  @Test
  void aResentReplacementIsStillADuplicateAfterARestart() {
    cluster.setFormat(4);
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
    cluster.setFormat(4);
    cluster.enqueue(job("t", 1, false));
    List<NewJob> jobs = List.of(job("another", 2, false), job("t", 3, true));
    List<EnqueueResult> first = ask(1, new Enqueue(1, 1, 8, 1, new long[] {1, 2}, jobs));
    cluster.cancel("doc");
    assertThat(ask(1, new Enqueue(2, 1, 8, 1, new long[] {1, 2}, jobs))).isEqualTo(first);
    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {3, 4})
  void aCopyThatAnotherGatewayPassesOnChangesNothing(int format) {
    cluster.setFormat(format);
    passOn(20, new Origin(9, 1, 1), 1);
    passOn(20, new Origin(9, 1, 2), 2);
    assertThat(passOn(21, new Origin(9, 1, 1), 1)).isEqualTo(EnqueueResult.Status.SAVED);
    passOn(20, new Origin(9, 4, 4), 4);
    assertThat(passOn(21, new Origin(9, 3, 3), 3)).isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.lookUp("doc").getFirst().job().payload()).containsExactly(4);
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
