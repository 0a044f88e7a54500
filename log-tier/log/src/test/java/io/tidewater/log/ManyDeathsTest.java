package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.Namesakes;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One ID has more dead letters than a search by ID should hold. */
class ManyDeathsTest {
  private static final int DEATHS = 70;
  private static final String ERROR = "e".repeat(2_000);

  private final LogCluster cluster = new LogCluster(1, 24_000_000);
  private final ShardUser user = new ShardUser(cluster);
  private final List<JobKey> keys = new ArrayList<>();

  @BeforeEach
  void dieOften() {
    for (int i = 0; i < DEATHS; i++) {
      user.enqueue("a", "p" + i);
      keys.add(user.show("a").key());
      user.report(new Outcome(user.lease("a"), Outcome.Action.FAIL_PERMANENTLY, ERROR, 0));
    }
    cluster.enqueueBacklog("later", 3_000);
    cluster.world.runFor(5_000);
  }

  @Test
  void aSearchHoldsFewOfThemAndStillFindsTheLatest() {
    ScopedId id = ScopedId.of("q", "a");
    List<JobRef> held = new ArrayList<>();
    cluster
        .host(1)
        .execute(node ->
            new StoreReads(Objects.requireNonNull(node.leader).store())
                .findIds(
                    List.of(id),
                    Namesakes.Wanted.latest(_ -> false),
                    found -> held.addAll(found.of(id))));
    cluster.world.runFor(1_000);

    assertThat(held.size()).isBetween(1, DEATHS / 2);
    assertThat(user.show("a").key()).isEqualTo(keys.getLast());
    assertThat(user.show("a").lastError()).isEqualTo(ERROR);
    cluster.rememberRareIdsFor(ShardUser.HOUR);
    assertThat(user.enqueue("a", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aLookUpSeesPastLettersThatAreBeingDeleted() {
    Selection latest = only(keys.subList(DEATHS - 3, DEATHS));
    List<Message> replies =
        user.race(
            ShardUser.step(Operation.DELETE_DEAD, latest, new byte[0]),
            new ShardRequest.Lookup(1, 1, List.of("q"), "a", true));

    assertThat(((ShardReply.Page) replies.getLast()).jobs().getFirst().key())
        .isEqualTo(keys.get(DEATHS - 4));
  }

  @Test
  void anyOfThemCanBeRedriven() {
    user.sweep(Operation.REDRIVE, only(List.of(keys.get(60))));
    assertThat(ShardUser.payloadOf(user.show("a"))).isEqualTo("p60");
  }

  @Test
  void aMergeKnowsEachOfThem() {
    List<JobView> letters = user.sweep(Operation.EXPORT, only(keys.subList(60, 63)));
    user.merge(letters);
    assertThat(letters).hasSize(3);
    assertThat(user.sweep(Operation.LIST_DEAD, ShardUser.ALL).size()).isEqualTo(DEATHS);
  }

  @Test
  void theLatestStillHoldsItsIdBesideLaterOnesThatAMergeHasBrought() {
    JobView own = user.sweep(Operation.EXPORT, only(List.of(keys.getLast()))).getFirst();
    long time = own.job().enqueuedAtMillis();
    user.merge(
        List.of(
            own.withJob(own.job().enqueuedAt(time + 1, time + 1)),
            own.withJob(own.job().enqueuedAt(time + 2, time + 2))));
    cluster.enqueueBacklog("still-later", 3_000);
    cluster.world.runFor(5_000);
    cluster.rememberRareIdsFor(ShardUser.HOUR);

    assertThat(user.enqueue("a", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  private static Selection only(List<JobKey> some) {
    return new Selection("", "", 0, Long.MAX_VALUE, some);
  }
}
