package io.tidewater.protocol;

/** Users' text on its way to a log or a terminal. */
public final class Text {
  private Text() {}

  /** Spells out control characters, which could forge a line or drive a terminal. */
  public static String printable(String text) {
    StringBuilder shown = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (Character.isISOControl(c)) {
        shown.append(c == '\n' ? "\\n" : "\\x%02x".formatted((int) c));
      } else {
        shown.append(c);
      }
    }
    return shown.toString();
  }
}
