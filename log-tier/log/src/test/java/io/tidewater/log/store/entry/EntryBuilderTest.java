package io.tidewater.log.store.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.Lease;
import io.tidewater.log.life.Payload;
import io.tidewater.log.life.Renewals;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EntryBuilderTest {
  private static final List<Changes.Mark> MARKS =
      List.of(new Changes.Mark(9, 1, 0, new long[] {1, 2, 3}));

  private static byte[] entryOf(long nextSequence, long... sequences) {
    EntryBuilder builder = new EntryBuilder();
    LongStream.of(sequences)
        .forEach(
            n -> builder.add(n, null, new Job("job-" + n, "q", "t", 1, 1, Map.of(), new byte[50])));
    return builder.finish(
        new Changes(List.of(), new long[] {4}, MARKS, List.of(), null, nextSequence));
  }

  @Test
  void anAbridgedEntryKeepsItsChangesAndUsesUpTheNumbersOfTheJobsLeftOut() {
    assertThat(LogEntry.of(entryOf(0, 5, 6, 7)).abridge(n -> n == 6)).isEqualTo(entryOf(8, 6));
    assertThat(LogEntry.of(entryOf(8, 6)).abridge(_ -> false)).isEqualTo(entryOf(8));
  }

  @Test
  void anEntryWhoseJobsAllRemainIsNotCopied() {
    byte[] entry = entryOf(0, 5, 6, 7);
    assertThat(LogEntry.of(entry).abridge(_ -> true)).isSameAs(entry);
  }

  @Test
  void aCutEntryDescribesItsJobsWithoutTheirRecords() {
    LogEntry whole = LogEntry.of(entryOf(8, 5, 7));
    LogEntry cut = LogEntry.of(LogEntry.of(entryOf(0, 5, 6, 7)).cut(n -> n != 6));
    assertThat(cut.isCut()).isTrue();
    assertThat(JobRecords.anyIn(cut.bytes())).isFalse();
    assertSame(cut, whole);
    assertSame(LogEntry.of(cut.abridge(n -> n == 7)), LogEntry.of(entryOf(8, 7)));
  }

  @Test
  void anEntryOfAnEarlierReleaseHasTheSameJobsAndChanges() {
    LogEntry entry = LogEntry.of(entryOf(0, 5, 6, 7));
    int end = EntryBuilder.recordsEnd(entry.bytes());
    byte[] changes = Codec.of(Changes.class).encode(entry.changes());
    byte[] old =
        ByteBuffer.allocate(end + changes.length)
            .put(entry.bytes(), 0, end)
            .put(changes)
            .putInt(0, end)
            .array();
    assertSame(LogEntry.of(old), entry);
    assertThat(LogEntry.of(old).abridge(n -> n == 6)).isEqualTo(entryOf(8, 6));
  }

  @Test
  void ofJobsThatHaveGoneOnlyTheLeasesThatStandAloneAreLeftOut() {
    Waiting first = Waiting.until(1);
    Payload replaced = new Payload(9L, null, null, false, null);
    List<JobRef> statuses =
        List.of(
            jobIn(1, leased(first.payload())),
            jobIn(2, leased(first.payload())),
            jobIn(3, leased(replaced)),
            jobIn(1, first));
    LogEntry entry =
        LogEntry.of(new EntryBuilder().finish(new Changes(statuses, new long[0], null, 0)));

    assertThat(entry.changes().statuses()).isEqualTo(statuses);
    assertThat(entry.changesToKeep(n -> n == 2).statuses()).isEqualTo(statuses.subList(1, 4));
  }

  private static Leased leased(Payload payload) {
    return new Leased(
        new Lease(7, 1_000, 500L), Renewals.NONE, null, Waiting.until(1).past(), payload);
  }

  private static JobRef jobIn(long sequence, JobState state) {
    return new JobRef(
        sequence, 0, new TypeName("q", "t"), 80, 1, Status.of(state), 0, 0, null, true);
  }

  private static void assertSame(LogEntry actual, LogEntry expected) {
    assertThat(factsOf(actual)).usingRecursiveComparison().isEqualTo(factsOf(expected));
    assertThat(actual.changes()).usingRecursiveComparison().isEqualTo(expected.changes());
  }

  private static List<List<Object>> factsOf(LogEntry entry) {
    return IntStream.range(0, entry.jobs())
        .mapToObj(i -> List.<Object>of(entry.sequence(i), entry.length(i), entry.description(i)))
        .toList();
  }
}
