package io.tidewater.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/** Percent-encoding in request targets. Unlike lenient decoders, it never makes two names one. */
public final class PercentCoding {
  private PercentCoding() {}

  /** {@code text} holds one byte in each character, as the HTTP decoder delivers it. */
  public static String decode(String text, boolean plusIsSpace) {
    byte[] bytes = new byte[text.length()];
    int length = 0;
    int at = 0;
    while (at < text.length()) {
      char c = text.charAt(at++);
      if (c != '%') {
        bytes[length++] = (byte) (plusIsSpace && c == '+' ? ' ' : c);
      } else if (at + 2 <= text.length()
          && HexFormat.isHexDigit(text.charAt(at))
          && HexFormat.isHexDigit(text.charAt(at + 1))) {
        bytes[length++] = (byte) HexFormat.fromHexDigits(text, at, at + 2);
        at += 2;
      } else {
        throw HttpError.invalid("in the URL, % must be followed by two hexadecimal digits");
      }
    }
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes, 0, length), UTF_8)) {
      throw HttpError.invalid("names in the URL must be percent-encoded UTF-8");
    }
    return new String(bytes, 0, length, UTF_8);
  }

  /** The parameters after the {@code ?} of a request target. */
  public static Map<String, String> parametersOf(String target) {
    int mark = target.indexOf('?');
    if (mark < 0) {
      return Map.of();
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String pair : target.substring(mark + 1).split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0], true);
      if (!pair.isEmpty()
          && parameters.put(name, parts.length == 2 ? decode(parts[1], true) : "") != null) {
        throw HttpError.invalid("parameter " + name + " is given twice");
      }
    }
    return parameters;
  }

  public static String pathOf(String target) {
    int mark = target.indexOf('?');
    return mark < 0 ? target : target.substring(0, mark);
  }
}
