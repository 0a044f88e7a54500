package io.tidewater.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ExtensionTest {
  sealed interface Old {}

  @Tag(1)
  record OldBatch(List<OldItem> items) implements Old {}

  record OldItem(String name, int size) {}

  sealed interface New {}

  @Tag(1)
  record NewBatch(List<NewItem> items, @Extension(3) @Nullable Note note) implements New {}

  record NewItem(
      String name,
      @Extension(1) @Nullable Long deadline,
      int size,
      @Extension(value = 2, advisory = true) @Nullable String hint) {}

  record Note(String text, @Extension(4) @Nullable Integer rank) {}

  private static final Codec<Old> OLD_STORED = Codec.of(Old.class);
  private static final Codec<Old> OLD_SENT = Codec.ofFamilies(Old.class, List.of(Old.class));
  private static final Codec<New> NEW = Codec.of(New.class);
  private static final Old PLAIN = new OldBatch(List.of(new OldItem("a", 1)));

  private static byte[] encoded(@Nullable Long deadline, @Nullable String hint) {
    return NEW.encode(new NewBatch(List.of(new NewItem("a", deadline, 1, hint)), null));
  }

  @Test
  void absentExtensionsLeaveTheBytesAsTheyWere() {
    assertThat(encoded(null, null)).isEqualTo(OLD_STORED.encode(PLAIN));
  }

  @Test
  void extensionsFollowTheValueAsDocumented() {
    assertThat(HexFormat.of().formatHex(encoded(5L, "h")))
        .isEqualTo("0202026102" + "0208020a" + "030a040268");
  }

  @Test
  void eachExtensionReturnsToItsOwnRecord() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<NewItem> items = new ArrayList<>();
      for (int i = random.nextInt(6); i > 0; i--) {
        items.add(
            new NewItem(
                "n".repeat(random.nextInt(100)),
                random.nextBoolean() ? random.nextLong() : null,
                i,
                random.nextBoolean() ? "hint" + i : null));
      }
      Note note = new Note("note", random.nextBoolean() ? round : null);
      New batch = new NewBatch(items, random.nextBoolean() ? note : null);
      assertThat(NEW.decode(NEW.encode(batch))).isEqualTo(batch);
    }
  }

  @Test
  void anUnknownExtensionIsSkippedOnlyIfAdvisoryAndInAMessage() {
    assertThat(OLD_SENT.decode(encoded(null, "h"))).isEqualTo(PLAIN);
    assertThatThrownBy(() -> OLD_SENT.decode(encoded(5L, "h")))
        .isInstanceOf(UnsupportedException.class)
        .hasMessageContaining("field 1");
    assertThatThrownBy(() -> OLD_STORED.decode(encoded(null, "h")))
        .isInstanceOf(UnsupportedException.class)
        .hasMessageContaining("field 2");
  }

  @Test
  void aFailedReadLeavesNothingForTheNext() {
    byte[] damaged = encoded(5L, "h");
    damaged[8] = (byte) 0x80;
    assertThatThrownBy(() -> NEW.decode(damaged)).isInstanceOf(MalformedException.class);
    assertThat(NEW.decode(encoded(null, null)))
        .isEqualTo(new NewBatch(List.of(new NewItem("a", null, 1, null)), null));
  }
}
