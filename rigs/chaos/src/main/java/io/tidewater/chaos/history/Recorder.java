package io.tidewater.chaos.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes a history as JSON lines. Callers never wait for the disk, which would skew their times.
 */
public final class Recorder implements AutoCloseable {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long originNanos = System.nanoTime();
  private final ConcurrentLinkedQueue<Event> unwritten = new ConcurrentLinkedQueue<>();
  private final Writer out;

  public Recorder(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
  }

  public static List<Event> read(List<Path> files) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path file : files) {
      try (Stream<String> lines = Files.lines(file)) {
        lines
            .filter(line -> !line.isBlank())
            .forEach(line -> events.add(JSON.readValue(line, Event.class)));
      } catch (JacksonException e) {
        throw new IOException(file + " is not a history: " + e.getOriginalMessage(), e);
      }
    }
    return events;
  }

  public long now() {
    return originMicros + (System.nanoTime() - originNanos) / 1_000;
  }

  public void add(Event event) {
    unwritten.add(event);
  }

  public void breach(Promise promise, String text) {
    add(new Event.Breach(promise, text, now()));
  }

  public synchronized void flush() {
    try {
      for (Event event = unwritten.poll(); event != null; event = unwritten.poll()) {
        out.write(JSON.writeValueAsString(event));
        out.write('\n');
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    flush();
    out.close();
  }
}
