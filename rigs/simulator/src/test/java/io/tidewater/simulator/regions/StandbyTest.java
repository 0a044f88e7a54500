package io.tidewater.simulator.regions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Selections;
import io.tidewater.client.core.Caller;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Sweep;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.server.node.Node;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the seeded runs of two regions do not reach. */
class StandbyTest extends PrimaryAndStandby {
  private long bytesPulledWhileIdle(Region standby) {
    awaitCopy(standby);
    RegionNode node = standby.nodes().getFirst().program();
    long before = node.pulledBytes();
    world.runFor(7_500);
    return node.pulledBytes() - before;
  }

  @Test
  void anIdleBacklogCostsNoTraffic() {
    Region standby = standbyWith(24 << 20);
    long whenEmpty = bytesPulledWhileIdle(standby);
    enqueue(10_000, 0);

    assertThat(bytesPulledWhileIdle(standby)).isPositive().isLessThan(whenEmpty * 5 / 4);
    assertThat(unfinishedIn(standby)).isEqualTo(10_000);
  }

  @Test
  void aPurgeThatThePrimaryNoLongerRemembersIsFollowed() {
    Region standby = standbyWith(24 << 20);
    enqueue(5_000, 0);
    awaitCopy(standby);

    world.network().partition(primary.ids(), standby.ids());
    purge();
    enqueue(10, 0);
    world.runFor(5_000);
    primary.nodes().forEach(Host::powerLoss);
    primary.nodes().forEach(Region::restart);
    world.network().heal();

    awaitCopy(standby);
    await(() -> unfinishedIn(standby) == 10, standby);
  }

  @Test
  void aBatchEndsThoughItsShardFellBehindItsParts() {
    checkBatchesEnd(/* isBackedUp= */ false);
  }

  @Test
  void aBatchEndsThoughABackupBeganWhileItsShardWasBehind() {
    checkBatchesEnd(/* isBackedUp= */ true);
  }

  private void checkBatchesEnd(boolean isBackedUp) {
    Region standby = standbyWith(24 << 20);
    var ledger = new Ledger();
    List<Name> finals = saveBatches(20, 1, 0);
    awaitCopy(standby);

    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    var _ = new Workers(world, primary.clients().program(), ledger, /* isAtStandby= */ false);
    world.runFor(5_000);
    if (isBackedUp) {
      long cut = primary.call(core -> core.backups().cut()).join().name();
      primary.call(core -> core.backups().end(cut)).join();
      world.runFor(3_000);
    }
    primary.nodes().forEach(Host::powerLoss);
    standby.promoteByForce();
    var _ = new Workers(world, standby.clients().program(), ledger, /* isAtStandby= */ true);

    await(() -> unfinishedIn(standby) == 0, standby);
    assertThat(ledger.standbyRuns()).containsAnyElementsOf(finals);
  }

  @Test
  void aRememberedPartFromWithinTheLagCountsOnceItIsSentAgain() {
    checkResentPartsCount(Outcome.Action.COMPLETE);
  }

  @Test
  void aRememberedPartThatDiedWithinTheLagCountsOnceItIsSentAgain() {
    checkResentPartsCount(Outcome.Action.FAIL_PERMANENTLY);
  }

  private void checkResentPartsCount(Outcome.Action end) {
    Region standby = standbyWith(24 << 20);
    primary.set(Jobs.typeOf(Kind.PART), Policy.EMPTY.withRemember(600_000L));
    Map<Name, BatchHandle> batches = new LinkedHashMap<>();
    for (int i = 0; i < 20; i++) {
      var last = new Name(Kind.FINAL, i, 0);
      batches.put(last, open(last, 1));
    }
    awaitCopy(standby);

    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    world.runFor(6_000);
    batches.forEach((last, batch) -> saveParts(last, batch, 0));
    for (LeaseToken lease : lease(batches.size(), standby)) {
      primary.call(core -> core.report(Outcome.of(lease, end), Caller.PATIENT)).join();
    }
    world.runFor(5_000);
    primary.nodes().forEach(Host::powerLoss);
    standby.promoteByForce();
    await(() -> standby.status().state() == MirrorStatus.State.PROMOTED, standby);

    List<String> answers = new ArrayList<>();
    batches.forEach((last, batch) -> answers.add(standby.enqueue(partOf(last, batch, 0, 0))));
    assertThat(answers).containsOnly("SAVED", "DUPLICATE");
    var ledger = new Ledger();
    var _ = new Workers(world, standby.clients().program(), ledger, /* isAtStandby= */ true);
    await(() -> unfinishedIn(standby) == 0, standby);
    assertThat(ledger.standbyRuns()).anyMatch(name -> name.kind() == Kind.FINAL);
  }

  @Test
  void aRememberedPartThatWasMovedStaysDeadWhenItIsSentAgain() {
    Region standby = standbyWith(24 << 20);
    primary.set(Jobs.typeOf(Kind.PART), Policy.EMPTY.withRemember(600_000L));
    var last = new Name(Kind.FINAL, 0, 0);
    BatchHandle batch = open(last, 1);
    saveParts(last, batch, 0);
    moveAll(1, standby);
    await(() -> lookUp(last).state() == JobView.State.DEAD, standby);

    assertThat(primary.enqueue(partOf(last, batch, 0, 0))).isEqualTo("DUPLICATE");
    world.runFor(2_000);

    assertThat(Objects.requireNonNull(lookUp(last).job().batch()).progress().dead()).isOne();
  }

  private List<Name> saveBatches(int count, int parts, int partBytes) {
    List<Name> finals =
        IntStream.range(0, count).mapToObj(batch -> new Name(Kind.FINAL, batch, 0)).toList();
    finals.forEach(last -> saveParts(last, open(last, parts), partBytes));
    return finals;
  }

  private BatchHandle open(Name last, int parts) {
    primary.enqueue(Jobs.of(last, 0, 0).waiting(Awaits.of(parts), null));
    JobView view = lookUp(last);
    return Objects.requireNonNull(view.job().batch()).handle(Jobs.QUEUE, view.key().hash());
  }

  private JobView lookUp(Name name) {
    return primary.call(core -> core.lookUp(Jobs.QUEUE, Jobs.idOf(name))).join().orElseThrow();
  }

  private void saveParts(Name last, BatchHandle batch, int bytes) {
    for (int part = 0; part < batch.parts(); part++) {
      assertThat(primary.enqueue(partOf(last, batch, part, bytes))).isEqualTo("SAVED");
    }
  }

  private static NewJob partOf(Name last, BatchHandle batch, int part, int bytes) {
    return Jobs.of(new Name(Kind.PART, last.group(), part), 0, bytes)
        .withId(PartId.of(batch.toString(), part));
  }

  private void drain(Region standby) {
    var _ = new Workers(world, primary.clients().program(), new Ledger(), /* isAtStandby= */ false);
    await(() -> unfinishedIn(primary) == 0, standby);
  }

  /** All but the standby's first shard catch up, and the primary is then lost. */
  private void checkAllEndThoughFirstShardIsBehind(Region standby) {
    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    world.network().heal();
    await(() -> standby.map().shards().size() == primary.map().shards().size(), standby);
    world.runFor(5_000);
    primary.nodes().forEach(Host::powerLoss);
    checkAllEndOncePromoted(standby);
  }

  private void checkAllEndOncePromoted(Region standby) {
    standby.promoteByForce();
    await(() -> standby.status().state() == MirrorStatus.State.PROMOTED, standby);
    var ledger = new Ledger();
    var _ = new Workers(world, standby.clients().program(), ledger, /* isAtStandby= */ true);

    await(() -> unfinishedIn(standby) == 0, standby);
    assertThat(ledger.standbyRuns()).anyMatch(name -> name.kind() == Kind.FINAL);
    assertThat(standby.stats().dead()).isZero();
  }

  /** Records of any kind, of which a drained cluster has only its debts. */
  private long recordsInPrimary() {
    var export = new Sweep(Operation.EXPORT, Selections.all(), false);
    long count = 0;
    for (String cursor = ""; cursor != null; ) {
      String from = cursor;
      JobPage page = primary.call(core -> core.sweep(export, 1_000, from)).join();
      count += page.jobs().size();
      cursor = page.cursor();
    }
    return count;
  }

  @Test
  void partsThatFilledThePrimaryFreeItsDiskAndStillCountAtTheStandby() {
    Region standby = standbyWith(64 << 20);
    saveBatches(20, 20, 20_000);
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    long roomBeside = fillPrimary();
    assertThat(roomBeside).isLessThan(600);

    drain(standby);
    primary.clients().powerLoss();
    primary.clients().start();
    world.runFor(5_000);

    assertThat(fillPrimary()).isGreaterThan(roomBeside + 300);
    purge();
    checkAllEndThoughFirstShardIsBehind(standby);
  }

  /** Returns how many jobs of 20 KB it took. */
  private long fillPrimary() {
    long count = 0;
    while (primary.enqueue(Jobs.of(new Name(Kind.PLAIN, 0, ++serial), 0, 20_000)).equals("SAVED")) {
      count++;
    }
    return count;
  }

  @Test
  void aBatchEndsThoughItsPartsShardSplitAfterTheirEnds() {
    Region standby = standbyWith(24 << 20);
    saveBatches(40, 5, 0);
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    drain(standby);

    primary.addNode();
    world.network().partition(primary.ids(), standby.ids());
    await(() -> primary.map().shards().size() == 8, standby);

    checkAllEndThoughFirstShardIsBehind(standby);
  }

  @Test
  void onlyEndsFromBeforeAnOutageStayAndOnlyUntilTheStandbyHasThem() {
    Region standby = standbyWith(24 << 20);
    saveBatches(10, 3, 1_000);
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    world.runFor(6_000);
    var late = new Name(Kind.FINAL, 10, 0);
    saveParts(late, open(late, 50), 0);

    drain(standby);
    world.runFor(15_000);
    assertThat(recordsInPrimary()).isEqualTo(30);

    world.network().heal();
    await(() -> recordsInPrimary() == 0, standby);
  }

  @Test
  void anEndThatStaysForTheStandbyIsNotCountedAgainAfterARedrive() {
    Region standby = standbyWith(24 << 20);
    var last = new Name(Kind.FINAL, 0, 0);
    BatchHandle batch = open(last, 1);
    saveParts(last, batch, 0);
    awaitCopy(standby);
    world.network().partition(primary.ids(), standby.ids());
    primary.call(core -> core.cancel(Jobs.QUEUE, PartId.of(batch.toString(), 0))).join();
    await(() -> lookUp(last).state() == JobView.State.DEAD, standby);

    var redrive = new Sweep(Operation.REDRIVE, Selections.all(), false);
    for (String cursor = ""; cursor != null; ) {
      String from = cursor;
      cursor = primary.call(core -> core.sweep(redrive, 1_000, from)).join().cursor();
    }
    world.runFor(5_000);

    assertThat(lookUp(last).state()).isEqualTo(JobView.State.AWAITING);
  }

  @Test
  void aBatchEndsThoughItsShardFellBehindBeforeItsPartsWereFirstPulled() {
    checkEndsFromBeforeFirstPull(/* areTold= */ true);
  }

  @Test
  void aBatchEndsThoughItsPartsWereFirstPulledBeforeItHeardOfThem() {
    checkEndsFromBeforeFirstPull(/* areTold= */ false);
  }

  /** A shard that knows of no standby logs its parts' completions as rows. */
  private void checkEndsFromBeforeFirstPull(boolean areTold) {
    world.network().useCodec(Node.codec());
    Region standby = new Region(world, shape(24 << 20), 10, 1, 0);
    primary.found();
    standby.found();
    saveBatches(20, 3, 0);
    primary
        .nodes()
        .forEach(host ->
            host.program()
                .ignore(
                    message -> message instanceof ShardRequest.Pull pull && pull.firstHash() > 0));
    standby.follow(primary);
    world.runFor(5_000);

    primary
        .nodes()
        .forEach(host ->
            host.program()
                .ignore(message ->
                    message instanceof ShardRequest.Pull
                        || (!areTold && message instanceof BatchMessage.Tell)));
    var _ = new Workers(world, primary.clients().program(), new Ledger(), /* isAtStandby= */ false);
    world.runFor(5_000);
    primary
        .nodes()
        .forEach(host ->
            host.program()
                .ignore(message ->
                    (message instanceof ShardRequest.Pull pull && pull.firstHash() == 0)
                        || (!areTold && message instanceof BatchMessage.Tell)));
    await(() -> standby.status().state() == MirrorStatus.State.FOLLOWING, standby);
    primary.nodes().forEach(Host::powerLoss);

    checkAllEndOncePromoted(standby);
  }

  @Test
  void aMovedJobIsInOneQueueThoughHalfOfItsShardFellBehind() {
    Region standby = standbyWith(24 << 20);
    enqueue(300, 0);
    awaitCopy(standby);
    assertThat(primary.map().shards()).hasSizeLessThan(8);

    world.network().partition(primary.ids(), standby.ids());
    moveAll(300, standby);
    primary.addNode();
    world.network().partition(primary.ids(), standby.ids());
    await(() -> primary.map().shards().size() == 8, standby);
    primary.nodes().forEach(host -> host.program().withholdPagesOfFirstShard());
    world.network().heal();
    await(() -> standby.map().shards().size() == 8, standby);
    world.runFor(5_000);
    primary.nodes().forEach(Host::powerLoss);
    standby.promoteByForce();
    await(() -> standby.status().state() == MirrorStatus.State.PROMOTED, standby);

    var listing = new Sweep(Operation.LIST_WAITING, Selections.all(), false);
    List<Long> kept = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      String from = cursor;
      JobPage page = standby.call(core -> core.sweep(listing, 1_000, from)).join();
      page.jobs().forEach(view -> kept.add(Jobs.nameOf(view.job()).number()));
      cursor = page.cursor();
    }
    assertThat(kept)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 300).boxed().toList());
  }

  /** As an SQS redrive policy does. */
  private void moveAll(int count, Region standby) {
    ClientCore core = primary.clients().program().core();
    List<CompletableFuture<Boolean>> moves =
        lease(count, standby).stream()
            .map(lease -> core.move(lease, "spent", Map.of(), null))
            .toList();
    await(() -> moves.stream().allMatch(move -> move.getNow(false)), standby);
  }

  @Test
  @ExpectedToFail(value = "standby-loses-dropped-results", withExceptions = AssertionError.class)
  void aStandbyThatHasRoomAgainHasTheResultsThatItDropped() {
    Region standby = standbyWith(4 << 20);
    primary.set(Jobs.typeOf(Kind.PLAIN), Policy.EMPTY.withKeepFinished(600_000L));
    enqueue(300, 0);
    for (LeaseToken lease : lease(300, standby)) {
      Outcome done = Outcome.of(lease, Outcome.Action.COMPLETE).withResult(new byte[1_000]);
      primary.call(core -> core.report(done, Caller.PATIENT)).join();
    }
    await(() -> standby.stats().finished().records() == 300, standby);
    primary.set(Jobs.typeOf(Kind.PLAIN), PolicyChange.DELETE);
    enqueue(6_000, 1_000);
    world.runFor(20_000);

    purge();
    awaitCopy(standby);
    world.runFor(20_000);

    assertThat(primary.stats().finished().dropped()).isZero();
    assertThat(standby.stats().finished().records()).isEqualTo(300);
  }

  @Test
  void aFullStandbyFollowsADrainThatLeavesManyFinishedJobs() {
    Region standby = standbyWith(4 << 20);
    primary.set(Jobs.typeOf(Kind.PLAIN), Policy.EMPTY.withKeepFinished(600_000L));
    enqueue(6_000, 1_000);
    await(() -> standby.status().troubles().toString().contains("no room"), standby);

    world.network().partition(primary.ids(), standby.ids());
    purge();
    world.network().heal();

    awaitCopy(standby);
    await(() -> unfinishedIn(standby) == 0, standby);
  }

  @Test
  void aFullStandbySaysSoAndFollowsTheDrain() {
    Region standby = standbyWith(4 << 20);
    enqueue(6_000, 1_000);
    assertThat(unfinishedIn(primary)).isEqualTo(6_000);
    await(() -> standby.status().troubles().toString().contains("no room"), standby);

    purge();
    enqueue(10, 0);

    awaitCopy(standby);
    await(() -> unfinishedIn(standby) == 10 && standby.status().troubles().isEmpty(), standby);
  }
}
