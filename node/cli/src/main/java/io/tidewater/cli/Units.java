package io.tidewater.cli;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes, durations and times as people type them and like to read them. */
public final class Units {
  private static final Pattern SIZE = Pattern.compile("(\\d*\\.?\\d+) ?(?:([kmgt])i?)?b?");
  private static final Pattern SPAN = Pattern.compile("\\G ?(\\d*\\.?\\d+) ?([a-z]+)");
  private static final String PREFIXES = "kmgt";

  private Units() {}

  /** For {@code @Option(converter = ...)}. */
  public static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return bytes(text);
    }
  }

  /** For a bound, where zero would be taken for the default, or hoped to mean none. */
  static final class Room implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long bytes = bytes(text);
      if (bytes == 0) {
        throw new TypeConversionException("it must be more than 0; leave it out for the default");
      }
      return bytes;
    }
  }

  /** K, KB and KiB are all 1024 bytes, as they are to the JVM. */
  public static long bytes(String text) {
    Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 64MB or 1.5GiB");
    }
    int power = size.group(2) == null ? 0 : PREFIXES.indexOf(size.group(2)) + 1;
    return whole(
        text, new BigDecimal(size.group(1)).multiply(BigDecimal.valueOf(1L << (10 * power))));
  }

  /** A bare number other than 0 is refused, as it could be seconds or milliseconds. */
  public static Duration duration(String text) {
    String spans = text.strip().toLowerCase(Locale.ROOT);
    if (spans.equals("0")) {
      return Duration.ZERO;
    }
    if (spans.matches("p(?=.*[dhms]$)(\\d{1,9}d)?(t(\\d{1,9}h)?(\\d+m)?(\\d+(\\.\\d+)?s)?)?")) {
      return Duration.parse(spans);
    }
    // Elsewhere that means months, and a time to keep jobs for must not be read too short.
    if (text.matches(" *[\\d.]+ ?M *")) {
      throw notDuration(text);
    }
    BigDecimal millis = BigDecimal.ZERO;
    int end = 0;
    for (Matcher span = SPAN.matcher(spans); span.find(); end = span.end()) {
      BigDecimal unit = BigDecimal.valueOf(millisIn(span.group(2), text));
      millis = millis.add(new BigDecimal(span.group(1)).multiply(unit));
    }
    if (end == 0 || end < spans.length()) {
      throw notDuration(text);
    }
    return Duration.ofMillis(whole(text, millis));
  }

  private static long millisIn(String unit, String text) {
    return switch (unit) {
      case "ms", "msec", "millis", "millisecond", "milliseconds" -> 1;
      case "s", "sec", "secs", "second", "seconds" -> 1_000;
      case "m", "min", "mins", "minute", "minutes" -> 60_000;
      case "h", "hr", "hrs", "hour", "hours" -> 3_600_000;
      case "d", "day", "days" -> 86_400_000;
      case "w", "week", "weeks" -> 7 * 86_400_000;
      default -> throw notDuration(text);
    };
  }

  private static TypeConversionException notDuration(String text) {
    return new TypeConversionException(
        "'" + text + "' is not a duration with a unit, such as 500ms, 30s or 1h30m");
  }

  private static long whole(String text, BigDecimal value) {
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 4)) > 0) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return value.setScale(0, RoundingMode.CEILING).longValueExact();
  }

  /** A time with its offset, a day in UTC, or a duration that counts back from now. */
  static final class Moment implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        if (!text.matches("\\d{4}-.*")) {
          return Instant.now().minus(duration(text.replaceFirst(" ?ago$", "")));
        }
        return text.length() == 10
            ? LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC)
            : OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
      } catch (DateTimeParseException | TypeConversionException e) {
        throw new TypeConversionException(
            "'" + text + "' is not a time such as 2027-01-05T14:00Z, 2027-01-05 or 2h (ago)");
      }
    }
  }

  static String showBytes(long bytes) {
    int power = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, PREFIXES.length());
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %CiB",
            bytes / (double) (1L << (10 * power)),
            PREFIXES.charAt(power - 1));
  }

  /** With every unit that it has, such as {@code 1m30s500ms}. */
  static String showExactly(long millis) {
    StringBuilder text = new StringBuilder();
    long left = millis;
    for (String unit : List.of("d", "h", "m", "s", "ms")) {
      long size = millisIn(unit, unit);
      if (left >= size) {
        text.append(left / size).append(unit);
        left %= size;
      }
    }
    return text.isEmpty() ? "0ms" : text.toString();
  }

  /** The two largest units, such as {@code 1h30m}. */
  static String showMillis(long millis) {
    if (millis < 1_000 || (millis < 10_000 && millis % 1_000 != 0)) {
      return millis + "ms";
    }
    Duration span = Duration.ofMillis(millis);
    long[] parts = {
      span.toDays(), span.toHoursPart(), span.toMinutesPart(), span.toSecondsPart(), 0
    };
    int first = 0;
    while (parts[first] == 0) {
      first++;
    }
    String major = parts[first] + "dhms".substring(first, first + 1);
    return parts[first + 1] == 0 ? major : major + parts[first + 1] + "dhms".charAt(first + 1);
  }
}
