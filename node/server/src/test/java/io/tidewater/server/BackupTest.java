package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Admin;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Schedule;
import io.tidewater.server.Sample.Fate;
import io.tidewater.server.Sample.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BackupTest {
  @TempDir Path folder;

  private DatedNode start(String name) throws IOException, InterruptedException {
    return DatedNode.start(folder.resolve(name), Sample.WRITTEN_AT.plus(Duration.ofMinutes(10)));
  }

  private DatedNode startSample() throws IOException, InterruptedException {
    new SampleCheck(Path.of("src/test/resources/formats/data-index-3.zip"), folder)
        .checkWhatIsSpilled();
    return start("data");
  }

  private static List<Object> pastOf(JobView view) {
    return List.of(
        view.job().enqueuedAtMillis(), view.attempts(), view.atMillis(), view.lastError());
  }

  @Test
  void aNewClusterGetsEveryJobInItsStateAndEverySetting() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = startSample();
        DatedNode fresh = start("fresh")) {
      Admin before = old.client().admin();
      Admin after = fresh.client().admin();
      before.raiseFormat(3);
      before.putLimit("db", new Limit(5, 2));
      NewJob tick = new NewJob("", "cron", "t", 0, 0, Map.of(), new byte[0]);
      before.putSchedule("yearly", new Schedule("0 0 1 7 *", "UTC", 0, tick));

      long jobs = before.backups().write(file, _ -> {}).jobs();
      assertThat(after.backups().restore(file, false, _ -> {})).isEqualTo(jobs);
      after.backups().restore(file, true, _ -> {});

      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      assertThat(after.policies()).isEqualTo(Sample.POLICIES);
      assertThat(after.limits()).isEqualTo(before.limits());
      assertThat(after.schedules()).containsOnlyKeys("yearly");
      assertThat(after.stats(false).unfinished()).isEqualTo(before.stats(false).unfinished());
      assertThat(after.stats(false).dead()).isEqualTo(before.stats(false).dead());
      for (Item item : Sample.ITEMS) {
        assertThat(after.lookUp(item.id()).map(BackupTest::pastOf))
            .isEqualTo(before.lookUp(item.id()).map(BackupTest::pastOf));
        after
            .lookUp(item.id())
            .ifPresent(view -> assertThat(view.job().payload()).isEqualTo(item.payload()));
        assertThat(
                fresh.client().submit(item.toNewJob()).join().status() == Receipt.Status.DUPLICATE)
            .as(item.id())
            .isEqualTo(item.fate().isUnfinished() || item.fate() == Fate.REMEMBERED);
      }
      Crowd.submit(fresh.client(), Crowd.JOBS, Receipt.Status.DUPLICATE);
    }
  }

  @Test
  void aDeadLetterThatIsRedrivenDuringTheBackupIsNotMissed() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = start("old");
        DatedNode fresh = start("fresh")) {
      Tidewater client = old.client();
      IntStream.range(0, 10_000)
          .mapToObj(i -> client.submit(JobRequest.of("t", "").queue("ahead").toNewJob()))
          .toList()
          .forEach(receipt -> receipt.join().orThrow());
      client.enqueue(JobRequest.of("t", "").queue("q").id("dead"));
      var lease =
          client.leases().lease("q", List.of(), 1, 30_000, 0).jobs().join().getFirst().lease();
      client.leases().report(List.of(Outcome.of(lease, Outcome.Action.FAIL_PERMANENTLY))).join();

      client.admin().backups().write(file, _ -> client.admin().redrive(Selections.all()).run());
      fresh.client().admin().backups().restore(file, false, _ -> {});

      assertThat(fresh.client().admin().lookUp("dead").map(JobView::attempts)).hasValue(0);
    }
  }

  @Test
  void aRestoreThatCouldDoHarmChangesNothing() throws Exception {
    Path file = folder.resolve("backup");
    try (DatedNode old = startSample();
        DatedNode fresh = start("fresh")) {
      Admin before = old.client().admin();
      Admin after = fresh.client().admin();
      before.backups().write(file, _ -> {});
      byte[] whole = Files.readAllBytes(file);
      byte[] flipped = whole.clone();
      flipped[whole.length - 100] ^= 1;

      assertThatThrownBy(() -> before.backups().write(file, _ -> {}))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> before.backups().restore(file, true, _ -> {}))
          .hasMessageContaining("very cluster");
      for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, whole.length - 11), new byte[0])) {
        Path other = Files.write(folder.resolve("bad"), bad);
        assertThatThrownBy(() -> after.backups().restore(other, false, _ -> {}))
            .isInstanceOf(IOException.class);
      }
      fresh.client().enqueue(JobRequest.of("t", ""));
      assertThatThrownBy(() -> after.backups().restore(file, false, _ -> {}))
          .hasMessageContaining("has jobs");

      assertThat(after.stats(false).unfinished()).isOne();
      assertThat(after.policies()).isEmpty();
    }
  }
}
