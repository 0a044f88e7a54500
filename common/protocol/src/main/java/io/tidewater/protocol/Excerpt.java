package io.tidewater.protocol;

/** Shortens text from its middle, as a stack trace may have its cause at either end. */
public final class Excerpt {
  private static final String GAP = " [...] ";

  private Excerpt() {}

  /** The text itself if it fits. A cut never parts a surrogate pair. */
  public static String of(String text, int charsMax) {
    if (text.length() <= charsMax) {
      return text;
    }
    int kept = charsMax - GAP.length();
    int headEnd = kept / 2;
    int tailStart = text.length() - (kept - headEnd);
    headEnd -= Character.isLowSurrogate(text.charAt(headEnd)) ? 1 : 0;
    tailStart += Character.isLowSurrogate(text.charAt(tailStart)) ? 1 : 0;
    return text.substring(0, headEnd) + GAP + text.substring(tailStart);
  }
}
