package io.tidewater.gateway.http;

import io.netty.util.AsciiString;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The value of the Date header, which is formatted once a second. */
record HttpDate(long second, AsciiString text) {
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);
  private static volatile HttpDate latest = new HttpDate(-1, AsciiString.EMPTY_STRING);

  static AsciiString of(long millis) {
    long second = millis / 1000;
    HttpDate date = latest;
    if (date.second != second) {
      date = new HttpDate(second, AsciiString.of(FORMAT.format(Instant.ofEpochSecond(second))));
      latest = date;
    }
    return date.text;
  }
}
