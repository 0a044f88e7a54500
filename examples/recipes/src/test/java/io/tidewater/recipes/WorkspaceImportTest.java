package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Selections;
import io.tidewater.embedded.EmbeddedTidewater;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class WorkspaceImportTest {
  private static final List<String> HISTORY = messages("old", 20_000);

  @AutoClose private final EmbeddedTidewater node = EmbeddedTidewater.start();
  private final WorkspaceImport search = new WorkspaceImport(node.client());

  @Test
  void aSmallImportDoesNotWaitForALargeOne() {
    List<String> small = messages("small", 20);
    search.importHistory("acme", HISTORY);
    search.importHistory("bakery", small);
    assertThat(startsUntil(small)).containsAll(small);
  }

  @Test
  void aWorkspacesNewMessagesDoNotWaitForItsOwnImport() {
    List<String> fresh = messages("new", 20);
    search.importHistory("acme", HISTORY);
    fresh.forEach(message -> search.posted("acme", message));
    assertThat(startsUntil(fresh)).containsAll(fresh);
  }

  @Test
  void anImportThatIsBegunAgainAddsOnlyWhatIsMissing() {
    search.importHistory("acme", messages("old", 60));
    search.importHistory("acme", messages("old", 100));
    assertThat(node.client().admin().purge(Selections.queue("search")).dryRun(true).run())
        .isEqualTo(100);
  }

  @Test
  void namesWithASlashDoNotShareAnId() {
    search.posted("acme/eu", "1");
    search.posted("acme", "eu/1");
    assertThat(node.client().admin().purge(Selections.queue("search")).dryRun(true).run())
        .isEqualTo(2);
  }

  /** Works until these have started, or else a quarter of the history has. */
  private Set<String> startsUntil(List<String> awaited) {
    Set<String> started = ConcurrentHashMap.newKeySet();
    node.client()
        .worker("search")
        .slots(1)
        .on(
            "index",
            job -> {
              started.add(job.text());
              // Turns are exact only while the workers are what limits a drain.
              Thread.sleep(5);
            })
        .start();
    Waits.until(() -> started.containsAll(awaited) || started.size() > HISTORY.size() / 4);
    return Set.copyOf(started);
  }

  private static List<String> messages(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + "-" + n).toList();
  }
}
