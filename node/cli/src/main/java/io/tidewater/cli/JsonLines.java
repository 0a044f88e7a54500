package io.tidewater.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into its lines that are not blank, holding one line of bounded size at a time.
 */
final class JsonLines {
  /** As for an HTTP request: room for the largest payload with every byte escaped. */
  static final int LINE_BYTES_MAX = 16 << 20;

  /**
   * @param bytes null if the line is over the limit
   */
  record Line(long number, byte @Nullable [] bytes) {}

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final InputStream in;
  private final byte[] buffer = new byte[64 << 10];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int start;
  private int end;
  private long number;
  private boolean afterReturn;

  JsonLines(InputStream in) {
    this.in = in;
  }

  /** Null at the end. Lines end in LF, CRLF or CR, and joined files may each start with a BOM. */
  @Nullable Line next() throws IOException {
    while (readLine()) {
      number++;
      if (line.size() > LINE_BYTES_MAX) {
        return new Line(number, null);
      }
      byte[] bytes = line.toByteArray();
      int mark = BYTE_ORDER_MARK.length;
      if (bytes.length >= mark && Arrays.equals(bytes, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
        bytes = Arrays.copyOfRange(bytes, mark, bytes.length);
      }
      if (!isBlank(bytes)) {
        return new Line(number, bytes);
      }
    }
    return null;
  }

  private boolean readLine() throws IOException {
    line.reset();
    while (start < end || fill()) {
      if (afterReturn && buffer[start] == '\n') {
        start++;
      }
      afterReturn = false;
      int stop = start;
      while (stop < end && buffer[stop] != '\n' && buffer[stop] != '\r') {
        stop++;
      }
      if (line.size() <= LINE_BYTES_MAX) {
        line.write(buffer, start, stop - start);
      }
      start = stop;
      if (stop < end) {
        afterReturn = buffer[start++] == '\r';
        return true;
      }
    }
    return line.size() > 0;
  }

  private boolean fill() throws IOException {
    start = 0;
    end = Math.max(0, in.read(buffer));
    return end > 0;
  }

  private static boolean isBlank(byte[] bytes) {
    for (byte b : bytes) {
      if (b != ' ' && b != '\t') {
        return false;
      }
    }
    return true;
  }
}
