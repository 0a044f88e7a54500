package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Disk;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredFileTest {
  private static final Text TEXT = new Text("x".repeat(100));

  record Text(String text) {}

  private final Disk disk = TestCluster.founded(1, 3).machine(1).drive();
  private final StoredFile<Text> file = new StoredFile<>("text", Text.class);

  private void writeAndDamage(int format, long bits) throws IOException {
    file.write(disk, format, TEXT);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
    disk.open("control/text").read(50, bytes);
    disk.open("control/text").write(50, bytes.putLong(0, bytes.getLong(0) ^ bits).flip());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, ClusterMap.FORMAT_MAX})
  void aFlippedBitIsMended(int format) throws IOException {
    writeAndDamage(format, 1);
    assertThat(file.read(disk)).isEqualTo(TEXT);
  }

  @Test
  void wideDamageThatChangesTheChecksumAsOneBitDoesIsNot() throws IOException {
    writeAndDamage(ClusterMap.FORMAT_MAX, 0x80783bf682000001L);
    assertThat(file.read(disk)).isNull();
  }
}
