package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Admin;
import io.tidewater.client.BulkOperation;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Schedule;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Restores what earlier releases' own commands backed up from three nodes. Each job's ID says what
 * was done with it, and every wait is of six hours.
 */
@Timeout(120)
class StoredBackupTest {
  private static final Instant SOON_AFTER_WRITING = Instant.parse("2027-01-10T03:30:00Z");

  @TempDir Path data;

  @ParameterizedTest
  @CsvSource({"jobs-0.3.0.backup, 0", "jobs-0.4.0.backup, 1"})
  void aReleasesBackupIsRestoredWhole(String name, int redrivenInBulk) throws Exception {
    try (DatedNode node = DatedNode.start(data, SOON_AFTER_WRITING)) {
      Admin admin = node.client().admin();
      Path file = Path.of("src/test/resources/formats", name);

      assertThat(admin.backups().restore(file, /* merge= */ false, _ -> {})).isEqualTo(10);

      assertThat(admin.policy("mail", "*").own().limit()).isEqualTo("db");
      assertThat(admin.limits()).containsOnlyKeys("db");
      assertThat(admin.schedules().values())
          .extracting(Schedule::zone)
          .containsExactly("Europe/Paris");
      checkJob(admin, "waiting", State.WAITING, "");
      checkJob(admin, "delayed", State.DELAYED, "");
      checkJob(admin, "edited", State.DELAYED, "");
      checkJob(admin, "snoozed", State.DELAYED, "");
      checkJob(admin, "leased", State.DELAYED, "");
      checkJob(admin, "failed", State.DELAYED, "broke");
      checkJob(admin, "dead", State.DEAD, "for good");
      assertThat(show(admin, "cancelled").state()).isEqualTo(State.CANCELLED);
      assertThat(requireNonNull(show(admin, "completed").end()).result())
          .asString(UTF_8)
          .isEqualTo("answer");
      assertThat(node.client().enqueue(JobRequest.of("t", "").queue("mail").id("completed")))
          .extracting(Receipt::status)
          .isEqualTo(Receipt.Status.DUPLICATE);
      checkOrder(node.client());
      BulkOperation redrive = admin.redrive(Selections.all());
      assertThat(redrive.run()).isEqualTo(redrivenInBulk);
      assertThat(redrive.skipped()).isEqualTo(1 - redrivenInBulk);
    }
  }

  @ParameterizedTest
  @CsvSource({"jobs-0.3.0.backup, 0", "jobs-0.4.0.backup, 1"})
  void aMergedLetterWhosePayloadMayHaveBeenReplacedRunsOnlyByItsKey(String name, int redrivenInBulk)
      throws Exception {
    try (DatedNode node = DatedNode.start(data, SOON_AFTER_WRITING)) {
      Admin admin = node.client().admin();
      admin
          .backups()
          .restore(Path.of("src/test/resources/formats", name), /* merge= */ true, _ -> {});
      var letter = Selections.keys(List.of(show(admin, "dead").key()));

      admin.redrive(Selections.all()).run();

      assertThat(admin.redrive(letter).run()).isEqualTo(1 - redrivenInBulk);
    }
  }

  private static JobView show(Admin admin, String id) {
    return admin.lookUp("mail", id).orElseThrow(() -> new AssertionError(id + " is lost"));
  }

  private static void checkJob(Admin admin, String id, State state, String error) {
    JobView view = show(admin, id);
    assertThat(view.state()).as(id).isEqualTo(state);
    assertThat(view.lastError()).as(id).isEqualTo(error);
    assertThat(view.job().headers()).isEqualTo(Map.of("h", id));
    assertThat(view.job().payload()).asString(UTF_8).isEqualTo((id + " é").repeat(100));
  }

  private static void checkOrder(Tidewater client) {
    for (String expected : List.of("0", "1", "2")) {
      List<Delivery> jobs = client.leases().lease("lines", List.of(), 9, 30_000, 0).jobs().join();
      assertThat(jobs).map(each -> new String(each.job().payload(), UTF_8)).containsOnly(expected);
      Outcome done = Outcome.of(jobs.getFirst().lease(), Outcome.Action.COMPLETE);
      assertThat(client.leases().report(List.of(done)).join()).containsOnly(Outcome.Status.OK);
    }
  }
}
