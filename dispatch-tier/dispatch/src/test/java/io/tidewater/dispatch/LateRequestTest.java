package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that arrive on a connection after their client has said that it gave them up. */
class LateRequestTest {
  private static final long NUMBER = 1L << 40;

  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final Probe abandoned = new Probe(rig);
  private final Probe current = new Probe(rig);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLatePollTakesNoJob(boolean visibilityTimeouts) {
    shard.enqueue("mail", 100, 0);
    tellOfLoss(NUMBER, Rig.QUEUE);
    rig.runMillis(3_000);
    abandoned.link.request(poll(NUMBER, visibilityTimeouts));
    assertThatTheJobIsLeftForTheNextPoll();
  }

  @Test
  void aLateSubscriptionTakesNoJobThoughItsQueueWasUnknownAtTheNotice() {
    tellOfLoss(NUMBER, Rig.QUEUE);
    rig.runMillis(3_000);
    shard.enqueue("mail", 100, 0);
    abandoned.link.request(subscribe(4));
    assertThatTheJobIsLeftForTheNextPoll();
  }

  @Test
  void aLateChangeOfSlotsDoesNotOpenItsSubscriptionAgain() {
    abandoned.link.request(subscribe(4));
    rig.runMillis(100);
    tellOfLoss(NUMBER, Rig.QUEUE);
    rig.runMillis(3_000);
    shard.enqueue("mail", 100, 0);
    abandoned.link.request(subscribe(2));
    assertThatTheJobIsLeftForTheNextPoll();
  }

  @Test
  void aNoticeForAnotherQueueOrNumberTurnsNoPollAway() {
    shard.enqueue("mail", 100, 0);
    tellOfLoss(NUMBER, "another-queue");
    tellOfLoss(NUMBER + 1, Rig.QUEUE);
    rig.runMillis(100);
    current.link.request(poll(NUMBER, false));
    rig.runMillis(100);
    assertThat(current.leases).hasSize(1);
  }

  @Test
  void theLatestNoticesAreKeptAndOlderOnesForgotten() {
    int notices = 40_000;
    for (int i = 0; i < notices; i++) {
      tellOfLoss(NUMBER + i, Rig.QUEUE);
    }
    shard.enqueue("mail", 100, 0);
    rig.runMillis(100);
    long kept = NUMBER + notices - 16_384;
    abandoned.link.request(poll(kept, false));
    rig.runMillis(100);
    assertThat(abandoned.replies.get(kept)).isInstanceOf(Refusal.Redirect.class);

    current.link.request(poll(NUMBER, false));
    rig.runMillis(100);
    assertThat(current.leases).hasSize(1);
  }

  private void assertThatTheJobIsLeftForTheNextPoll() {
    rig.runMillis(1_000);
    assertThat(abandoned.leases).isEmpty();
    current.poll(1, 0);
    rig.runMillis(100);
    assertThat(current.leases).extracting(LeaseToken::attempt).containsExactly(1);
  }

  private void tellOfLoss(long number, String queue) {
    current.link.request(new WorkerRequest.Lost(number, queue, 0));
  }

  private static WorkerRequest poll(long number, boolean visibilityTimeouts) {
    return new WorkerRequest.Poll(number, Rig.QUEUE, List.of(), 1, 5_000, 0, visibilityTimeouts);
  }

  private static WorkerRequest subscribe(int slots) {
    return new WorkerRequest.Subscribe(NUMBER, Rig.QUEUE, List.of(), slots, 0, List.of());
  }
}
