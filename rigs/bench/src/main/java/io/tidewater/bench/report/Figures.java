package io.tidewater.bench.report;

import java.util.Locale;

/** Numbers as people read them. */
public final class Figures {
  private Figures() {}

  /** Three significant digits below 1,000, and whole numbers from there. */
  public static String number(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "n/a" : "never";
    }
    if (Math.abs(value) >= 1_000) {
      return String.format(Locale.ROOT, "%,.0f", value);
    }
    return new java.math.BigDecimal(value)
        .round(new java.math.MathContext(3))
        .stripTrailingZeros()
        .toPlainString();
  }

  public static String bytes(double bytes) {
    if (Double.isNaN(bytes)) {
      return "n/a";
    }
    return Math.abs(bytes) >= 1e9 ? number(bytes / 1e9) + " GB" : number(bytes / 1e6) + " MB";
  }

  public static String millis(double millis) {
    return millis >= 1_000 ? number(millis / 1_000) + " s" : number(Math.ceil(millis)) + " ms";
  }
}
