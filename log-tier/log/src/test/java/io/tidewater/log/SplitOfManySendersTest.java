package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.PageInParts;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Note;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A shard remembers more about recent requests than one log entry can hold. */
class SplitOfManySendersTest {
  private static final int SENDERS = 600;
  private static final long FIRST = 1_000_000;

  /** Far apart, so that few take much room. */
  private static final long[] SERIALS = LongStream.range(0, 1_000).map(i -> i << 50).toArray();

  private final LogCluster cluster = new LogCluster(1, 256 << 20, List.of(1, 2, 3));

  @Test
  void theShardStillSplits() {
    cluster.enqueueAtOnce("job", 50);
    for (int i = 0; i < SENDERS; i += 20) {
      propose(marksOf(FIRST + i, 20));
    }
    cluster.startSplit();
    cluster.world.await(
        "the split is done",
        () -> !cluster.host(1).program().log.finishedSplits().isEmpty(),
        20_000);
  }

  @Test
  void anImportKeepsAllOfIt() {
    cluster.enqueueAtOnce("job", 50);
    List<Long> numbers = LongStream.range(FIRST, FIRST + SENDERS).boxed().toList();
    propose(
        marksOf(FIRST, SENDERS)
            .withNotes(
                numbers.stream()
                    .map(n -> new Changes.OutcomeBlock(n, false, new long[] {1}))
                    .toList())
            .withNotes(numbers.stream().<Note>map(n -> new Note.BulkCall(n, 1, 1, 7, 1)).toList()));

    ShardStore store = requireNonNull(cluster.host(1).program().leader).store();
    assertThat(numbers)
        .allMatch(n -> store.notes().marks().isSaved(n, SERIALS[999]))
        .allMatch(n -> store.notes().bulkCall(n).jobs() == 7);
    assertThat(store.notes().outcomes().rows()).hasSize(SENDERS);
  }

  private Changes marksOf(long first, int count) {
    List<Changes.Mark> marks =
        LongStream.range(first, first + count)
            .mapToObj(sender -> new Changes.Mark(sender, 0, 0, SERIALS))
            .toList();
    ShardStore store = requireNonNull(cluster.host(1).program().leader).store();
    return new Changes(List.of(), new long[0], marks, List.of(), store.range(), 0);
  }

  private void propose(Changes changes) {
    cluster
        .host(1)
        .execute(node -> {
          ShardLeader leader = requireNonNull(node.leader);
          PageInParts.propose(leader, List.of(), changes, 64 << 10, () -> {});
        });
    cluster.world.runFor(1_000);
  }
}
