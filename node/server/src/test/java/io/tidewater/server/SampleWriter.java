package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.server.Sample.Fate;
import io.tidewater.server.Sample.Item;
import io.tidewater.server.Sample.Place;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Has this version write the {@link Sample}: {@code data/}, and open leases in {@code leases}. */
final class SampleWriter {
  /** More than the write-ahead log holds, so that everything earlier is spilled. */
  private static final int FILLER_MIB = 24;

  private final DatedNode node;
  private final Tidewater client;
  private final List<String> openLeases;

  private SampleWriter(DatedNode node, List<String> openLeases) {
    this.openLeases = openLeases;
    this.node = node;
    client = node.client();
  }

  static void write(Path scratch, Path archive) throws IOException, InterruptedException {
    write(scratch, archive, List.of());
  }

  /** The backlog goes in first, and is not compressed. */
  static void write(Path scratch, Path archive, List<NewJob> backlog)
      throws IOException, InterruptedException {
    Path data = scratch.resolve("data");
    List<String> openLeases = new ArrayList<>();
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT)) {
      try (Tidewater plain = Tidewater.builder(node.address()).compression(false).connect()) {
        backlog.forEach(job -> plain.submit(job).join().orThrow());
      }
      new SampleWriter(node, openLeases).writeSpilled();
    }
    // A restart moves the index's rows from its own log into table files.
    try (DatedNode node = DatedNode.start(data, Sample.WRITTEN_AT.plusSeconds(300))) {
      new SampleWriter(node, openLeases).writeRecent();
    }
    Files.write(scratch.resolve("leases"), openLeases);
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> tree = Files.walk(scratch)) {
      for (Path file : tree.filter(SampleWriter::isData).sorted().toList()) {
        zip.putNextEntry(new ZipEntry(scratch.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }

  /** Ballast and reserves are random bytes that a node makes again, and LOG is for people. */
  private static boolean isData(Path file) {
    return Files.isRegularFile(file)
        && !file.getFileName().toString().matches("(ballast|RESERVE-|LOG).*");
  }

  private void writeSpilled() throws InterruptedException {
    Sample.POLICIES.forEach((name, policy) ->
        client
            .admin()
            .changePolicy(name.queue(), name.type(), new PolicyChange(policy, List.of())));
    enqueue(Place.SETTLED_THEN_SPILLED);
    settle(Place.SETTLED_THEN_SPILLED);
    enqueue(Place.SPILLED_THEN_SETTLED);
    Crowd.submit(client, Crowd.JOBS, Receipt.Status.SAVED);
    forceSpill();
  }

  private void writeRecent() throws InterruptedException {
    settle(Place.SPILLED_THEN_SETTLED);
    enqueue(Place.IN_THE_LOG);
    settle(Place.IN_THE_LOG);
  }

  private void enqueue(Place place) {
    for (Item item : Sample.ITEMS) {
      if (item.place() == place) {
        client.submit(item.toNewJob()).join().orThrow();
      }
    }
  }

  private void forceSpill() {
    try (Tidewater plain = Tidewater.builder(node.address()).compression(false).connect()) {
      for (int i = 0; i < FILLER_MIB * 4; i++) {
        plain.enqueue(JobRequest.of("filler", new byte[256 << 10]).id("filler-" + i));
      }
      for (int i = 0; i < FILLER_MIB * 4; i++) {
        assertThat(plain.admin().cancel("filler-" + i)).isPresent();
      }
    }
  }

  private void settle(Place place) throws InterruptedException {
    Sample.itemsOf(place, Fate.CANCELLED).forEach(item -> client.admin().cancel(item.id()));
    report(lease(place, Fate.FAILED), Action.FAIL, Sample.ERROR);
    report(lease(place, Fate.DEAD), Action.FAIL_PERMANENTLY, Sample.ERROR);
    report(lease(place, Fate.REMEMBERED), Action.COMPLETE, "");
    report(lease(place, Fate.COMPLETED), Action.COMPLETE, "");
    lease(place, Fate.LEASED).forEach(token -> openLeases.add(token.toString()));
    for (Item item : Sample.itemsOf(place, Fate.LEASED).toList()) {
      while (client.admin().lookUp(item.id()).orElseThrow().state() != JobView.State.LEASED) {
        Thread.sleep(20);
      }
    }
  }

  private List<LeaseToken> lease(Place place, Fate fate) {
    List<LeaseToken> tokens = new ArrayList<>();
    while (tokens.size() < Sample.itemsOf(place, fate).count()) {
      List<Delivery> jobs =
          client.leases().lease(Sample.QUEUE, List.of(fate.name()), 100, 30_000, 0).jobs().join();
      assertThat(jobs).isNotEmpty().allMatch(each -> each.job().id().startsWith(place.name()));
      jobs.forEach(each -> tokens.add(each.lease()));
    }
    return tokens;
  }

  private void report(List<LeaseToken> tokens, Action action, String error) {
    List<Outcome> outcomes =
        tokens.stream().map(token -> new Outcome(token, action, error, Outcome.BY_POLICY)).toList();
    assertThat(client.leases().report(outcomes).join()).containsOnly(Outcome.Status.OK);
  }
}
