package io.tidewater.dispatch;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Beat;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** This side of the conversation with one shard, and what it has yet to say. */
final class Session {
  static final int BYTES = 1_024;

  /** After this much silence, workers are sent to the shard with their outcomes. */
  private static final long OUT_OF_TOUCH = 3 * Nanos.SECOND;

  private static final long[] NO_SEQUENCES = {};

  final int shard;

  /** Its place in the {@link SessionTable}, by which types remember where their jobs wait. */
  final int index;

  final Long2ObjectHashMap<HeldJob> jobs = LongMaps.create();
  final Long2ObjectHashMap<PendingReport> reports = LongMaps.create();
  final Map<TypeName, Pull> openPulls = new LinkedHashMap<>();

  int relay;
  long epoch;
  long round = Long.MIN_VALUE;
  long openedAt;
  long heardAt;
  long spokeAt;
  long feedNumber;
  int openLists;

  boolean inRound;
  boolean closed;
  boolean recalled;

  /** Whether jobs may wait at the shard in types that have no record here. */
  boolean missedTypes;

  long creditBytes;
  long creditBytesWanted;

  /** Bytes of jobs received lately; it decays. */
  long inflowBytes;

  private final List<Session> speakers;
  private final Set<TypeName> holds = new LinkedHashSet<>();
  private final LongArrayList returned = new LongArrayList();
  private final List<PendingReport> unsentReports = new ArrayList<>();
  private final List<Pull> unsentPulls = new ArrayList<>();
  private final List<ListTypes> unsentLists = new ArrayList<>();
  private long demandNumber;
  private boolean speaking;

  /** The session adds itself to {@code speakers} when it has something to send. */
  Session(int shard, int index, List<Session> speakers) {
    this.shard = shard;
    this.index = index;
    this.speakers = speakers;
  }

  void startRound(int relay, long epoch, long round, long now) {
    this.relay = relay;
    this.epoch = epoch;
    this.round = round;
    openedAt = now;
    heardAt = now;
    feedNumber = 0;
    demandNumber = 0;
    inRound = true;
    closed = false;
    recalled = false;
    missedTypes = false;
    unsentLists.clear();
    holds.clear();
    returned.clear();
    unsentPulls.clear();
    unsentReports.clear();
    unsentReports.addAll(reports.values());
    unsentReports.sort(Comparator.comparingLong(report -> report.id));
    speak();
  }

  void leaveRound() {
    inRound = false;
  }

  /** The relay has ended the session for good, as of this round. */
  void close(long lastRound) {
    round = lastRound;
    closed = true;
  }

  /** Counts a feed, and tells whether it is the next one. */
  boolean takeFeed(long number, long now) {
    heardAt = now;
    return number == ++feedNumber;
  }

  void recall() {
    recalled = true;
  }

  void missTypes() {
    missedTypes = true;
  }

  void countOpenLists(int change) {
    openLists += change;
  }

  void countCredit(long changeBytes) {
    creditBytes += changeBytes;
  }

  void wantCredit(long bytes) {
    creditBytesWanted = bytes;
  }

  void noteInflow(int bytes) {
    inflowBytes += bytes;
  }

  void decayInflow() {
    inflowBytes -= (inflowBytes + 3) / 4;
  }

  boolean isOutOfTouch(long now) {
    return now - heardAt > OUT_OF_TOUCH;
  }

  void hold(TypeName type) {
    holds.add(type);
    speak();
  }

  void giveBack(long sequence) {
    if (inRound) {
      returned.addLong(sequence);
      speak();
    }
  }

  void report(PendingReport report) {
    reports.put(report.id, report);
    if (inRound) {
      unsentReports.add(report);
      speak();
    }
  }

  void pull(Pull pull) {
    openPulls.put(pull.name(), pull);
    unsentPulls.add(pull);
    speak();
  }

  void list(ListTypes request) {
    unsentLists.add(request);
    speak();
  }

  /** Has a demand sent at the next flush, even an empty one. */
  void speak() {
    if (!speaking) {
      speaking = true;
      speakers.add(this);
    }
  }

  boolean isSpeaking() {
    return speaking;
  }

  Beat nextBeat(long now) {
    spokeAt = now;
    return new Beat(shard, round, ++demandNumber);
  }

  void spoke() {
    speaking = false;
  }

  Demand nextDemand(long moreCreditBytes, long now) {
    List<Report> toReport = new ArrayList<>(unsentReports.size());
    for (PendingReport report : unsentReports) {
      if (report == report.lease.ending || report == report.lease.extension) {
        toReport.add(report.toSend(now));
      }
    }
    var demand =
        new Demand(
            shard,
            round,
            ++demandNumber,
            moreCreditBytes,
            holds.isEmpty() ? List.of() : List.copyOf(holds),
            returned.isEmpty() ? NO_SEQUENCES : returned.toLongArray(),
            toReport,
            unsentPulls.isEmpty() ? List.of() : List.copyOf(unsentPulls),
            unsentLists.isEmpty() ? List.of() : List.copyOf(unsentLists));
    holds.clear();
    returned.clear();
    unsentReports.clear();
    unsentPulls.clear();
    unsentLists.clear();
    spokeAt = now;
    return demand;
  }
}
