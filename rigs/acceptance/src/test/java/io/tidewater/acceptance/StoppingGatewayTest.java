package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that is leased to nobody would wait out its lease, and lose an attempt. */
class StoppingGatewayTest {
  /** Enough that every node dispatches some. */
  private static final List<String> QUEUES = IntStream.range(0, 12).mapToObj(i -> "q" + i).toList();

  private static final int BATCH = 20;

  private final Queue<String> receiveCounts = new ConcurrentLinkedQueue<>();

  @Test
  void aGracefulStopLeavesNoMessageLeasedThatNobodyReceived(@TempDir Path directory)
      throws Exception {
    var settings =
        new LocalCluster.Settings(directory).nodes(3).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        LocalCluster cluster = LocalCluster.start(settings)) {
      Api staying = apiOf(cluster.nodes().getFirst());
      Api stopping = apiOf(cluster.nodes().getLast());
      List<Future<?>> pollers = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        QUEUES.forEach(queue -> pollers.add(threads.submit(() -> pollUntilGone(stopping, queue))));
      }
      int sent = 0;
      while (receiveCounts.size() < 500) {
        sent += feed(staying);
      }
      Future<Integer> exit = threads.submit(() -> cluster.stop(3));
      while (!exit.isDone()) {
        sent += feed(staying);
      }
      assertThat(exit.get()).isZero();
      for (Future<?> poller : pollers) {
        poller.get();
      }

      int all = sent;
      Api.eventually(() -> {
        for (int before = -1; before < receiveCounts.size(); ) {
          before = receiveCounts.size();
          QUEUES.forEach(queue -> receive(staying, queue, 10, 0));
        }
        assertThat(all - receiveCounts.size()).as("messages that nobody received").isZero();
      });
      assertThat(receiveCounts.stream().distinct()).containsExactly("1");
    }
  }

  private static Api apiOf(LocalCluster.Node node) {
    return new Api(HttpClient.newHttpClient(), List.of(node.http()), List.of());
  }

  private static int feed(Api api) {
    QUEUES.forEach(queue -> api.enqueue(queue, "t", BATCH));
    return QUEUES.size() * BATCH;
  }

  private void pollUntilGone(Api api, String queue) {
    try {
      int status;
      do {
        status = receive(api, queue, 1, 20);
      } while (status == 200);
      assertThat(status).isEqualTo(503);
    } catch (IllegalStateException e) {
      assertThat(e).hasCauseInstanceOf(IOException.class);
    }
  }

  private int receive(Api api, String queue, int max, int waitSeconds) {
    Api.Reply reply =
        api.with("x-amz-target", "AmazonSQS.ReceiveMessage")
            .post(
                "/",
                "{'QueueUrl':%s,'MaxNumberOfMessages':%s,'WaitTimeSeconds':%s,"
                    + "'VisibilityTimeout':3600,'AttributeNames':['All']}",
                "/0/" + queue,
                max,
                waitSeconds);
    receiveCounts.addAll(reply.json().findValuesAsString("ApproximateReceiveCount"));
    return reply.status();
  }
}
