package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.REMOVALS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The Node.js and Python clients' purges, deletions and cancels. */
@ExtendWith(SharedCluster.class)
class HttpRemovalsTest {
  private final String queue = UUID.randomUUID().toString();
  private final String node;
  private final Api api;

  HttpRemovalsTest(LocalCluster cluster) {
    node = cluster.nodes().getFirst().http();
    api = new Api(cluster);
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  static Stream<Arguments> removals() {
    return Client.with(REMOVALS).stream()
        .flatMap(client ->
            Stream.of(
                Arguments.of(client, "purge", "/v1/purge"),
                Arguments.of(client, "delete", "/v1/dead/delete")));
  }

  @ParameterizedTest
  @MethodSource("removals")
  void neitherARetryNorALateCopyRemovesALaterJob(Client client, String action, String path)
      throws Exception {
    IntConsumer save =
        action.equals("purge")
            ? count -> api.enqueue(queue, "t", count)
            : count -> api.bury(queue, "t", count);
    save.accept(20);
    try (var proxy = new FaultyProxy(node)) {
      List<Post> sent = new CopyOnWriteArrayList<>();
      proxy.always(post -> {
        sent.add(post);
        if (sent.size() != 2) {
          return post.deliver();
        }
        save.accept(10);
        return null;
      });
      assertThat(run(client, proxy.address(), action)).containsExactly("20");
      save.accept(30);
      sent.forEach(Post::deliver);
    }
    assertThat(api.remove(path, "{'queue':%s}", queue).ok().iterator().next().asInt())
        .isEqualTo(40);
  }

  @ParameterizedTest
  @ClientsWith(REMOVALS)
  void aCancelWithAKeyTakesOnlyThatJob(Client client) throws Exception {
    assertThat(run(client, node, "cancel")).containsExactly("1", "0", "1", "0");
  }

  @ParameterizedTest
  @ClientsWith(REMOVALS)
  void aCountIncludesTheJobsOfLostReplies(Client client) throws Exception {
    for (int i = 0; i < 5; i++) {
      api.enqueue(queue, "t", 900);
    }
    try (var proxy = new FaultyProxy(node)) {
      AtomicInteger replies = new AtomicInteger();
      proxy.always(post -> {
        FaultyProxy.Reply reply = post.deliver();
        return replies.incrementAndGet() % 2 == 0 ? null : reply;
      });
      assertThat(run(client, proxy.address(), "purge")).containsExactly("4500");
    }
  }

  private List<String> run(Client client, String server, String action) throws Exception {
    try (Program program = client.start("remover", server, queue, action)) {
      assertThat(program.awaitExit()).as(program::text).isZero();
      return program.said("removed");
    }
  }
}
