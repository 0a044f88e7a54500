package io.tidewater.bench.run;

import io.tidewater.bench.check.Usage;
import io.tidewater.bench.log.Records;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** All that some machines saw of a run. Those of several machines merge into one. */
public record Recording(Header header, Records records) {
  private static final long MAGIC = 0x5457_4245_4e43_4831L;

  /** Only the first machine watches the servers, so only its {@code usage} has samples. */
  public record Header(Trial trial, long startMillis, int machine, int machines, Usage usage) {}

  public void writeTo(Path file) throws IOException {
    try (var out = new DataOutputStream(Files.newOutputStream(file))) {
      byte[] json = JsonMapper.shared().writeValueAsBytes(header);
      out.writeLong(MAGIC);
      out.writeInt(json.length);
      out.write(json);
      records.writeTo(out);
    }
  }

  /** Reads one file from each machine of a run. */
  public static Recording merge(List<Path> files) throws IOException {
    Records records = new Records();
    TreeMap<Integer, Header> headers = new TreeMap<>();
    List<Header> given = readAll(files, records);
    for (int index = 0; index < files.size(); index++) {
      Path file = files.get(index);
      Header header = given.get(index);
      Header other = headers.isEmpty() ? header : headers.firstEntry().getValue();
      if (!Arrays.equals(header.trial().workloadJson(), other.trial().workloadJson())
          || header.trial().run() != other.trial().run()
          || header.trial().scale() != other.trial().scale()
          || header.trial().seed() != other.trial().seed()
          || !header.trial().door().equals(other.trial().door())
          || header.machines() != other.machines()) {
        throw new IOException(file + " is not from the same run as " + files.getFirst());
      }
      if (headers.put(header.machine(), header) != null) {
        throw new IOException("part " + (header.machine() + 1) + " is given twice: " + file);
      }
    }
    Header first = headers.firstEntry().getValue();
    for (int machine = 0; machine < first.machines(); machine++) {
      if (!headers.containsKey(machine)) {
        throw new IOException("part " + (machine + 1) + "/" + first.machines() + " is missing");
      }
    }
    Usage usage =
        first
            .usage()
            .on(headers.values().stream().flatMap(h -> h.usage().machines().stream()).toList());
    return new Recording(
        new Header(first.trial(), first.startMillis(), 0, first.machines(), usage), records);
  }

  private static List<Header> readAll(List<Path> files, Records into) throws IOException {
    try {
      return files.parallelStream()
          .map(file -> {
            try {
              return read(file, into);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          })
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Header read(Path file, Records into) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      if (in.readLong() != MAGIC) {
        throw new IOException(file + " is not a file of bench records");
      }
      Header header = JsonMapper.shared().readValue(in.readNBytes(in.readInt()), Header.class);
      into.appendFrom(in);
      return header;
    } catch (java.io.EOFException | JacksonException e) {
      throw new IOException(file + " is cut short or damaged", e);
    }
  }
}
