package io.tidewater.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.platform.Background;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Index;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
  private record Numbered(int value) implements Message {}

  private static final class Recorder implements Program {
    final Platform platform;
    final List<Message> heard = new ArrayList<>();

    Recorder(Platform platform) {
      this.platform = platform;
    }

    @Override
    public void receive(int from, Message message) {
      heard.add(message);
    }

    @Override
    public void receive(Link client, Message message) {
      client.send(message);
    }
  }

  private static final List<Message> NUMBERS =
      IntStream.range(0, 100).<Message>mapToObj(Numbered::new).toList();

  private static Host<Recorder> started(World world, int id) {
    Host<Recorder> host = world.addHost(id, Recorder::new);
    host.start();
    return host;
  }

  private static List<Message> overAnUnrulyNetwork(long seed) {
    World world = new World(seed);
    Host<Recorder> sender = started(world, 1);
    Host<Recorder> receiver = started(world, 2);
    world.network().setLoss(0.1);
    world.network().setDuplication(0.1);
    world.network().setReordering(0.1, 5);
    NUMBERS.forEach(number -> sender.program().platform.network().send(2, number));
    world.runFor(1_000);
    return receiver.program().heard;
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(overAnUnrulyNetwork(1))
        .isEqualTo(overAnUnrulyNetwork(1))
        .isNotEqualTo(overAnUnrulyNetwork(2))
        .isNotEqualTo(NUMBERS);
  }

  @Test
  void aConnectionKeepsItsOrderThroughAStallAndAPause() {
    World world = new World(1);
    Host<Recorder> host = started(world, 1);
    List<Message> echoed = new ArrayList<>();
    Connection connection = host.connect(echoed::add);
    connection.stall(100);
    host.pause();
    NUMBERS.forEach(connection::send);
    world.runFor(200);
    assertThat(echoed).isEmpty();
    host.resume();
    world.runFor(200);
    assertThat(echoed).isEqualTo(NUMBERS);
  }

  @Test
  void walTasksFinishInOrder() {
    World world = new World(1);
    Background background = started(world, 1).program().platform.background();
    List<Message> finished = new ArrayList<>();
    NUMBERS.forEach(number -> background.run(Pool.WAL, () -> number, finished::add));
    world.runFor(1_000);
    assertThat(finished).isEqualTo(NUMBERS);
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndMayTearTheRest() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      Host<Recorder> host = started(new World(seed), 1);
      Drive drive = host.drive();
      DiskFile file = drive.open("wal/1");
      file.write(0, ByteBuffer.wrap("a".repeat(1024).getBytes(StandardCharsets.UTF_8)));
      file.sync();
      drive.syncFolder("wal");
      file.write(0, ByteBuffer.wrap("b".repeat(1024).getBytes(StandardCharsets.UTF_8)));
      host.crash();
      host.powerLoss();
      ByteBuffer read = ByteBuffer.allocate(1024);
      drive.open("wal/1").read(0, read);
      outcomes.add("" + (char) read.get(0) + (char) read.get(1023));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("aa", "ab", "ba", "bb");
  }

  @Test
  void aWriteWhoseSyncFailedStaysReadableUntilThePowerGoes() throws IOException {
    Set<Byte> afterASecondSync = new HashSet<>();
    for (int seed = 0; seed < 40; seed++) {
      Host<Recorder> host = started(new World(seed), 1);
      DiskFile file = host.drive().open("wal/1");
      host.drive().syncFolder("wal");
      file.write(0, ByteBuffer.wrap("a".repeat(1024).getBytes(StandardCharsets.UTF_8)));
      host.drive().failNextSync();
      assertThatThrownBy(file::sync).isInstanceOf(Drive.SyncFailedException.class);

      file.rewrite(0, 512);
      host.powerLoss();

      ByteBuffer read = ByteBuffer.allocate(1024);
      file.read(0, read);
      assertThat(read.get(0)).isEqualTo((byte) 'a');
      afterASecondSync.add(read.get(512));
    }
    assertThat(afterASecondSync).containsExactlyInAnyOrder((byte) 'a', (byte) 0);
  }

  @Test
  void anIndexWriteThatWasNeverSyncedLeavesAHoleThatTheIndexNotices() throws IOException {
    Host<Recorder> host = started(new World(1), 1);
    MemoryIndex index = host.drive().index();
    IntFunction<List<Index.Change>> put =
        key -> List.of(new Index.Put(new byte[] {(byte) key}, new byte[1]));
    index.write(put.apply(1));
    index.crashBeforeNextSync();
    assertThatThrownBy(() -> index.write(put.apply(2))).isInstanceOf(Drive.Crash.class);
    index.open();
    index.write(put.apply(3));
    assertThat(index.rowCount()).isEqualTo(3);

    index.loseUnsynced();

    assertThat(index.get(new byte[] {2})).isNull();
    assertThat(index.get(new byte[] {3})).isNotNull();
    assertThatThrownBy(index::open).isInstanceOf(DamagedIndexException.class);
  }

  @Test
  void aCrashCanFallBetweenTheStepsOfOneTask() {
    World world = new World(1);
    Host<Recorder> host = started(world, 1);
    host.crashAtDiskOperation(2, false);
    Background.Task<List<DiskFile>> task =
        () -> List.of(host.drive().open("spill/1"), host.drive().open("spill/2"));
    host.program().platform.background().run(Pool.MAINTENANCE, task, _ -> {});
    world.runFor(100);
    assertThat(host.isUp()).isFalse();
    assertThat(host.drive().list("spill")).containsExactly("1");
  }
}
