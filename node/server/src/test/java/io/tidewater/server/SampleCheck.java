package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Admin;
import io.tidewater.client.Receipt;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.server.Sample.Fate;
import io.tidewater.server.Sample.Item;
import io.tidewater.server.Sample.Place;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Checks a copy of the {@link Sample}, with the calendar set to when it was written. */
final class SampleCheck {
  private static final Duration WRITING_TIME_MAX = Duration.ofMinutes(10);

  private final Path copy;

  SampleCheck(Path archive, Path copy) throws IOException {
    this.copy = copy;
    unzip(archive);
  }

  /** It also drains the sample. */
  void checkWhole(boolean crowded, boolean marksLetters) throws IOException, InterruptedException {
    Path data = copy.resolve("data");
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT.plus(WRITING_TIME_MAX))) {
      if (crowded) {
        checkAndDrain(node.client(), Crowd.JOBS);
      }
      Admin admin = node.client().admin();
      assertThat(admin.policies()).isEqualTo(Sample.POLICIES);
      Sample.ITEMS.forEach(item -> checkJob(admin, item));
      assertThat(admin.purge(Selections.all()).dryRun(true).run())
          .isEqualTo(itemsWhere(Fate::isUnfinished).size());
      assertThat(admin.listDead(Selections.all(), 1_000, null).jobs())
          .extracting(view -> view.job().id())
          .containsExactlyInAnyOrderElementsOf(
              itemsWhere(Fate.DEAD::equals).stream().map(Item::id).toList());
      for (Item item : itemsWhere(fate -> fate.isUnfinished() || fate == Fate.REMEMBERED)) {
        assertThat(node.client().submit(item.toNewJob()).join().status())
            .as(item.id())
            .isEqualTo(Receipt.Status.DUPLICATE);
      }
      complete(
          node.client(),
          Files.readAllLines(copy.resolve("leases")).stream().map(LeaseToken::parse).toList());
      drain(node.client(), itemsWhere(Fate.WAITING::equals));
    }
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT.plus(Duration.ofDays(1)))) {
      Admin admin = node.client().admin();
      Selection letters = Selections.all();
      if (!marksLetters) {
        assertThat(admin.redrive(letters).run()).isZero();
        List<JobView> listed = admin.listDead(letters, 1_000, null).jobs();
        letters =
            new Selection("", "", 0, Long.MAX_VALUE, listed.stream().map(JobView::key).toList());
      }
      assertThat(admin.redrive(letters).run()).isEqualTo(itemsWhere(Fate.DEAD::equals).size());
      drain(node.client(), itemsWhere(List.of(Fate.DELAYED, Fate.FAILED, Fate.DEAD)::contains));
      assertThat(admin.purge(Selections.all()).dryRun(true).run()).isZero();
    }
  }

  void checkWhatIsSpilled() throws IOException {
    StringBuilder spilled = new StringBuilder();
    try (Stream<Path> files = Files.list(copy.resolve("data/spill"))) {
      for (Path file : files.toList()) {
        spilled.append(Files.readString(file, ISO_8859_1));
      }
    }
    for (Item item : itemsWhere(fate -> fate.isUnfinished() || fate == Fate.DEAD)) {
      assertThat(spilled.indexOf(new String(item.id().getBytes(UTF_8), ISO_8859_1)) >= 0)
          .as("%s is in a spill file", item.id())
          .isEqualTo(item.place() != Place.IN_THE_LOG);
    }
  }

  /** To come before {@link #checkWhole}. */
  void checkAndDrainKeptSegments() throws IOException, InterruptedException {
    Path data = copy.resolve("data");
    assertThat(data.resolve("spill")).isDirectoryContaining("glob:**/log-*");
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT.plus(WRITING_TIME_MAX))) {
      checkAndDrain(node.client(), LargeBacklog.JOBS);
    }
  }

  /** The jobs are of one queue. */
  private static void checkAndDrain(Tidewater client, List<NewJob> jobs) {
    Crowd.submit(client, jobs, Receipt.Status.DUPLICATE);
    Map<String, NewJob> left = new HashMap<>();
    jobs.forEach(job -> left.put(job.id(), job));
    drain(
        client,
        jobs.getFirst().queue(),
        left,
        (delivery, sent) -> {
          assertThat(delivery.job().type()).isEqualTo(sent.type());
          assertThat(delivery.job().payload()).isEqualTo(sent.payload());
        });
  }

  private static void checkJob(Admin admin, Item item) {
    Fate fate = item.fate();
    if (fate.state == null) {
      assertThat(admin.lookUp(item.id())).isEmpty();
      return;
    }
    JobView view = admin.lookUp(item.id()).orElseThrow(() -> new AssertionError(item + " is lost"));
    assertThat(view.state()).as(item.id()).isEqualTo(fate.state);
    assertThat(view.attempts()).as(item.id()).isEqualTo(fate.attempts);
    assertThat(view.lastError())
        .isEqualTo(fate == Fate.FAILED || fate == Fate.DEAD ? Sample.ERROR : "");
    Duration wait = fate == Fate.WAITING || fate == Fate.DEAD ? Duration.ZERO : Sample.WAIT;
    Duration jitterMax = fate == Fate.FAILED ? wait.dividedBy(4) : Duration.ZERO;
    Instant earliest = Sample.WRITTEN_AT.plus(wait);
    assertThat(Instant.ofEpochMilli(view.atMillis()))
        .as(item.id())
        .isBetween(earliest, earliest.plus(jitterMax).plus(WRITING_TIME_MAX));
    checkContent(view.job(), item);
  }

  private static void checkContent(Job job, Item item) {
    assertThat(job.queue()).isEqualTo(Sample.QUEUE);
    assertThat(job.type()).isEqualTo(item.fate().name());
    assertThat(job.headers()).isEqualTo(item.headers());
    assertThat(job.payload()).as(item.id()).isEqualTo(item.payload());
  }

  private static void drain(Tidewater client, List<Item> items) {
    Map<String, Item> left = new HashMap<>();
    items.forEach(item -> left.put(item.id(), item));
    drain(
        client,
        Sample.QUEUE,
        left,
        (delivery, item) -> {
          checkContent(delivery.job(), item);
          assertThat(delivery.lease().attempt()).isEqualTo(item.fate() == Fate.FAILED ? 2 : 1);
        });
  }

  /** Exactly the jobs with these IDs are delivered, once each. */
  private static <T> void drain(
      Tidewater client, String queue, Map<String, T> left, BiConsumer<Delivery, T> check) {
    while (!left.isEmpty()) {
      List<Delivery> jobs = client.leases().lease(queue, List.of(), 1_000, 30_000, 0).jobs().join();
      assertThat(jobs).as("deliveries of %s", left.keySet()).isNotEmpty();
      for (Delivery each : jobs) {
        assertThat(left).containsKey(each.job().id());
        check.accept(each, requireNonNull(left.remove(each.job().id())));
      }
      complete(client, jobs.stream().map(Delivery::lease).toList());
    }
  }

  private static void complete(Tidewater client, List<LeaseToken> leases) {
    List<Outcome> outcomes =
        leases.stream().map(lease -> Outcome.of(lease, Outcome.Action.COMPLETE)).toList();
    assertThat(client.leases().report(outcomes).join()).containsOnly(Outcome.Status.OK);
  }

  private static List<Item> itemsWhere(Predicate<Fate> wanted) {
    return Sample.ITEMS.stream().filter(item -> wanted.test(item.fate())).toList();
  }

  private void unzip(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path file = copy.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip.getInputStream(entry), file);
      }
    }
  }
}
