package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Disks that turn up after an accepted loss bring back all that is lacking, and run nothing twice.
 */
class LostDisksTest {
  private final LogCluster cluster = Disasters.cluster(1, 1, 2, 3);

  LostDisksTest() {
    cluster.hosts.forEach(host -> host.drive().refuseLinks());
  }

  private List<String> save(String prefix, int count) {
    cluster.enqueueBacklog(prefix, count);
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  /** Takes all that came before out of the log. */
  private void rollTheLog() {
    save("a-job-of-two-kilobytes-", 1_200).forEach(cluster::cancel);
    cluster.world.runFor(2_000);
  }

  /** Leaves every node down. */
  private List<Drive.Snapshot> takeOutDisksOneAndTwo() {
    cluster.hosts.forEach(Host::crash);
    List<Host<LogNode>> lost = cluster.hosts.subList(0, 2);
    List<Drive.Snapshot> disks = lost.stream().map(host -> host.drive().snapshot()).toList();
    lost.forEach(host -> host.drive().wipe());
    return disks;
  }

  private void damage(int node, List<String> ids) throws IOException {
    for (String id : ids) {
      Disasters.garbleIn("spill", cluster.host(node), "|" + (id + "|").repeat(3));
    }
  }

  private void acceptLoss() {
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(5_000);
  }

  private void startOn(int node, Drive.Snapshot disk) {
    cluster.host(node).crash();
    cluster.host(node).drive().rollBackTo(disk);
    cluster.host(node).start();
  }

  private void awaitSalvage() {
    cluster.world.runFor(10_000);
    cluster.world.await(
        "the old files to go",
        () -> cluster.hosts.stream().noneMatch(Disasters::hasSetAside),
        60_000);
  }

  private void putBack(int node, Drive.Snapshot disk) {
    startOn(node, disk);
    awaitSalvage();
  }

  private void split(List<String> ids) {
    cluster.startSplit();
    cluster.world.runFor(10_000);
    ids.forEach(cluster::lookUp);
    cluster.world.runFor(3_000);
  }

  private void checkWhole(List<String> ids) {
    for (String id : ids) {
      assertThat(cluster.lookUp(id))
          .as(id)
          .singleElement()
          .returns("", JobView::lastError)
          .returns(LogCluster.payloadOf(id), view -> view.job().payload());
    }
  }

  private void checkSalvaged(List<String> ids) {
    for (String id : ids) {
      assertThat(cluster.lookUp(id))
          .as(id)
          .singleElement()
          .returns(JobView.Cause.SALVAGED, JobView::cause)
          .returns(LogCluster.payloadOf(id), view -> view.job().payload());
    }
  }

  private void redriveAndComplete(String id) {
    cluster.redrive(id);
    cluster.complete(id);
  }

  private void checkGone(List<String> ids) {
    assertThat(ids).filteredOn(id -> !cluster.lookUp(id).isEmpty()).isEmpty();
  }

  @Test
  void damagedJobsComeBackWholeThoughASplitHasMovedThem() throws IOException {
    List<String> ids = save("a", 20);
    rollTheLog();
    List<Drive.Snapshot> disks = takeOutDisksOneAndTwo();
    damage(3, ids.subList(0, 10));
    acceptLoss();
    split(ids);
    ids.subList(10, 20).forEach(cluster::complete);

    putBack(2, disks.get(1));

    checkWhole(ids.subList(0, 10));
    checkSalvaged(ids.subList(10, 20));
  }

  @ParameterizedTest(name = "in a later payload: {0}")
  @ValueSource(booleans = {false, true})
  void aWholeCopyIsNotDroppedForARecordWhoseDamageIsYetUnknown(boolean replaced)
      throws IOException {
    LogCluster only = Disasters.cluster(1, 1);
    only.host(1).drive().refuseLinks();
    byte[] payload = "the payload that counts".getBytes(StandardCharsets.UTF_8);
    NewJob job = new NewJob("a0", "q", "type", 0, 0, Map.of(), payload);
    if (replaced) {
      only.enqueueAtOnce("a", 1);
    }
    only.enqueue(job.withOptions(0, replaced));
    JobView whole = only.lookUp("a0").getFirst();
    only.enqueueBacklog("a-job-of-two-kilobytes-", 1_200);
    only.host(1).crash();
    Disasters.garbleIn("spill", only.host(1), "that counts");
    only.host(1).start();
    only.lookUp("other");

    for (int tries = 0; tries < 3; tries++) {
      new ShardUser(only).salvage(whole);
    }

    assertThat(only.lookUp("a0")).singleElement().returns(payload, view -> view.job().payload());
  }

  @ParameterizedTest(name = "before the loss: {0}")
  @ValueSource(booleans = {false, true})
  void jobsThatASplitHasMovedStayFinished(boolean first) {
    List<String> ids = save("a", 40);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    Drive.Snapshot early = cluster.host(3).drive().snapshot();
    cluster.host(3).start();
    rollTheLog();
    if (first) {
      split(ids);
    }
    takeOutDisksOneAndTwo();
    acceptLoss();
    if (first) {
      cluster.hosts.forEach(host -> host.execute(node -> node.consensus.acceptRisk(2)));
    } else {
      split(ids);
    }
    ids.subList(0, 30).forEach(cluster::complete);

    putBack(3, early);

    checkSalvaged(ids.subList(0, 30));
    checkWhole(ids.subList(30, 40));
  }

  @ParameterizedTest(name = "with a split between them: {0}")
  @ValueSource(booleans = {false, true})
  void theSecondDiskBringsWhatTheFirstLackedAndRerunsNothing(boolean splits) throws IOException {
    cluster.host(3).crash();
    List<String> spilled = save("a", 40);
    rollTheLog();
    List<String> logged = save("b", 40);
    cluster.hosts.forEach(Host::crash);
    damage(1, List.of("a0"));
    List<Drive.Snapshot> disks = takeOutDisksOneAndTwo();
    acceptLoss();
    putBack(1, disks.get(0));
    checkGone(List.of("a0"));
    spilled.subList(1, 40).forEach(this::redriveAndComplete);
    logged.forEach(cluster::redrive);
    logged.forEach(cluster::cancel);
    if (splits) {
      split(spilled);
    }

    putBack(2, disks.get(1));

    checkSalvaged(List.of("a0"));
    checkSalvaged(spilled.subList(1, 40));
    checkSalvaged(logged);
  }

  @Test
  void theSecondDiskRerunsNothingThoughTheFirstHadADamagedLog() throws IOException {
    checkSecondDiskAfterDamage(/* inLog= */ true);
  }

  @Test
  void theSecondDiskRerunsNothingThoughTheFirstHadADamagedIndex() throws IOException {
    checkSecondDiskAfterDamage(/* inLog= */ false);
  }

  private void checkSecondDiskAfterDamage(boolean inLog) throws IOException {
    cluster.host(3).crash();
    List<String> ids = save("a", 20);
    rollTheLog();
    save("b", 20);
    save("c", 20);
    cluster.hosts.forEach(Host::crash);
    if (inLog) {
      Disasters.garbleIn("wal", cluster.host(1), "|b7|b7|");
    }
    List<Drive.Snapshot> disks = takeOutDisksOneAndTwo();
    acceptLoss();
    cluster.host(1).crash();
    cluster.host(1).drive().rollBackTo(disks.get(0));
    if (!inLog) {
      cluster.host(1).drive().index().damage();
    }
    cluster.host(1).start();
    awaitSalvage();
    ids.forEach(this::redriveAndComplete);

    putBack(2, disks.get(1));
    checkSalvaged(ids);
  }

  @Test
  void aSalvageThatIsRestartedRerunsNothing() {
    cluster.host(3).crash();
    String first = save("a-job-of-two-kilobytes-", 1_000).getFirst();
    List<Drive.Snapshot> disks = takeOutDisksOneAndTwo();
    acceptLoss();
    startOn(1, disks.get(0));
    for (int tries = 0; tries < 2_000 && cluster.lookUp(first).isEmpty(); tries++) {
      cluster.world.runFor(5);
    }
    cluster.host(1).crash();
    redriveAndComplete(first);

    cluster.host(1).start();
    awaitSalvage();

    checkSalvaged(List.of(first));
  }

  @Test
  void aDeposedLeadersNumbersHideNoJobOfItsSuccessor() {
    save("a", 20);
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::crash);
    List<Drive.Snapshot> early = cluster.hosts.stream().map(h -> h.drive().snapshot()).toList();
    cluster.hosts.forEach(Host::start);
    leaveAnUnconfirmedJobOn(1);
    List<String> later = save("b", 20);
    List<Drive.Snapshot> disks = takeOutDisksOneAndTwo();
    cluster.host(3).drive().rollBackTo(early.get(2));
    acceptLoss();

    putBack(1, disks.get(0));
    assertThat(cluster.lookUp("x")).hasSize(1);
    putBack(2, disks.get(1));

    checkSalvaged(later);
  }

  @Test
  void aParentThatHasForgottenItsSplitCallsOffNoChildThatHasTakenOver() {
    save("a", 20);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    Drive.Snapshot early = cluster.host(3).drive().snapshot();
    cluster.host(3).start();
    cluster.startSplit();
    cluster.world.await(
        "the child to take over",
        () -> !cluster.host(1).program().log.finishedSplits().isEmpty(),
        10_000);
    takeOutDisksOneAndTwo();
    cluster.host(3).drive().rollBackTo(early);
    acceptLoss();

    cluster.listEveryNodeAsDown();
    cluster.world.runFor(2_000);

    assertThat(cluster.hosts).flatMap(host -> host.program().log.calledOffSplits()).isEmpty();
  }

  @Test
  void aPeerThatNeverHeardOfACommitStillMendsItsRecord() throws IOException {
    save("a", 20);
    cluster.world.runFor(1_000);
    AtomicBoolean healed = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((_, to, message) ->
            healed.get() || to == 1 || (to == 2 && !tellsOfLaterCommit(message)));
    cluster.enqueue("last");
    healed.set(true);
    cluster.host(2).crash();

    damageOnNodeTwosPeers("last");

    checkWhole(List.of("last"));
  }

  private boolean tellsOfLaterCommit(Message message) {
    long known = Objects.requireNonNull(cluster.host(2).program().groups.get(1)).applied().index();
    return message instanceof ConsensusMessage batch
        && batch.messages().stream()
            .anyMatch(each ->
                (each instanceof RaftMessage.Heartbeat beat && beat.commit() > known)
                    || (each instanceof RaftMessage.Append append && append.commit() > known));
  }

  @Test
  void aDeposedLeadersRecordMendsNoJobOfItsNumberAndHoldsNothingUp() throws IOException {
    save("a", 20);
    leaveAnUnconfirmedJobOn(2);
    cluster.enqueue("last");

    damageOnNodeTwosPeers("last");

    assertThat(cluster.lookUp("last").getFirst().lastError()).startsWith("damaged");
    assertThat(cluster.enqueue("later")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  /** Node 2 is down, and is left too far behind for the log. */
  private void damageOnNodeTwosPeers(String id) throws IOException {
    cluster.lead(1);
    rollTheLog();
    cluster.host(1).crash();
    cluster.host(3).crash();
    damage(1, List.of(id));
    damage(3, List.of(id));
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(10_000);
    cluster.lead(2);
  }

  /** Leaves the node down. */
  private void leaveAnUnconfirmedJobOn(int node) {
    cluster.lead(node);
    cluster.world.runFor(500);
    IntStream.rangeClosed(1, 3)
        .filter(peer -> peer != node)
        .forEach(peer -> cluster.world.network().cut(node, peer));
    var unconfirmed = new NewJob("x", "q", "type", 0, 0, Map.of(), new byte[1]);
    cluster
        .host(node)
        .connect(_ -> {})
        .send(new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {1}, List.of(unconfirmed)));
    cluster.world.runFor(50);
    cluster.host(node).crash();
    cluster.world.network().heal();
  }

  @Test
  void aPeerThatIsReplayingItsLogDisownsNoRecordInIt() {
    List<String> ids = save("a", 20);
    save("b", 20);
    long[] asked = {cluster.lookUp(ids.getLast()).getFirst().key().sequence()};
    List<LogMessage.Fetched> replies = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof LogMessage.Fetched reply) {
            replies.add(reply);
          }
          return true;
        });
    cluster.host(2).crash();
    cluster.host(2).drive().setLatencyMicros(100_000);
    cluster.host(2).start();

    for (int times = 0; times < 100; times++) {
      cluster.host(2).execute(node -> node.log.receive(1, new LogMessage.Fetch(1, asked)));
      cluster.world.runFor(20);
    }

    assertThat(replies).allSatisfy(reply -> assertThat(reply.lacking()).isEmpty());
    assertThat(replies.getLast().records()).hasSize(1);
  }

  @Test
  void aFinishThatOnlySetAsideFilesRecordStands() {
    save("a", 20);
    cluster.host(3).crash();
    cluster.cancel("a0");
    rollTheLog();
    cluster.hosts.subList(0, 2).forEach(Disasters::loseIndex);
    acceptLoss();
    awaitSalvage();

    checkGone(List.of("a0"));
  }

  @Test
  void salvagesThatStartTogetherRunNoJobTwice() {
    cluster.host(3).crash();
    List<String> ids = save("a-job-of-two-kilobytes-", 1_000);
    for (Host<LogNode> host : cluster.hosts.subList(0, 2)) {
      Disasters.loseIndex(host);
    }
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    cluster.host(2).drive().setLatencyMicros(5_000);
    Disasters.acceptRisk(cluster);

    for (String id : ids) {
      for (int tries = 0; tries < 1_000 && cluster.lookUp(id).isEmpty(); tries++) {
        cluster.world.runFor(5);
      }
      redriveAndComplete(id);
    }
    awaitSalvage();

    assertThat(ids)
        .flatMap(cluster::lookUp)
        .allMatch(view -> view.cause() == JobView.Cause.SALVAGED);
  }
}
