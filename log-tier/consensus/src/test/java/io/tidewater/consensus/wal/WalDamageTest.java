package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Cluster;
import io.tidewater.consensus.state.Entry;
import io.tidewater.platform.WriteMark;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.world.Drive;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalDamageTest {
  private final Cluster cluster = Cluster.ofOneGroup(1, 1, 128 << 10);
  private final Drive drive = cluster.host(1).drive();

  private LogScan scan() throws IOException {
    return new LogScan(drive, SegmentFile.FOLDER);
  }

  private ByteBuffer contentOf(String name) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Objects.requireNonNull(drive.fileSizes().get(name)));
    drive.open(name).read(0, bytes);
    return bytes.flip();
  }

  @Test
  void aFlippedBitInAnyByteOfAnyBatchIsPutRight() throws IOException {
    cluster.commit(1, 6, 100);
    cluster.host(1).crash();
    LogScan sound = scan();
    int flips = 0;

    for (Segment segment : sound.segments()) {
      String name = segment.file().name();
      ByteBuffer before = contentOf(name);
      for (int start = 0; start < before.limit(); start += BatchHeader.BLOCK_BYTES) {
        BatchHeader header = BatchHeader.read(before, start);
        int bytes = header == null ? 0 : BatchHeader.BYTES + header.recordBytes();
        for (int at = start; at < start + bytes; at++, flips++) {
          drive.flipBit(name, at);

          LogScan scan = scan();

          assertThat(scan.end()).as("%s at %d", name, at).isEqualTo(sound.end());
          assertThat(scan.gaps()).isEmpty();
          assertThat(contentOf(name)).isEqualTo(before);
        }
      }
    }
    assertThat(flips).isGreaterThan(6 * 100);
    cluster.host(1).start();
    cluster.awaitHealthy(1_500);
  }

  @Test
  void widerDamageInTheLastBatchIsNotTakenForATornTail() throws IOException {
    cluster.commit(1, 1, 100);
    cluster.host(1).crash();
    LogScan sound = scan();
    int offset = Segment.offsetOf(Objects.requireNonNull(sound.last()).position());
    drive.garble(sound.segments().getLast().file().name(), offset + BatchHeader.BYTES + 60);

    cluster.host(1).start();

    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 5_000)).isFalse();
    assertThat(cluster.replica(1).trouble()).contains("may be gone");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aLostEndOfTheLogIsNotFoundAgainAfterAPowerCut(long seed) throws IOException {
    Cluster three = Cluster.ofOneGroup(seed, 3, 128 << 10);
    three.commit(1, 6, 100);
    three.host(3).crash();
    try (WriteMark mark = new WriteMark(three.host(3).drive().open("wal.synced"))) {
      mark.write(Segment.startOf(1_000));
      mark.sync();
    }
    three.host(3).start();
    three.awaitHealthy(5_000);

    three.host(3).powerLoss();

    assertThat(new LogScan(three.host(3).drive(), SegmentFile.FOLDER).gaps()).isEmpty();
  }

  @Test
  void aTornRecordNeverPassesForOneWithAFlippedBit() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] data = new byte[2 << 20];
    ByteBuffer bytes = ByteBuffer.allocate(WalRecord.HEADER_BYTES + data.length);
    new WalRecord(WalRecord.Type.APPENDED, Entry.Kind.PROPOSAL, 1, 1, 1, 1, 0, data).writeTo(bytes);

    // Tearing changes the checksum at random, and now and then as a flip elsewhere would.
    int at = random.nextInt(WalRecord.HEADER_BYTES, bytes.capacity());
    bytes.putLong(100, random.nextLong()).put(at, (byte) 4);
    bytes.putInt(0, Checksums.ofRest(bytes, 0, bytes.capacity())).put(at, (byte) 0);

    assertThat(Checksums.flippedBit(bytes, 0, bytes.capacity())).isEqualTo(8 * at + 2);
    assertThat(WalRecord.mendedBytes(bytes, 0)).isZero();
  }

  @Test
  void wideDamageThatARecordsOwnChecksumsTakeForOneBitIsNotMended() throws IOException {
    cluster.commit(1, 1, 100);
    cluster.host(1).crash();
    LogScan sound = scan();
    String name = sound.segments().getLast().file().name();
    int at = Segment.offsetOf(Objects.requireNonNull(sound.last()).position()) + BatchHeader.BYTES;
    ByteBuffer content = contentOf(name);
    byte[] record = new byte[WalRecord.statedBytes(content, at)];
    content.get(at, record);
    byte[] bytes;
    int factor = 0;
    do {
      // No multiple of its polynomial changes a CRC32C.
      long change = 0;
      factor++;
      for (int bit = 0; bit < 24; bit++) {
        change ^= ((factor >> bit) & 1) * (0x105ec76f1L << bit);
      }
      bytes = record.clone();
      ByteBuffer damaged = ByteBuffer.wrap(bytes);
      damaged.putLong(60, damaged.getLong(60) ^ Long.reverseBytes(change));
      Checksums.flip(damaged, 80, 0);
    } while (WalRecord.mendedBytes(ByteBuffer.wrap(bytes.clone()), 0) == 0);
    drive.open(name).write(at, ByteBuffer.wrap(bytes));

    assertThat(scan().gaps()).isNotEmpty();
  }
}
