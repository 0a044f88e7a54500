package io.tidewater.gateway.json;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.json.UTF8StreamJsonParser;
import tools.jackson.core.sym.ByteQuadsCanonicalizer;

/**
 * Jackson's parser, which can also give a string as UTF-8 without making characters of it first. A
 * payload is most of a request, and that detour was the gateway's largest cost.
 */
final class PayloadParser extends UTF8StreamJsonParser {
  private static final int STRING_BYTES_MAX = 256 << 10;

  /** What each letter after a backslash stands for; 0 for none. */
  private static final byte[] ESCAPES = new byte[256];

  static {
    String letters = "\"\\/bfnrt";
    for (int i = 0; i < letters.length(); i++) {
      ESCAPES[letters.charAt(i)] = (byte) "\"\\/\b\f\n\r\t".charAt(i);
    }
  }

  /** Makes such a parser for an object in UTF-8, and Jackson's own for anything else. */
  static final class Factory extends JsonFactory {
    private static final long serialVersionUID = 1;

    Factory(JsonFactoryBuilder settings) {
      super(settings);
    }

    @Override
    protected JsonParser _createParser(
        ObjectReadContext context, IOContext io, byte[] json, int from, int length) {
      if (length < 2 || json[from] != '{' || json[from + 1] == 0) {
        return super._createParser(context, io, json, from, length);
      }
      var names = _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures);
      return new PayloadParser(
          context, io, _streamReadFeatures, _formatReadFeatures, names, json, from, from + length);
    }
  }

  private byte[] plain = {};

  private PayloadParser(
      ObjectReadContext context,
      IOContext io,
      int features,
      int formatFeatures,
      ByteQuadsCanonicalizer names,
      byte[] json,
      int from,
      int to) {
    super(context, io, features, formatFeatures, null, names, json, from, to, 0, false);
  }

  /**
   * Takes the string at which the parser stands. If that is faulty or very long, it takes nothing
   * and returns null, and Jackson's own reading has the last word.
   */
  byte @Nullable [] takeUtf8() {
    if (!_tokenIncomplete) {
      return null;
    }
    byte[] json = _inputBuffer;
    int at = _inputPtr;
    int end = Math.min(_inputEnd, at + STRING_BYTES_MAX);
    byte[] out = plain.length < end - at ? new byte[end - at] : plain;
    plain = out;
    int length = 0;
    long allBits = 0;
    while (at < end) {
      if (at + Long.BYTES <= end) {
        long word = Words.get(json, at);
        Words.set(out, length, word);
        allBits |= word;
        long stops = Words.equalTo(word, '"') | Words.equalTo(word, '\\') | Words.below(word, ' ');
        int run = Long.numberOfTrailingZeros(stops) >>> 3;
        at += run;
        length += run;
        if (stops == 0) {
          continue;
        }
      }
      byte next = json[at++];
      if (next == '"') {
        return finish(Arrays.copyOf(out, length), (allBits & Words.HIGH_BITS) == 0, at);
      } else if (next != '\\') {
        if (next >= 0 && next < ' ') {
          return null;
        }
        allBits |= next;
        out[length++] = next;
      } else if (at < end && ESCAPES[json[at] & 0xFF] != 0) {
        out[length++] = ESCAPES[json[at++] & 0xFF];
      } else {
        int codePoint = codePointAt(at - 1, end);
        if (codePoint < 0) {
          return null;
        }
        at += 6 * Character.charCount(codePoint) - 1;
        length = encode(codePoint, out, length);
      }
    }
    return null;
  }

  private byte @Nullable [] finish(byte[] bytes, boolean rawBytesAreAscii, int next) {
    if (!rawBytesAreAscii && !JobForms.isUtf8(bytes)) {
      return null;
    }
    _inputPtr = next;
    _tokenIncomplete = false;
    return bytes;
  }

  /** Of an escape in hexadecimal digits, or of a pair of them. Negative if there is none. */
  private int codePointAt(int at, int end) {
    int first = unitAt(at, end);
    if (first < 0 || !Character.isSurrogate((char) first)) {
      return first;
    }
    int second = unitAt(at + 6, end);
    return second >= 0 && Character.isSurrogatePair((char) first, (char) second)
        ? Character.toCodePoint((char) first, (char) second)
        : -1;
  }

  private int unitAt(int at, int end) {
    if (at + 6 > end || _inputBuffer[at] != '\\' || _inputBuffer[at + 1] != 'u') {
      return -1;
    }
    int unit = 0;
    for (int i = at + 2; i < at + 6; i++) {
      if (!HexFormat.isHexDigit(_inputBuffer[i])) {
        return -1;
      }
      unit = unit << 4 | HexFormat.fromHexDigit(_inputBuffer[i]);
    }
    return unit;
  }

  /** Returns where its bytes end. */
  private static int encode(int codePoint, byte[] out, int from) {
    int more = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    out[from] = (byte) (more == 0 ? codePoint : (0xFF80 >> more) | (codePoint >> (6 * more)));
    for (int i = 1; i <= more; i++) {
      out[from + i] = (byte) (0x80 | ((codePoint >> (6 * (more - i))) & 0x3F));
    }
    return from + more + 1;
  }
}
