package io.tidewater.dispatch.state;

import io.tidewater.platform.Invariant;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Demand;
import io.tidewater.protocol.message.RelayMessage.DispatcherBeat;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Renewal;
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
import org.jspecify.annotations.Nullable;

/** This side of the conversation with one shard, and what it has yet to say. */
public final class Session {
  public static final int BYTES = 1_024;

  /** After this much silence, workers are sent to the shard with their outcomes. */
  private static final long OUT_OF_TOUCH = 3 * Nanos.SECOND;

  /** A new round repeats all reports in one message. */
  private static final int RESULT_BYTES_MAX = 8 << 20;

  private static final long[] NO_SEQUENCES = {};

  private final int shard;

  /** Its place in the {@link SessionTable}, by which types remember where their jobs wait. */
  private final int index;

  private final Long2ObjectHashMap<HeldJob> jobs = LongMaps.create();
  private final Long2ObjectHashMap<PendingReport> reports = LongMaps.create();
  private final Map<TypeName, Pull> openPulls = new LinkedHashMap<>();

  private int relay;
  private long epoch;
  private long round = Long.MIN_VALUE;
  private long openedAt;
  private long heardAt;
  private long spokeAt;

  /** The end of its start lease. */
  private long startsUntil;

  private long feedNumber;
  private int openLists;

  private boolean inRound;
  private boolean lostTouch;
  private boolean closed;
  private boolean recalled;
  private boolean startLeaseCameLate;

  /** Whether jobs may wait at the shard in types that have no record here. */
  private boolean missedTypes;

  private long creditBytes;
  private long creditBytesWanted;
  private int resultBytes;

  /** Bytes of jobs received lately; it decays. */
  private long inflowBytes;

  private final List<Session> speakers;
  private final Set<TypeName> holds = new LinkedHashSet<>();
  private final LongArrayList returned = new LongArrayList();
  private final List<PendingReport> unsentReports = new ArrayList<>();
  private final List<Pull> unsentPulls = new ArrayList<>();
  private final List<ListTypes> unsentLists = new ArrayList<>();
  private long demandNumber;
  private boolean speaking;
  private boolean confirmsFeeds;
  private @Nullable Long newMapVersion;

  /** The session adds itself to {@code speakers} when it has something to send. */
  Session(int shard, int index, List<Session> speakers) {
    this.shard = shard;
    this.index = index;
    this.speakers = speakers;
  }

  public int shard() {
    return shard;
  }

  public int index() {
    return index;
  }

  public Long2ObjectHashMap<HeldJob> jobs() {
    return jobs;
  }

  public Long2ObjectHashMap<PendingReport> reports() {
    return reports;
  }

  public Map<TypeName, Pull> openPulls() {
    return openPulls;
  }

  public int relay() {
    return relay;
  }

  public long epoch() {
    return epoch;
  }

  public long round() {
    return round;
  }

  public long openedAt() {
    return openedAt;
  }

  public long heardAt() {
    return heardAt;
  }

  public long spokeAt() {
    return spokeAt;
  }

  public long feedNumber() {
    return feedNumber;
  }

  public int openLists() {
    return openLists;
  }

  public boolean inRound() {
    return inRound;
  }

  public boolean closed() {
    return closed;
  }

  public boolean recalled() {
    return recalled;
  }

  public boolean missedTypes() {
    return missedTypes;
  }

  public long creditBytes() {
    return creditBytes;
  }

  public long creditBytesWanted() {
    return creditBytesWanted;
  }

  public long inflowBytes() {
    return inflowBytes;
  }

  public void startRound(int relay, long epoch, long round, long now) {
    this.relay = relay;
    this.epoch = epoch;
    this.round = round;
    openedAt = now;
    heardAt = now;
    feedNumber = 0;
    demandNumber = 0;
    confirmsFeeds = true;
    inRound = true;
    lostTouch = false;
    closed = false;
    recalled = false;
    missedTypes = false;
    unsentLists.clear();
    holds.clear();
    returned.clear();
    unsentPulls.clear();
    unsentReports.clear();
    unsentReports.addAll(reports.values());
    unsentReports.sort(Comparator.comparingLong(report -> report.id()));
    speak();
  }

  public void leaveRound() {
    inRound = false;
  }

  /** The relay has ended the session for good, as of this round. */
  public void close(long lastRound) {
    round = lastRound;
    closed = true;
  }

  /** A relay has no other heartbeat until it has read the answer to its opening. */
  public void takeRepeatedOpen(long now) {
    if (feedNumber == 0) {
      heardAt = now;
    }
  }

  /** Counts a feed, and tells whether it is the next one. */
  public boolean takeFeed(long number, long now) {
    heardAt = now;
    return number == ++feedNumber;
  }

  /** A late feed may answer an earlier life of this process, which had another clock. */
  public void takeStartLease(long untilMillis, long now) {
    long latestMillis = spokeAt / Nanos.MILLI + RelayMessage.START_LEASE_MILLIS;
    startsUntil = untilMillis > latestMillis ? 0 : Math.max(0, untilMillis) * Nanos.MILLI;
    startLeaseCameLate = !mayStartJobs(now);
    if (!unsentPulls.isEmpty() && !startLeaseCameLate) {
      speak();
    }
  }

  public long startsUntil() {
    return startsUntil;
  }

  public boolean mayStartJobs(long now) {
    return now < startsUntil;
  }

  /** The caller sends it at once. */
  public Renewal nextRenewal(long now) {
    spokeAt = now;
    return new Renewal(now / Nanos.MILLI, startLeaseCameLate);
  }

  /** Has the next demand say how many feeds have been taken. */
  public void confirmFeeds() {
    confirmsFeeds = true;
    speak();
  }

  public void tellOfMap(long version) {
    newMapVersion = version;
    speak();
  }

  public void recall() {
    recalled = true;
  }

  public void missTypes() {
    missedTypes = true;
  }

  public void countOpenLists(int change) {
    openLists += change;
  }

  public void countCredit(long changeBytes) {
    creditBytes += changeBytes;
    Invariant.check(creditBytes >= 0, "a shard spends only the credit that it has", this);
  }

  public boolean hasRoomForResult(int bytes) {
    return resultBytes + bytes <= RESULT_BYTES_MAX;
  }

  public void countResult(int changeBytes) {
    resultBytes += changeBytes;
  }

  public void wantCredit(long bytes) {
    creditBytesWanted = bytes;
  }

  public void noteInflow(int bytes) {
    inflowBytes += bytes;
  }

  public void decayInflow() {
    inflowBytes -= (inflowBytes + 3) / 4;
  }

  public boolean isOutOfTouch(long now) {
    return lostTouch || now - heardAt > OUT_OF_TOUCH;
  }

  /** It is out of touch until its next round, however short the silence has been. */
  public void loseTouch() {
    lostTouch = true;
  }

  public void hold(TypeName type) {
    holds.add(type);
    speak();
  }

  public void giveBack(long sequence) {
    if (inRound) {
      returned.addLong(sequence);
      speak();
    }
  }

  public void report(PendingReport report) {
    reports.put(report.id(), report);
    if (inRound) {
      unsentReports.add(report);
      speak();
    }
  }

  public void pull(Pull pull) {
    openPulls.put(pull.name(), pull);
    unsentPulls.add(pull);
    speak();
  }

  public void list(ListTypes request) {
    unsentLists.add(request);
    speak();
  }

  /** Has a demand sent at the next flush, even an empty one. */
  public void speak() {
    if (!speaking) {
      speaking = true;
      speakers.add(this);
    }
  }

  public boolean isSpeaking() {
    return speaking;
  }

  public DispatcherBeat nextBeat(long now) {
    return new DispatcherBeat(shard, round, ++demandNumber, nextRenewal(now));
  }

  public void spoke() {
    speaking = false;
  }

  public Demand nextDemand(long moreCreditBytes, long now) {
    List<Report> toReport = new ArrayList<>(unsentReports.size());
    for (PendingReport report : unsentReports) {
      if (report == report.lease().ending() || report == report.lease().extension()) {
        toReport.add(report.toSend(now));
      }
    }
    // Jobs that cannot start would only be sent back, and pulled again.
    boolean pulls = !unsentPulls.isEmpty() && mayStartJobs(now);
    var demand =
        new Demand(
            shard,
            round,
            ++demandNumber,
            nextRenewal(now),
            moreCreditBytes,
            holds.isEmpty() ? List.of() : List.copyOf(holds),
            returned.isEmpty() ? NO_SEQUENCES : returned.toLongArray(),
            toReport,
            pulls ? List.copyOf(unsentPulls) : List.of(),
            unsentLists.isEmpty() ? List.of() : List.copyOf(unsentLists),
            confirmsFeeds ? feedNumber : null,
            newMapVersion);
    confirmsFeeds = false;
    newMapVersion = null;
    holds.clear();
    returned.clear();
    unsentReports.clear();
    if (pulls) {
      unsentPulls.clear();
    }
    unsentLists.clear();
    return demand;
  }
}
