package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import org.junit.jupiter.api.Test;

class ResidentTurnsTest {
  @Test
  void aDueJobThatARescanAddsAgainHasNoTurnOnceItIsTaken() {
    var job =
        new JobRef(
            1, 2, new TypeName("q", "t"), 10, 100, Status.ifDelayed(100, 200), 0, 0, 7L, null);
    ResidentTurns turns = new ResidentTurns();
    turns.add(job);
    turns.advanceTo(300);
    turns.add(job);

    assertThat(turns.remove(job)).isTrue();
    turns.advanceTo(400);
    assertThat(turns.firstFrom(Tenants.NONE)).isNull();
  }
}
