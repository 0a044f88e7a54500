package io.tidewater.server.scenarios.disasters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.life.Decision;
import io.tidewater.log.life.Edits;
import io.tidewater.log.life.JobEvent;
import io.tidewater.log.life.JobPolicy;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.Lease;
import io.tidewater.log.life.Lifecycle;
import io.tidewater.log.life.Past;
import io.tidewater.log.life.Payload;
import io.tidewater.log.life.Renewals;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.ForBackups;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.PartEnd;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Catch-up and splits copy state. Restores, merges, salvages and redrives rebuild it, and so may
 * forget a new kind. Each must say what becomes of every kind, and for a job's own state the
 * answers of a restore and a redrive are tried out.
 */
class KindsOfStateTest {
  private static final Set<String> FATES = Set.of("kept", "anew", "dropped", "own", "-");

  /** These only hold other kinds, or remove them. */
  private static final Set<String> CONTAINERS =
      Set.of(
          "Changes.statuses",
          "Changes.finished",
          "Changes.range",
          "Changes.notes",
          "Changes.marks",
          "Changes.outcomes",
          "Changes.fences",
          "Changes.holders",
          "ClusterMap.definitions");

  private static final long NOW = 1_000;
  private static final Job JOB =
      new Job(
          OrderedId.whole("row", "id"),
          "q",
          "t",
          10,
          20,
          Map.of("k", "v"),
          new byte[] {1},
          2,
          9_000L,
          3L,
          5L,
          new Lineage(4, 5, 6, Map.of(1L, 5L)),
          new Standing("acme", Priority.HIGH),
          7L,
          8L,
          Batch.of(9, Awaits.of(2)));

  private final Map<String, List<String>> table = new LinkedHashMap<>();
  private final List<String> operations;

  KindsOfStateTest() throws IOException {
    for (String line :
        Files.readAllLines(Path.of("src/test/resources/formats/kinds-of-state.txt"))) {
      if (!line.isBlank() && !line.startsWith("#")) {
        List<String> cells = List.of(line.split(" +"));
        assertThat(table.put(cells.getFirst(), cells.subList(1, cells.size()))).as(line).isNull();
      }
    }
    operations = Objects.requireNonNull(table.remove("kind"));
  }

  @Test
  void everyOperationSaysWhatBecomesOfEveryKind() {
    Set<String> kinds = new TreeSet<>();
    Stream.of(
            Job.class,
            Status.class,
            named("log.store.entry.Finished$Details"),
            Changes.class,
            Changes.Range.class,
            ClusterMap.class,
            Definitions.class)
        .flatMap(type -> Stream.of(type.getRecordComponents()))
        .forEach(part -> kinds.add(kindOf(part)));
    Stream.of(Note.class.getPermittedSubclasses())
        .forEach(note -> kinds.add("Note." + note.getSimpleName()));
    kinds.removeAll(CONTAINERS);

    assertThat(kinds.stream().filter(kind -> !table.containsKey(kind)))
        .as("kinds that need a row in kinds-of-state.txt")
        .isEmpty();
    assertThat(table.keySet()).isSubsetOf(kinds);
    table.forEach(
        (kind, fates) -> assertThat(fates).as(kind).hasSameSizeAs(operations).isSubsetOf(FATES));
  }

  @Test
  void aBackupHasAllThatAShardExports() {
    assertThat(namesIn(JobView.class).filter(name -> !Set.of("key", "behind").contains(name)))
        .containsExactlyInAnyOrderElementsOf(namesIn(named("client.BackupFile$Kept")).toList());
  }

  @Test
  void aRestoreKeepsJustWhatItSaysOfAStatus() {
    Map<String, Boolean> kept = new TreeMap<>();
    for (JobState state : states()) {
      Status before =
          Status.of(state)
              .with(state instanceof Dead ? BatchFacts.NONE.owing(PartEnd.DEAD) : BatchFacts.NONE)
              .keeping(new ForBackups(List.of(ForBackups.AtCut.of(1, null)), List.of(), false));
      JobView view = JobViews.exported(new JobKey(1, 1), JOB, before);
      Status after = Status.of(JobViews.imported(view, NOW));
      compare(before, after.with(Objects.requireNonNullElse(view.facts(), BatchFacts.NONE)), kept);
    }

    assertSays("restore", Status.class, kept);
  }

  @Test
  void aRedriveKeepsJustWhatItSaysOfAJob() {
    var letter = Dead.of(Waiting.of(JOB), JobView.Cause.FAILED, "broke", 500);
    var policy = new JobPolicy(List.of(), 1, 0, 0, Long.MAX_VALUE, 0);
    var exit =
        (Decision.Exit) Lifecycle.decide(letter, new JobEvent.Redrive(JOB), policy, NOW).change();
    Map<String, Boolean> kept = new TreeMap<>();

    compare(JOB, Objects.requireNonNull(exit.successor()), kept);

    assertSays("redrive", Job.class, kept);
  }

  /** Between them they set every component of a status. */
  private static List<JobState> states() {
    var lease = new Lease(8, 2_000, 30_000L);
    var failed = new Past(2, 1, "broke", 7L, null);
    Payload edited = new Payload(3L, JOB.expiresInMillis(), null, false, new Edits(10, null));
    return List.of(
        new Waiting(3_000, new Waiting.Hold(2_000, false), failed, edited),
        new Waiting(900, null, Past.NONE.withPlace(20L), edited.expiringFrom(20), true),
        new Leased(
            lease, new Renewals(new Revision(4, 9_000), true), null, failed.withPlace(20L), edited),
        new Dead(
            JobView.Cause.DISPLACED, 500, null, lease, failed, edited, JobView.Sequel.REPLACEMENT),
        new Remembered(5_000, Remembered.After.COMPLETION));
  }

  private void assertSays(String operation, Class<?> type, Map<String, Boolean> kept) {
    for (RecordComponent part : type.getRecordComponents()) {
      String kind = kindOf(part);
      String fate =
          Objects.requireNonNull(table.get(kind), kind).get(operations.indexOf(operation));
      assertThat(kept).as("the samples set " + kind).containsKey(kind);
      assertThat(kept.get(kind))
          .as("a %s keeps %s", operation, kind)
          .isEqualTo(fate.equals("kept"));
    }
  }

  private static <T extends Record> void compare(T before, T after, Map<String, Boolean> kept) {
    for (RecordComponent part : before.getClass().getRecordComponents()) {
      try {
        Object value = part.getAccessor().invoke(before);
        if (value != null) {
          kept.merge(
              kindOf(part),
              Objects.deepEquals(value, part.getAccessor().invoke(after)),
              Boolean::logicalAnd);
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(kindOf(part), e);
      }
    }
  }

  private static String kindOf(RecordComponent part) {
    return part.getDeclaringRecord().getSimpleName() + "." + part.getName();
  }

  private static Stream<String> namesIn(Class<?> type) {
    return Stream.of(type.getRecordComponents()).map(RecordComponent::getName);
  }

  private static Class<?> named(String name) {
    try {
      return Class.forName("io.tidewater." + name);
    } catch (ClassNotFoundException e) {
      throw new LinkageError(name, e);
    }
  }
}
