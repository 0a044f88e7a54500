package io.tidewater.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's settings as lines of {@code name = value}. A value that is misread can start a node on
 * an empty directory, so whatever has two readings is an error.
 */
final class ConfigFile {
  private static final String COMMENT = "(?:#|;|//).*";
  private static final Pattern SETTING = Pattern.compile("([^\\s=:]+)\\s*[=:\\s]\\s*(.*)");
  private static final Pattern QUOTED = Pattern.compile("([\"'])(.*?)\\1\\s*(?:" + COMMENT + ")?");

  private ConfigFile() {}

  /** Returns the values by flag. Throws {@link UserError}, naming the line. */
  static Map<String, String> read(Path file, Predicate<String> isFlag) {
    Map<String, String> settings = new HashMap<>();
    List<String> lines = linesOf(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").replace('\u00A0', ' ').strip();
      if (line.isEmpty() || line.startsWith("!") || line.matches(COMMENT)) {
        continue;
      }
      String where = file + ", line " + (i + 1) + ": ";
      Matcher setting = SETTING.matcher(line);
      if (!setting.matches()) {
        throw new UserError(where + "expected name = value");
      }
      String name = setting.group(1);
      String flag = "--" + name.replace('_', '-');
      if (!isFlag.test(flag)) {
        throw new UserError(where + "unknown setting: " + name);
      }
      if (settings.put(flag, valueOf(setting.group(2), where + name)) != null) {
        throw new UserError(where + name + " is set twice");
      }
    }
    return settings;
  }

  private static List<String> linesOf(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (CharacterCodingException e) {
      throw new UserError(file + " is not in UTF-8; save it as UTF-8");
    } catch (IOException e) {
      throw new UserError("cannot read " + file + ": " + e);
    }
  }

  private static String valueOf(String written, String subject) {
    Matcher quoted = QUOTED.matcher(written);
    boolean isQuoted = quoted.matches();
    String value = isQuoted ? quoted.group(2) : written.replaceFirst("^#.*|\\s+" + COMMENT, "");
    if (value.isEmpty()) {
      throw new UserError(subject + " has no value; remove the line to get the default");
    }
    if (!value.equals(written) && Files.exists(Path.of(written))) {
      throw new UserError(
          "%s would be read as %s, but a path named %s exists; rename that, or quote the whole name"
              .formatted(subject, value, written));
    }
    if (!isQuoted && value.matches("~.*|.*[#$\\\\\"'\u2018\u2019\u201C\u201D].*")) {
      throw new UserError(
          subject
              + " has one of ~ $ # \\ or a stray quote, and nothing here is expanded;"
              + " write the value out, in straight quotes if it really has that character");
    }
    return value;
  }
}
