package io.tidewater.server.scenarios;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A simulated cluster of one copy, whose first node is started again whenever it stops. */
public final class OnlyCopy {
  private static final long QUOTA_BYTES = 16 << 20;

  public record Place(String file, int offset) {}

  public final SmallCluster cluster;
  public final World world;
  public final Host<HostedNode> host;
  public final Drive drive;
  public final List<Throwable> stops = new ArrayList<>();

  public OnlyCopy(long seed) {
    cluster = new SmallCluster(seed, 1, machine -> HostedNode.in("", QUOTA_BYTES, machine));
    world = cluster.world;
    host = cluster.host(1);
    drive = host.drive();
    host.mayStopOn(failure -> failure instanceof UncheckedIOException);
    host.onStop(reason -> {
      stops.add(reason);
      DamagedIndexException damage = DamagedIndexException.behind(reason);
      if (damage != null) {
        drive.setAside(damage, QUOTA_BYTES);
      }
      world.afterMillis(100, host::start);
    });
  }

  public static List<String> ids(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  public static String payloadOf(String id) {
    return ("<" + id + ">").repeat(2_000).substring(0, 4_000);
  }

  public void save(List<String> ids) {
    ids.forEach(id -> save(id, payloadOf(id)));
  }

  public void save(String id, String payload) {
    var job = new NewJob(id, SmallCluster.QUEUE, "a", 0, 0, Map.of(), payload.getBytes(ISO_8859_1));
    assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.SAVED);
  }

  /** Completes some jobs, and returns the IDs of those whose completion was confirmed. */
  public List<String> work(int jobsMax, long waitMillis) {
    int dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    var poll =
        new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), jobsMax, waitMillis, 60_000);
    List<String> done = new ArrayList<>();
    if (cluster.ask(dispatcher, poll) instanceof WorkerReply.Deliveries leased) {
      for (Delivery each : leased.jobs()) {
        Outcome outcome = Outcome.of(each.lease(), Outcome.Action.COMPLETE);
        if (cluster.tellDispatcher(outcome) == Outcome.Status.OK) {
          done.add(each.job().id());
        }
      }
    }
    return done;
  }

  /** Works until no job has come for some seconds. */
  public List<String> drain() {
    List<String> done = new ArrayList<>();
    for (long lastMillis = world.nowMillis(); world.nowMillis() < lastMillis + 3_000; ) {
      lastMillis = done.addAll(work(100, 1_000)) ? world.nowMillis() : lastMillis;
      world.runFor(1);
    }
    return done;
  }

  /** Lets other jobs pass, so that all that came before has left the log. */
  public void turnTheLogOver() {
    for (int i = 0; i < 40; i++) {
      var job = new NewJob("filler" + i, "other", "a", 0, 0, Map.of(), new byte[60_000]);
      assertThat(cluster.enqueue(job)).isEqualTo(EnqueueResult.Status.SAVED);
      cluster.cancel("other", job.id());
    }
    world.runFor(2_000);
  }

  /** {@code readable}: the rest of it can still be read. */
  public void loseIndex(boolean readable) {
    host.crash();
    if (!readable) {
      drive.index().damage();
    }
    drive.setAside(new DamagedIndexException("one block failed its checksum"), QUOTA_BYTES);
    host.start();
  }

  public void acceptRisk() {
    world.runFor(3_000);
    Set<Integer> groups = new TreeSet<>(List.of(0, 1));
    if (host.isUp()) {
      cluster.node(1).topology().map().shards().forEach(shard -> groups.add(shard.id()));
    }
    groups.forEach(group -> host.connect(_ -> {}).send(new ControlRequest.AcceptRisk(1, group)));
    world.runFor(100);
  }

  /** As an operator does. */
  public void salvageAndRedrive() {
    acceptRisk();
    awaitRecovery();
    redriveSalvaged();
  }

  public void redriveSalvaged() {
    Selection letters = new Selection("", "", 0, Long.MAX_VALUE, List.of()).onlySalvaged();
    for (ClusterMap.Shard shard : cluster.node(1).topology().map().shards()) {
      byte[] cursor = {};
      do {
        var step =
            new ShardRequest.Sweep(
                1, shard.id(), Operation.REDRIVE, letters, false, 1_000, cursor, shard.lastHash());
        cursor = cluster.askShard(shard.firstHash(), _ -> step, ShardReply.Page.class).cursor();
      } while (cursor.length > 0);
    }
  }

  public void growUntilSplit() {
    List.of(2, 3).forEach(cluster::start);
    world.await("a split", () -> cluster.node(1).topology().map().shards().size() > 1, 120_000);
  }

  public void moveEverythingAway() {
    cluster.ask(1, new ControlRequest.SetDuty(1, 1, ClusterMap.Duty.DRAINING));
    world.await("node 1 has no job", () -> drive.list("spill").isEmpty(), 120_000);
  }

  public boolean hasSetAside() {
    return !drive.list(SetAside.ALL).isEmpty();
  }

  public void awaitRecovery() {
    world.runUntil(() -> host.isUp() && cluster.node(1).ready() && !hasSetAside(), 30_000);
    assertThat(host.isUp() && cluster.node(1).ready()).as("it serves again").isTrue();
  }

  public Place find(String folder, String text) throws IOException {
    return find(drive, folder, text);
  }

  public static Place find(Drive drive, String folder, String text) throws IOException {
    for (String name : drive.list(folder)) {
      String file = folder + "/" + name;
      ByteBuffer bytes = ByteBuffer.allocate(Objects.requireNonNull(drive.fileSizes().get(file)));
      drive.open(file).read(0, bytes);
      int at = new String(bytes.array(), ISO_8859_1).indexOf(text);
      if (at >= 0) {
        return new Place(file, at);
      }
    }
    throw new AssertionError("no file in " + folder + " holds that text");
  }

  public void garble(String folder, String id) throws IOException {
    Place place = find(folder, payloadOf(id));
    drive.garble(place.file(), place.offset() + 100);
  }
}
