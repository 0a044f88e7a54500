package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A key has steps 1 and 2 when a backup begins, and the first one's ID is then used again. */
@Timeout(180)
class BackupOfReusedIdsTest {
  @TempDir Path folder;

  @Test
  void aLaterJobWithTheIdMakesNoHole() throws Exception {
    Consumer<Tidewater> meanwhile =
        client -> {
          report(client, Outcome.Action.COMPLETE);
          client.enqueue(step(3, "other"));
          client.enqueue(step(4, "sync"));
        };

    assertThat(restored(Operation.LIST_WAITING, meanwhile)).containsExactly("t1", "t2");
  }

  @Test
  void norDoesItHideAJobThatDiedAndWasRedriven() throws Exception {
    Consumer<Tidewater> meanwhile =
        client -> {
          redriveTheFirst(client);
          report(client, Outcome.Action.FAIL_PERMANENTLY);
          client.enqueue(step(4, "sync"));
        };

    assertThat(restored(Operation.LIST_WAITING, meanwhile)).containsExactly("t1", "t2");
  }

  private static void redriveTheFirst(Tidewater client) {
    report(client, Outcome.Action.FAIL_PERMANENTLY);
    report(client, Outcome.Action.COMPLETE);
    assertThat(client.admin().redrive(Selections.all()).run()).isOne();
  }

  private List<String> restored(Operation listing, Consumer<Tidewater> meanwhile) throws Exception {
    try (DatedNode old = DatedNode.start(folder.resolve("old"), Sample.WRITTEN_AT);
        DatedNode fresh = DatedNode.start(folder.resolve("fresh"), Sample.WRITTEN_AT)) {
      Tidewater client = old.client();
      client.enqueue(step(1, "sync"));
      client.enqueue(step(2, "edit"));
      var out = new ByteArrayOutputStream();
      var ran = new AtomicBoolean();
      LongConsumer once =
          _ -> {
            if (!ran.getAndSet(true)) {
              meanwhile.accept(client);
            }
          };
      client.admin().backups().write(out, once);

      var after = fresh.client().admin();
      after.backups().restore(new ByteArrayInputStream(out.toByteArray()), false, _ -> {});
      var page = after.async().step(listing, Selections.all(), false, 10, null).join();
      return page.jobs().stream().map(view -> view.job().type()).toList();
    }
  }

  private static JobRequest step(int number, String id) {
    return JobRequest.of("t" + number, "").queue("q").id(id).orderKey("row");
  }

  private static void report(Tidewater client, Outcome.Action action) {
    var leased = client.leases().lease("q", List.of(), 1, 30_000, 30_000).jobs().join();
    client.leases().report(List.of(Outcome.of(leased.getFirst().lease(), action))).join();
  }
}
