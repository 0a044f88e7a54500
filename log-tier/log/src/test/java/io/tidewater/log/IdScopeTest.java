package io.tidewater.log;

import static io.tidewater.protocol.EnqueueResult.Status.DUPLICATE;
import static io.tidewater.protocol.EnqueueResult.Status.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdScopeTest {
  /** "Aa" and "BB" have one hash code, and so one key in the indexes. */
  private static final List<String> QUEUES = List.of("Aa", "BB", "mail");

  @ParameterizedTest(name = "{0} jobs later, with {1} bytes of ID")
  @CsvSource({"0, 8", "3000, 8", "3000, 80"})
  void eachQueueHasItsOwnIds(int laterJobs, int idBytes) {
    String id = "i".repeat(idBytes);
    LogCluster cluster = new LogCluster(1, 16_000_000);
    QUEUES.forEach(queue -> assertThat(cluster.enqueueIn(queue, id)).isEqualTo(SAVED));
    cluster.enqueueAtOnce("first", laterJobs);
    cluster.enqueueAtOnce("second", laterJobs);
    cluster.lead(2);
    assertThat(cluster.spilledBytesOn(2) > 0).isEqualTo(laterJobs > 0);

    QUEUES.forEach(queue -> assertThat(cluster.enqueueIn(queue, id)).isEqualTo(DUPLICATE));
    assertThat(((Refusal.Rejected) cluster.lookUpIn(List.of(), id)).message())
        .endsWith(": Aa, BB, mail");
    assertThat(((Refusal.Rejected) cluster.lookUpIn(List.of("mail", "BB", "x"), id)).message())
        .endsWith(": BB, mail");
    assertThat(((ShardReply.Page) cluster.lookUpIn(List.of("x"), id)).jobs()).isEmpty();

    cluster.cancelIn("Aa", id);
    cluster.cancelIn("mail", id);
    assertThat(cluster.lookUp(id)).extracting(view -> view.job().queue()).containsExactly("BB");
    assertThat(cluster.enqueueIn("Aa", id)).isEqualTo(SAVED);
    assertThat(cluster.enqueueIn("BB", id)).isEqualTo(DUPLICATE);
  }
}
