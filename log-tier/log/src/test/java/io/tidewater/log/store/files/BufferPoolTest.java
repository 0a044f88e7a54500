package io.tidewater.log.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  /** An earlier file's record could otherwise stand in for a damaged one. */
  @Test
  void aReusedImageHasNothingOfItsLastFile() {
    BufferPool images = new BufferPool(32 << 20);
    int size = 3 << 20;
    for (int i = 0; i < 5; i++) {
      byte[] image = images.take(size);
      assertThat(image.length).isGreaterThan(size);
      assertThat(Arrays.mismatch(image, 0, size, new byte[size], 0, size)).isEqualTo(-1);
      Arrays.fill(image, (byte) 1);
      images.giveBack(image);
    }
  }
}
