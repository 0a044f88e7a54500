package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Node.js and Python clients' purges, deletions and cancels. */
@ExtendWith(SharedCluster.class)
class HttpRemovalsTest {
  private static final Path INSTALLED =
      Path.of("target", "clients-" + UUID.randomUUID()).toAbsolutePath();

  private final String queue = UUID.randomUUID().toString();
  private final String node;
  private final Api api;

  HttpRemovalsTest(LocalCluster cluster) {
    node = cluster.nodes().getFirst().http();
    api = new Api(cluster);
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install(INSTALLED, "remover.mjs", "remover.py");
  }

  @ParameterizedTest
  @CsvSource({
    "node, remover.mjs, purge, /v1/purge",
    "node, remover.mjs, delete, /v1/dead/delete",
    "python3, remover.py, purge, /v1/purge",
    "python3, remover.py, delete, /v1/dead/delete"
  })
  void neitherARetryNorALateCopyRemovesALaterJob(
      String interpreter, String driver, String action, String path) throws Exception {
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
      assertThat(run(interpreter, driver, proxy.address(), action)).containsExactly("20");
      save.accept(30);
      sent.forEach(Post::deliver);
    }
    assertThat(api.remove(path, "{'queue':%s}", queue).ok().iterator().next().asInt())
        .isEqualTo(40);
  }

  @ParameterizedTest
  @CsvSource({"node, remover.mjs", "python3, remover.py"})
  void aCancelWithAKeyTakesOnlyThatJob(String interpreter, String driver) throws Exception {
    assertThat(run(interpreter, driver, node, "cancel")).containsExactly("1", "0", "1", "0");
  }

  @ParameterizedTest
  @CsvSource({"node, remover.mjs", "python3, remover.py"})
  void aCountIncludesTheJobsOfLostReplies(String interpreter, String driver) throws Exception {
    for (int i = 0; i < 5; i++) {
      api.enqueue(queue, "t", 900);
    }
    try (var proxy = new FaultyProxy(node)) {
      AtomicInteger replies = new AtomicInteger();
      proxy.always(post -> {
        FaultyProxy.Reply reply = post.deliver();
        return replies.incrementAndGet() % 2 == 0 ? null : reply;
      });
      assertThat(run(interpreter, driver, proxy.address(), "purge")).containsExactly("4500");
    }
  }

  private List<String> run(String interpreter, String driver, String server, String action)
      throws Exception {
    try (Program program =
        Program.start(INSTALLED, Map.of(), List.of(interpreter, driver, server, queue, action))) {
      assertThat(program.awaitExit()).as(program::text).isZero();
      return program.said("removed");
    }
  }
}
