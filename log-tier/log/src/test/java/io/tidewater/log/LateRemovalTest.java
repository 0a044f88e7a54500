package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A first try that arrives after its resend was answered removes no job that was saved since. */
class LateRemovalTest {
  private final LogCluster cluster = new LogCluster(1, 16_000_000);

  @Test
  void ofACancel() {
    cluster.enqueue("a");
    JobKey key = cluster.lookUp("a").getFirst().key();
    removesOnce(
        new ShardRequest.Cancel(1, 1, "q", "a", key), new ShardRequest.Cancel(2, 1, "q", "a", key));
  }

  @Test
  void ofAPurge() {
    cluster.enqueue("a");
    removesOnce(purge(1), purge(2));
  }

  /** As from a gateway that was cut off, whose caller has had another one purge. */
  @Test
  void norDoesAPurgeWhoseTriesHaveDifferentNames() {
    cluster.enqueue("a");
    long bound = cluster.host(1).wallMillis() + 1;
    removesOnce(
        purge(new ShardRequest.Attempt(9, 1)).before(bound),
        purge(new ShardRequest.Attempt(10, 1)).before(bound));
  }

  /** The gateway that gets the late copy takes a later bound. */
  @Test
  void norDoesAnSqsPurgeThatAProxyRepeats() {
    cluster.enqueue("a");
    ShardRequest.Sweep purge = purge(new ShardRequest.Attempt(9, 1, null, true));
    long now = cluster.host(1).wallMillis();
    removesOnce(purge.before(now + 3_000), purge.before(now + 1));
  }

  private void removesOnce(ShardRequest first, ShardRequest resend) {
    ask(1, resend);
    assertThat(cluster.lookUp("a")).isEmpty();
    cluster.enqueue("a");
    cluster.lead(2);
    ask(2, first);
    assertThat(cluster.lookUp("a")).hasSize(1);
  }

  private void ask(int node, ShardRequest request) {
    List<Message> replies = new ArrayList<>();
    cluster.host(node).connect(replies::add).send(request);
    cluster.world.await("the reply", () -> !replies.isEmpty(), 5_000);
  }

  private static ShardRequest purge(int attempt) {
    return purge(new ShardRequest.Attempt(9, attempt));
  }

  private static ShardRequest.Sweep purge(ShardRequest.Attempt attempt) {
    Selection all = new Selection("q", "", 0, Long.MAX_VALUE, List.of());
    return new ShardRequest.Sweep(
        attempt.number(),
        1,
        Operation.PURGE,
        all,
        false,
        100,
        new byte[0],
        Long.MAX_VALUE,
        attempt);
  }
}
