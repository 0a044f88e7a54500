package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import org.junit.jupiter.api.Test;

/** A dispatcher whose clock has jumped ahead takes a lease for expired. */
class EarlyExpiryTest {
  @Test
  void anExpiryBeforeTheRecordedEndIsNotConfirmedAndLeavesTheLeaseOpen() {
    var user = new ShardUser();
    user.enqueue("job", "payload");
    LeaseToken lease = user.lease("job");
    user.record(lease, 60_000);

    assertThat(user.verdictOn(Outcome.of(lease, Outcome.Action.EXPIRE)))
        .isEqualTo(Outcome.Status.STALE);
    assertThat(user.show("job").state()).isEqualTo(JobView.State.LEASED);
  }
}
