package io.tidewater.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class HugePagesTest {
  private static final int BYTES = 6 << 20;

  @Test
  void aMappingIsFoundByItsNameAndKeepsItsBytesWhetherOrNotItMoves(@TempDir Path folder)
      throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel file = FileChannel.open(folder.resolve("a-heap 1"), CREATE, READ, WRITE)) {
      MemorySegment mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, arena);
      mapped.fill((byte) 7);
      List<MemorySegment> found = HugePages.mappingsOf("/a-heap 1");
      assertThat(found).extracting(MemorySegment::address).containsExactly(mapped.address());
      assertThat(found.getFirst().byteSize()).isEqualTo(BYTES);
      HugePages.move(found.getFirst());
      byte[] sevens = new byte[BYTES];
      Arrays.fill(sevens, (byte) 7);
      assertThat(mapped.mismatch(MemorySegment.ofArray(sevens))).isEqualTo(-1);
    }
  }
}
