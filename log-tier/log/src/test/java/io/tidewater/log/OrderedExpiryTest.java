package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import org.junit.jupiter.api.Test;

class OrderedExpiryTest {
  @Test
  void aJobThatExpiresWhileItsLeaseAwaitsItsRecordDoesNotStart() {
    ShardUser user = new ShardUser();
    String id = new OrderedId("key", "job").toString();
    user.cluster.enqueue(ShardUser.job(id, "x", 0).withOptions(10_000, false));
    var first = new Outcome(user.lease(id), Outcome.Action.EXTEND, "", 60_000, true);

    user.cluster.host(1).jumpWallClock(20_000);

    assertThat(user.verdictOn(first)).isEqualTo(Outcome.Status.STALE);
  }
}
