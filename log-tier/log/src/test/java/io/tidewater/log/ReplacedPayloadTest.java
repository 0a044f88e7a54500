package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a job whose payload is replaced just then are answered at once, and with a payload. */
class ReplacedPayloadTest {
  private static final Selection ALL = new Selection("", "", 0, Long.MAX_VALUE, List.of());

  private static LogCluster cluster(int copies) {
    var nodes = IntStream.rangeClosed(1, copies).boxed().toList();
    LogCluster cluster = new LogCluster(1, 16_000_000, nodes);
    cluster.enqueue(version(1));
    return cluster;
  }

  private static NewJob version(int number) {
    return new NewJob("doc", "q", "index", 0, 0, Map.of(), new byte[] {(byte) number})
        .withOptions(0, true);
  }

  private static ShardRequest replacement(int number) {
    return new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {number}, List.of(version(number)));
  }

  private static ShardRequest sweep(Operation operation) {
    return new ShardRequest.Sweep(2, 1, operation, ALL, false, 100, new byte[0], Long.MAX_VALUE);
  }

  private static byte[] payloadShown(LogCluster cluster, ShardRequest... requests) {
    List<Message> replies = new ArrayList<>();
    var link = cluster.host(1).connect(replies::add);
    for (ShardRequest request : requests) {
      link.send(request);
      cluster.world.runFor(1);
    }
    cluster.world.await("the replies", () -> replies.size() == requests.length, 5_000);
    link.close();
    replies.removeIf(ShardReply.Enqueued.class::isInstance);
    assertThat(replies).singleElement().isInstanceOf(ShardReply.Page.class);
    List<JobView> jobs = ((ShardReply.Page) replies.getFirst()).jobs();
    assertThat(jobs).singleElement().extracting(JobView::lastError).isEqualTo("");
    return jobs.getFirst().job().payload();
  }

  @ParameterizedTest(name = "{0} copies")
  @ValueSource(ints = {1, 3})
  void aReplacementThatIsNotYetCommittedIsShown(int copies) {
    LogCluster cluster = cluster(copies);
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(20_000));
    List<ShardRequest> reads =
        List.of(
            sweep(Operation.EXPORT),
            sweep(Operation.LIST_WAITING),
            new ShardRequest.Lookup(2, 1, List.of("q"), "doc", true),
            new ShardRequest.Cancel(2, 1, "q", "doc"));
    int number = 1;
    for (ShardRequest read : reads) {
      assertThat(payloadShown(cluster, replacement(++number), read)).containsExactly(number);
    }
  }

  @ParameterizedTest(name = "{0} copies")
  @ValueSource(ints = {1, 3})
  void aCancelShowsAPayloadThatIsSlowerToReadThanToRemove(int copies) {
    LogCluster cluster = cluster(copies);
    cluster.enqueue(version(2));
    cluster.enqueueBacklog("other", 4_000);
    cluster.host(1).drive().setReadQueueMillis(200);
    assertThat(payloadShown(cluster, new ShardRequest.Cancel(2, 1, "q", "doc"))).containsExactly(2);
  }
}
