package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Disk;
import io.tidewater.world.World;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SegmentFileTest {
  private final Disk disk =
      new World(1)
          .addHost(
              1,
              _ -> {
                throw new AssertionError("only its disk is used");
              })
          .drive();

  private SegmentFile keptFile() throws IOException {
    SegmentFile file = new SegmentFile(disk, 1);
    file.open();
    file.writeZeros(0, BatchHeader.BLOCK_BYTES);
    file.giveAway();
    disk.link(file.name(), "spill/kept");
    return file;
  }

  @Test
  void aFileMayBeWrittenAgainOnceTheStoreHasLetGoOfIt() throws IOException {
    SegmentFile file = keptFile();

    disk.delete("spill/kept");
    file.takeBack();

    assertThat(file.isGivenAway()).isFalse();
  }

  @Test
  void aFileThatWasSetAsideAtAStartIsNeverWrittenAgain() throws IOException {
    disk.link(keptFile().name(), "damaged/1/wal/1");
    SegmentFile restarted = new SegmentFile(disk, 1);
    restarted.open();

    disk.delete("spill/kept");
    restarted.takeBack();

    assertThat(restarted.isGivenAway()).isTrue();
  }
}
