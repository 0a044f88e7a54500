package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.embedded.EmbeddedTidewater;
import io.tidewater.protocol.JobKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FanOutTest implements FanOut.Chat {
  private static final Duration SOON = Duration.ofMillis(100);

  @AutoClose private final EmbeddedTidewater node = EmbeddedTidewater.start();

  private final Map<JobKey, String> typesOfJobs = new ConcurrentHashMap<>();
  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
  private final Set<String> reached = ConcurrentHashMap.newKeySet();
  private final Queue<Integer> reachedAtFinish = new ConcurrentLinkedQueue<>();
  private volatile boolean repeats;
  private volatile List<String> members = List.of();

  private final Tidewater client =
      Tidewater.builder(node.address()).aroundHandler(this::repeatTheSplit).connect();

  private final FanOut fanOut = new FanOut(client, this);

  @BeforeEach
  void start() {
    fanOut.startWorker();
  }

  @AfterEach
  void closeBeforeTheNode() {
    client.close();
  }

  @ParameterizedTest(name = "the split is repeated: {0}")
  @ValueSource(booleans = {false, true})
  void eachMemberGetsOneJobAndOneMoreFollowsTheLast(boolean repeats) {
    this.repeats = repeats;
    members = IntStream.range(0, 1_000).mapToObj(n -> "member-" + n).toList();
    unreachable.add("member-7");
    fanOut.publish("news");
    Waits.until(() -> reached.size() == 999);
    members = List.of("newcomer");
    unreachable.clear();
    Waits.untilDrained(node, "posts");

    assertThat(reachedAtFinish).containsOnly(1_000);
    assertThat(typesOfJobs.values()).filteredOn("deliver"::equals).hasSize(1_000);
    assertThat(typesOfJobs.values()).containsOnlyOnce("finish");
  }

  @Test
  void aPostForNobodyFinishesToo() {
    fanOut.publish("echo");
    Waits.untilDrained(node, "posts");
    assertThat(typesOfJobs.values()).containsExactlyInAnyOrder("publish", "split", "finish");
  }

  /** Runs the split again and again, for the last time when every other job is over. */
  private CompletionStage<?> repeatTheSplit(LeasedJob job, Supplier<CompletionStage<?>> next) {
    typesOfJobs.put(job.key(), job.type());
    if (!repeats || !job.type().equals("split") || hasFinished(job.tenant().orElseThrow())) {
      return next.get();
    }
    return next.get()
        .thenRun(() -> {
          throw JobFailure.snooze(SOON);
        });
  }

  private boolean hasFinished(String post) {
    return !reachedAtFinish.isEmpty()
        && node.client().admin().lookUp("posts", "finish/" + post).isEmpty();
  }

  @Override
  public List<String> audience(String post) {
    return members;
  }

  @Override
  public void deliver(String post, String member) {
    if (unreachable.contains(member)) {
      throw JobFailure.snooze(SOON);
    }
    reached.add(member);
  }

  @Override
  public void deliveredToAll(String post) {
    reachedAtFinish.add(reached.size());
  }
}
