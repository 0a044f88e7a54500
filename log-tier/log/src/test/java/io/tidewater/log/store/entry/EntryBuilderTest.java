package io.tidewater.log.store.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import java.util.List;
import java.util.Map;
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
    assertThat(EntryBuilder.abridge(entryOf(0, 5, 6, 7), n -> n == 6)).isEqualTo(entryOf(8, 6));
    assertThat(EntryBuilder.abridge(entryOf(8, 6), _ -> false)).isEqualTo(entryOf(8));
  }

  @Test
  void anEntryWhoseJobsAllRemainIsNotCopied() {
    byte[] entry = entryOf(0, 5, 6, 7);
    assertThat(EntryBuilder.abridge(entry, _ -> true)).isSameAs(entry);
  }
}
