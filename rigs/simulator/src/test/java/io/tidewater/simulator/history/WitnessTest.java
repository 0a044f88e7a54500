package io.tidewater.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.World;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final class IdleLink implements Link {
    @Override
    public void send(Message message) {}

    @Override
    public void send(Message message, Runnable gone) {}

    @Override
    public void close() {}
  }

  @Test
  void onlyACancelThatMayHaveTakenAJobExcusesItsAbsence() {
    assertThatNoException().isThrownBy(() -> loseAJobBesideACancel(null, false));
    assertThatThrownBy(() -> loseAJobBesideACancel(null, true)).hasMessageContaining("never seen");
    assertThatThrownBy(() -> loseAJobBesideACancel(new JobKey(JobKey.hashOf("id"), 7), false))
        .hasMessageContaining("never seen");
  }

  private static void loseAJobBesideACancel(@Nullable JobKey only, boolean findsNothing) {
    World world = new World(1);
    History history = new History(world);
    var relays = new RelayAudit(history, (_, _) -> 0);
    var witness = new Witness(1, history, new RunAudit(history, world), relays);
    history.answered(
        history.submit("id", "q", Kind.BACKLOG, 0, 10, null), EnqueueResult.Status.SAVED);
    Link client = new IdleLink();
    witness.heard(client, new ShardRequest.Cancel(1, 1, "q", "id", only));
    if (findsNothing) {
      witness.told(client, new ShardReply.Page(1, 0, List.of(), new byte[0]));
    }
    FinalAudit.check(history, Set.of());
  }

  @Test
  void aResendsAnswerMayDateFromAnEarlierCopy() {
    World world = new World(1);
    History history = new History(world);
    var relays = new RelayAudit(history, (_, _) -> 0);
    var witness = new Witness(1, history, new RunAudit(history, world), relays);
    NewJob job = history.submit("id", "q", Kind.BACKLOG, 0, 10, null).job;
    Link client = new IdleLink();

    long firstAt = history.now();
    witness.heard(client, new ShardRequest.Enqueue(1, 1, 7, 1, new long[] {1}, List.of(job)));
    world.runFor(100);
    long resentAt = history.now();
    witness.heard(client, new ShardRequest.Enqueue(2, 1, 7, 1, new long[] {1}, List.of(job)));
    witness.told(
        client, new ShardReply.Enqueued(2, List.of(EnqueueResult.duplicateOf("q", job.type()))));

    assertThat(resentAt).isGreaterThan(firstAt);
    assertThat(history.sightingsOf("q", "id"))
        .extracting(History.Sighting::from)
        .containsExactly(firstAt);
  }
}
