package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage.Seen;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Some parts that a batch has asked about, and the answers so far. */
final class OpenQuestion {
  final long number;
  final long askedAtMillis;

  /** Those that prompted it. With none, it is a page of a {@link Pass}. */
  final List<Word> words;

  private final long[] parts;
  private final SortedMap<Integer, Seen> heard = new TreeMap<>();

  /** The parts are ascending. */
  OpenQuestion(long number, long[] parts, List<Word> words, long nowMillis) {
    this.number = number;
    this.parts = parts;
    this.words = words;
    askedAtMillis = nowMillis;
  }

  void hear(Seen part) {
    heard.putIfAbsent(part.part(), part);
  }

  int size() {
    return parts.length;
  }

  boolean isAnswered() {
    return heard.size() == parts.length;
  }

  LongStream unanswered() {
    return LongStream.of(parts).filter(part -> !heard.containsKey((int) part));
  }

  /** In order of their parts. */
  Collection<Seen> answers() {
    return heard.values();
  }
}
