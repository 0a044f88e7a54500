package io.tidewater.protocol;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Which of a type's jobs go first, the highest first. Lower ones keep a small share. */
public enum Priority {
  HIGH,
  NORMAL,
  LOW;

  public static final List<Priority> ALL = List.of(values());

  private final String word = name().toLowerCase(Locale.ROOT);

  /** Its place in {@link #ALL}, which is stored. */
  @SuppressWarnings("EnumOrdinal") // RecordFormatTest pins the order.
  public int position() {
    return ordinal();
  }

  /** As users write it. */
  public String word() {
    return word;
  }

  public static @Nullable Priority ofWord(String word) {
    return ALL.stream().filter(each -> each.word().equals(word)).findAny().orElse(null);
  }
}
