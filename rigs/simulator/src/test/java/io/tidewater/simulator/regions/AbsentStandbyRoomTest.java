package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A primary that was full of tiny parts has all of its room again once they have completed. */
class AbsentStandbyRoomTest extends PrimaryAndStandby {
  private static final int PARTS_MAX = 50_000;

  private final Region smallPrimary = new Region(world, shape(6 << 20), 20, 1, 0);
  private final Region standby = new Region(world, shape(24 << 20), 10, 1, 0);

  @Test
  void aDrainedPrimaryTakesAsManyJobsAgain() {
    checkRoomReturns(/* isStandbyAway= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "absent-standby-keeps-half-the-disk",
      withExceptions = AssertionError.class)
  void soItDoesWhileItsStandbyIsAway() {
    checkRoomReturns(/* isStandbyAway= */ true);
  }

  private void checkRoomReturns(boolean isStandbyAway) {
    world.network().useCodec(Node.codec());
    smallPrimary.found();
    standby.found();
    standby.follow(smallPrimary);
    awaitCopy(standby);
    String batch = openBatch().toString();
    int parts =
        fill(part -> Jobs.of(new Name(Kind.PART, 0, part), 0, 0).withId(PartId.of(batch, part)));
    awaitCopy(standby);
    if (isStandbyAway) {
      standby.nodes().forEach(Host::powerLoss);
    }

    var _ =
        new Workers(
            world, smallPrimary.clients().program(), new Ledger(), /* isAtStandby= */ false);
    await(() -> unfinishedIn(smallPrimary) == 1, smallPrimary);
    // That stops the workers.
    smallPrimary.clients().powerLoss();
    smallPrimary.clients().start();
    world.runFor(20_000);

    int taken = fill(number -> Jobs.of(new Name(Kind.PLAIN, 0, number), 0, 0));
    assertThat(taken).isGreaterThanOrEqualTo(parts);
  }

  private BatchHandle openBatch() {
    NewJob last = Jobs.of(new Name(Kind.FINAL, 0, 0), 0, 0).waiting(Awaits.of(PARTS_MAX), null);
    smallPrimary.enqueue(last);
    JobView view =
        smallPrimary.call(core -> core.lookUp(Jobs.QUEUE, last.id())).join().orElseThrow();
    return Objects.requireNonNull(view.job().batch()).handle(Jobs.QUEUE, view.key().hash());
  }

  /** Returns how many it saved. */
  private int fill(IntFunction<NewJob> jobOf) {
    List<String> answers = new ArrayList<>();
    for (int sent = 0; sent < PARTS_MAX && answers.stream().allMatch("SAVED"::equals); ) {
      for (int i = 0; i < 250; i++) {
        smallPrimary
            .clients()
            .program()
            .core()
            .enqueue(jobOf.apply(sent++), Region.listenerFor(answers::add));
      }
      smallPrimary.call(core -> core.drained()).join();
    }
    return Collections.frequency(answers, "SAVED");
  }
}
