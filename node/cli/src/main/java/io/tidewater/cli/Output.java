package io.tidewater.cli;

import io.tidewater.gateway.json.JsonObject;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;

/** A command's results on standard output, as text or as one JSON object a line. */
final class Output {
  @Option(names = "--json", order = 99, description = "Print JSON, one object a line.")
  private boolean json;

  boolean isJson() {
    return json;
  }

  void print(JsonObject object, String text) {
    if (json) {
      // As bytes, because JSON is UTF-8 whatever the locale.
      byte[] bytes = object.toBytes();
      byte[] line = Arrays.copyOf(bytes, bytes.length + 1);
      line[bytes.length] = '\n';
      System.out.write(line, 0, line.length);
    } else {
      System.out.println(text);
    }
    if (System.out.checkError()) {
      throw new UserError("cannot write to standard output");
    }
  }

  /** For a person, and so on standard error. */
  void note(String text) {
    System.err.println(text);
  }

  static JsonObject strings(String name, List<String> values) {
    return out -> {
      out.writeArrayPropertyStart(name);
      values.forEach(out::writeString);
      out.writeEndArray();
    };
  }
}
