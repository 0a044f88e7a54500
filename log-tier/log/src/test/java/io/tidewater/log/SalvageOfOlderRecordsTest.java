package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An only copy loses its index, and its records lack what later releases would have put in them.
 */
class SalvageOfOlderRecordsTest {
  private final LogCluster cluster = Disasters.cluster(1, 1);
  private final ShardUser user = new ShardUser(cluster);

  @Test
  @ExpectedToFail(
      value = "salvage-drops-edit-that-goes-back",
      withExceptions = AssertionError.class)
  void anEditThatGoesBackWithinAMillisecondCarriesOn() {
    cluster.setFormat(5);
    user.enqueue("doc", "first");
    var edits =
        Stream.of("on", "off", "on")
            .map(each -> ShardUser.job("doc", each, 0).withOptions(0, true));
    var batch = new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {1, 2, 3}, edits.toList());
    cluster.ask("doc", _ -> batch);

    assertThat(afterSalvage()).contains("on WAITING");
  }

  @Test
  @ExpectedToFail(
      value = "salvage-buries-jobs-without-payload",
      withExceptions = AssertionError.class)
  void soDoesAJobWithNoPayloadInAQueueThatRemembersIds() {
    cluster.rememberRareIdsFor(ShardUser.HOUR);
    saveWithNoStanding(ShardUser.job("doc", "", 0));

    assertThat(afterSalvage()).containsExactly(" WAITING");
  }

  /** As 0.3.0 did. Only a stand-in's record is still written that way. */
  private void saveWithNoStanding(NewJob job) {
    cluster.enqueue("earlier");
    Host<LogNode> host = cluster.host(1);
    host.execute(node -> {
      ShardLeader leader = Objects.requireNonNull(node.leader);
      long sequence = leader.store().nextSequence();
      var changes = new Changes(List.of(), new long[0], List.of(), List.of(), null, sequence + 1);
      var builder = new EntryBuilder();
      builder.addStandIn(sequence, null, Job.of(job, host.wallMillis(), host.wallMillis()));
      byte[] entry = builder.finish(changes);
      byte[] record =
          Arrays.copyOfRange(entry, EntryBuilder.RECORDS_AT, EntryBuilder.recordsEnd(entry));
      leader.proposeImport(List.of(record), changes, () -> {});
    });
    cluster.world.runFor(1_000);
    host.crash();
    host.start();
  }

  private List<String> afterSalvage() {
    cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    cluster.host(1).drive().index().damage();
    Disasters.loseIndex(cluster.host(1));
    cluster.host(1).start();
    cluster.world.runFor(20_000);
    return user.sweep(Operation.EXPORT, ShardUser.ALL).stream()
        .filter(view -> view.job().id().equals("doc"))
        .map(view -> ShardUser.payloadOf(view) + " " + view.state())
        .toList();
  }
}
