package io.tidewater.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.world.Drive;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PatientReadsTest {
  private static final String FOLDER = "damaged/1/index";
  private static final String TABLE = FOLDER + "/000009.sst";

  private final Drive drive = new World(1).addHost(1, _ -> new Program() {}).drive();
  private long waitedMillis;
  private final PatientReads reads =
      new PatientReads(drive, FOLDER, millis -> waitedMillis += millis);

  @BeforeEach
  void writeTable() throws IOException {
    drive.open(TABLE).write(0, ByteBuffer.allocate(100_000));
  }

  private boolean read() throws IOException {
    try (DiskFile file = drive.open(TABLE)) {
      file.read(50_000, ByteBuffer.allocate(100));
      return true;
    } catch (IOException e) {
      throw new IOException("While pread offset 50000 len 100: /data/" + TABLE + ": EIO", e);
    }
  }

  @Test
  void readsThatFailForSecondsAreWaitedOut() throws IOException {
    drive.failReads(FOLDER, 100);
    assertThat(reads.insist(this::read)).isTrue();
    assertThat(waitedMillis).isEqualTo(10_000);
  }

  @Test
  void aDiskThatKeepsFailingIsNotTakenForDamage() {
    drive.failReads(FOLDER, Integer.MAX_VALUE);
    assertThatThrownBy(() -> reads.insist(this::read))
        .isNotInstanceOf(DamagedIndexException.class)
        .hasMessageContaining(TABLE);
  }

  @Test
  void aBadSectorIsDamageAndIsWaitedForOnlyOnce() {
    drive.breakSector(TABLE, 50_000);
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> reads.insist(this::read)).isInstanceOf(DamagedIndexException.class);
    }
    assertThat(waitedMillis).isEqualTo(PatientReads.PATIENCE_MILLIS);
  }
}
