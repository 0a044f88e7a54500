package io.tidewater.control;

import static io.tidewater.control.TimeVote.ROUNDING_MILLIS;
import static io.tidewater.control.TimeVote.TOLERANCE_MILLIS;

import io.tidewater.control.PeerClocks.Heard;
import io.tidewater.control.TimeVote.Reading;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClockSteps;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.wire.Extension;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time: this node's monotonic time, plus an offset that it compares with a few peers'.
 * Where those differ it takes the middle of the whole cluster's, so that no group keeps its own.
 *
 * <p>Wall clocks set it only when a whole cluster starts, and when an operator says so. Otherwise
 * it follows their rate, and a step of theirs becomes a <i>gap</i>, so that no wait ends early.
 *
 * <p>Reading it is thread-safe. The rest is for the node's main thread.
 */
public final class ClusterClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final StoredFile<Passed> FILE = new StoredFile<>("time", Passed.class);

  /** Only its peers can show a node that both of its clocks have stood still. */
  private static final long ASK_MILLIS = 1_000;

  private static final long URGENT_ASK_MILLIS = 50;

  /** Outlasts a dispute, and ends before a leader would resign for its followers' silence. */
  private static final long DOUBT_MILLIS_MAX = 300;

  private static final long START_WAIT_MILLIS = 1_000;

  /** After one peer has disagreed, the others have this long to say which of the two is right. */
  private static final long DISPUTE_WAIT_MILLIS = 200;

  /**
   * Differences add up along the tree of {@link PeerClocks}, and must stay within the tolerance.
   */
  private static final long DIFFERENCE_MILLIS_MAX = TOLERANCE_MILLIS / 5;

  /** 0.05%, the most by which NTP corrects a clock's rate. */
  private static final long MILLIS_PER_MILLI_OF_SLEW = 2_000;

  private static final long STORE_MILLIS = 60_000;
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A cluster time that has passed, and the machine's uptime just before. The rest is as in {@link
   * TimeMessage.Clocks}.
   */
  record Passed(
      long millis,
      @Extension(4300) @Nullable Long gapMillis,
      @Extension(4301) @Nullable Long resets,
      @Extension(4850) @Nullable Uptime uptime) {}

  private enum Trust {
    /** The time is only what this machine says. */
    UNCHECKED,
    /** Some machines say so, and it gives way to more of them, or to a peer's kept time. */
    GUESSED,
    /** It is a peer's kept time, but perhaps read too roughly to be passed on. */
    BORROWED,
    KEPT
  }

  private final Platform platform;
  private final Clock machine;
  private final PeerClocks peers;
  private final long passedOffsetMillis;
  private volatile long offsetMillis;
  private volatile Trust trust = Trust.UNCHECKED;
  private volatile long confirmedAtMillis;
  private volatile long catchUps;
  private long gapMillis;
  private long resets;
  private long sleptMillis;

  /** Until then the founding node is alone with its clock, which may be the wrong one. */
  private boolean hasAllFounders;

  private boolean warned;
  private boolean storing;
  private long firstAskedAtMillis = NEVER;
  private long disputedAtMillis = NEVER;
  private long doubtedAtMillis = NEVER;
  private long checkOfDoubt;
  private long wrongSinceMillis = NEVER;
  private long choseAtMillis;
  private long slewedAtMillis;
  private long storeAtMillis;
  private long pauseFoundAtMillis;

  /** What the node's dispatcher waits for, and the comparison that will answer it. */
  private TimeMessage.@Nullable Confirm unconfirmed;

  private long checkForDispatcher;

  /** Reads the disk, and so blocks. The platform's clock is the machine's. */
  public ClusterClock(Platform platform) throws IOException {
    this.platform = platform;
    machine = platform.clock();
    peers =
        new PeerClocks(platform, question -> new TimeMessage.Ask(question, wallMillis(), resets));
    Passed passed =
        Objects.requireNonNullElse(FILE.read(platform.disk()), new Passed(0, 0L, 0L, null));
    gapMillis = gapAfter(passed);
    resets = Objects.requireNonNullElse(passed.resets(), 0L);
    sleptMillis = machine.sleptMillis();
    offsetMillis = ownGuess().offsetMillis();
    long nowMillis = monotonicMillis();
    passedOffsetMillis = passed.millis() - nowMillis;
    choseAtMillis = nowMillis - ASK_MILLIS;
    slewedAtMillis = nowMillis;
    confirmedAtMillis = nowMillis;
    pauseFoundAtMillis = nowMillis - RelayMessage.START_LEASE_MILLIS;
    storeAtMillis = nowMillis;
  }

  /**
   * Only a machine that has not rebooted can tell a step of its clock from a longer outage. In this
   * order of readings, as in {@link #store}'s, a stall cannot pass for a step forward.
   */
  private long gapAfter(Passed passed) {
    long shown = machine.wallMillis();
    Uptime now = machine.uptime();
    Uptime then = passed.uptime();
    if (now == null
        || then == null
        || !now.boot().equals(then.boot())
        || now.millis() < then.millis()) {
      // Clocks that were behind may have been put right since, so only a gap ahead still counts.
      return Math.max(0, Objects.requireNonNullElse(passed.gapMillis(), 0L));
    }
    long aheadMillis = shown - (passed.millis() + now.millis() - then.millis());
    return Math.abs(aheadMillis) <= TOLERANCE_MILLIS ? 0 : aheadMillis;
  }

  @Override
  public long wallMillis() {
    long time = monotonicMillis() + offsetMillis;
    long shown = machine.wallMillis();
    return Math.abs(shown - time) <= ROUNDING_MILLIS ? shown : time;
  }

  @Override
  public long passedMillis() {
    return isAgreed() ? wallMillis() : 0;
  }

  @Override
  public long monotonicNanos() {
    return machine.monotonicNanos();
  }

  @Override
  public long confirmedAtNanos() {
    return confirmedAtMillis * 1_000_000;
  }

  @Override
  public long catchUps() {
    return catchUps;
  }

  /** Whether another node's time is further ahead than cluster time is inexact. */
  public boolean isBehind(long clusterMillis) {
    return clusterMillis - wallMillis() > TOLERANCE_MILLIS;
  }

  /** Until this holds, the time is only what the machine says. */
  public boolean isAgreed() {
    return trust != Trust.UNCHECKED;
  }

  /** Takes note of the time at which a node sent some other message. */
  public void compareWith(int node, long sentAtMillis) {
    if (isBehind(sentAtMillis) && !isInDoubt()) {
      doubtedAtMillis = monotonicMillis();
      checkOfDoubt = nextCheck();
      peers.add(node);
      check(checkOfDoubt);
    }
  }

  /** Whether such a time was far ahead, and the peers have yet to say which of the two is right. */
  public boolean isInDoubt() {
    if (doubtedAtMillis != NEVER
        && (monotonicMillis() - doubtedAtMillis >= DOUBT_MILLIS_MAX
            || mayDateAfter(checkOfDoubt))) {
      doubtedAtMillis = NEVER;
    }
    return doubtedAtMillis != NEVER;
  }

  /** Whether peers may be about to correct the time. A node that none answers must go on alone. */
  public boolean awaitsPeers() {
    return !isAgreed() && isStarting();
  }

  /** How far most machines' wall clocks are ahead of cluster time, or 0 if they agree with it. */
  public long gapMillis() {
    return gapMillis;
  }

  /** How far this machine's wall clock is ahead of most machines', or 0 if it agrees with them. */
  public long machineErrorMillis() {
    long errorMillis = ownMachine().offsetMillis() - gapMillis - offsetMillis;
    return Math.abs(errorMillis) <= TOLERANCE_MILLIS ? 0 : errorMillis;
  }

  /** Asks this node too, as it can be reached and the usual peers perhaps cannot. */
  public void consult(int node) {
    if (peers.add(node)) {
      peers.ask(node);
    }
  }

  /** Names a comparison with the peers that has yet to begin, for {@link #mayDateAfter}. */
  public long nextCheck() {
    return peers.round() + 1;
  }

  /** Begins that comparison now, or repeats it if the answers are overdue. */
  public void check(long check) {
    if (peers.round() < check || peers.millisSinceAsked() >= URGENT_ASK_MILLIS) {
      peers.askAll();
    }
  }

  /**
   * Whether the comparison has shown that this machine has not stood still, so that a wait which
   * counts from now will not be cut short.
   */
  public boolean mayDateAfter(long check) {
    countSleep();
    return latestVouchedFor(Heard::round, NEVER) >= check;
  }

  /** The latest question that enough peers have answered to make a majority with this node. */
  private long latestVouchedFor(ToLongFunction<Heard> question, long ifAlone) {
    List<Heard> keepers = peers.recent().filter(this::keepsTime).toList();
    // Peers that only guessed when they last answered may keep the time by now.
    List<Heard> voters = keepers.isEmpty() ? peers.recent().toList() : keepers;
    if (voters.isEmpty()) {
      return ifAlone;
    }
    if (disputedAtMillis != NEVER && keepers.stream().anyMatch(each -> isAhead(each.time()))) {
      // The peers that agree with this node may have stood still with it.
      return Long.MIN_VALUE;
    }
    return voters.stream()
        .filter(each -> !keepsTime(each) || !isAhead(each.time()))
        .map(question::applyAsLong)
        .sorted(Comparator.reverseOrder())
        .skip((voters.size() - 1) / 2)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  private void noteConfirmation() {
    long nowMillis = monotonicMillis();
    confirmedAtMillis =
        Math.max(confirmedAtMillis, latestVouchedFor(Heard::askedAtMillis, nowMillis));
    // Start leases from before a pause seem to last for up to a term after it.
    if (unconfirmed != null
        && nowMillis - pauseFoundAtMillis >= RelayMessage.START_LEASE_MILLIS
        && mayDateAfter(checkForDispatcher)) {
      platform.network().send(platform.self(), new TimeMessage.Confirmed(unconfirmed.number()));
      unconfirmed = null;
    }
  }

  /** A wait is about to count from now, so a better guess at the time must no longer move it. */
  public void keep() {
    if (trust == Trust.GUESSED) {
      startKeeping();
    }
  }

  /** Closes the gap on every node, or refuses and does nothing. */
  public Reply accept(ControlRequest.AcceptClocks request, ClusterMap map) {
    var done = new ControlReply.Done(request.requestId(), map.clusterId(), map.version());
    Long passedMillis = request.passedMillis();
    if (passedMillis != null) {
      if (passedMillis > wallMillis()) {
        setAll(
            passedMillis - monotonicMillis(), "a time that its backup shows to have passed", map);
      }
      return done;
    }
    Reading machines = machinesMajority().orElse(null);
    if (machines == null) {
      return new Refusal.Rejected(
          request.requestId(),
          "clocks_disagree",
          "most machines' clocks must agree first; start the nodes that are down, and mend NTP");
    }
    if (!machines.agreesWith(current())) {
      Refusal.Rejected objection =
          ClockSteps.objectionTo(request, machines.offsetMillis() - offsetMillis, map);
      if (objection != null) {
        return objection;
      }
      moveTo(machines.offsetMillis(), "the machines' clocks, as an operator asked");
    }
    gapMillis = 0;
    tellAll(map);
    return done;
  }

  /**
   * Keeps a standby's time to its primary's, by which the jobs that it copies are dated. The
   * primary gave that time within the last {@code ageMillisMax}.
   */
  public void follow(long primaryMillis, long ageMillisMax, ClusterMap map) {
    if (isBehind(primaryMillis) || wallMillis() - primaryMillis - ageMillisMax > TOLERANCE_MILLIS) {
      setAll(primaryMillis - monotonicMillis(), "its primary's time", map);
    }
  }

  private void setAll(long nextOffsetMillis, String what, ClusterMap map) {
    long machinesOffsetMillis = offsetMillis + gapMillis;
    moveTo(nextOffsetMillis, what);
    long nextGapMillis = machinesOffsetMillis - offsetMillis;
    setGap(Math.abs(nextGapMillis) <= TOLERANCE_MILLIS ? 0 : nextGapMillis);
    tellAll(map);
  }

  /** Every node takes the time of one that counts more resets. */
  private void tellAll(ClusterMap map) {
    resets++;
    startKeeping();
    map.members().stream()
        .map(ClusterMap.Member::id)
        .filter(node -> node != platform.self())
        .forEach(peers::ask);
  }

  public void receive(int from, TimeMessage message) {
    countSleep();
    switch (message) {
      case TimeMessage.Ask ask -> answer(from, ask);
      case TimeMessage.Answer answer -> hear(from, answer);
      case TimeMessage.Confirm confirm -> {
        unconfirmed = confirm;
        checkForDispatcher = nextCheck();
        check(checkForDispatcher);
      }
      case TimeMessage.Confirmed _ -> {}
    }
    noteConfirmation();
  }

  private void answer(int from, TimeMessage.Ask ask) {
    var clocks =
        new TimeMessage.Clocks(
            machine.wallMillis(), wallMillis(), gapMillis, resets, trust == Trust.KEPT);
    platform.network().send(from, new TimeMessage.Answer(ask.question(), clocks));
    if (ask.resets() > resets) {
      peers.add(from);
      peers.ask(from);
      return;
    }
    long aheadMillis = ask.clusterMillis() - clocks.clusterMillis();
    // This node's own peers may all share its error.
    if (Math.abs(aheadMillis) > DIFFERENCE_MILLIS_MAX) {
      consult(from);
    }
    if (aheadMillis > TOLERANCE_MILLIS) {
      check(peers.round());
    }
  }

  private void hear(int from, TimeMessage.Answer answer) {
    Heard before = peers.lastOf(from);
    Heard news = peers.hear(from, answer);
    if (news == null) {
      return;
    }
    if (news.kept() && news.resets() > resets) {
      resets = news.resets();
      gapMillis = news.gapMillis();
      borrow(news.time());
    } else if (trust == Trust.KEPT && disputedAtMillis == NEVER && opensDispute(news, before)) {
      // If this machine has stood still, the other answers only seem fresh.
      disputedAtMillis = monotonicMillis();
      peers.askArbitersToo();
      peers.startOver();
    }
    review();
  }

  private boolean opensDispute(Heard news, @Nullable Heard before) {
    return peers.asksArbiters()
        ? disputes(news) && (before == null || !disputes(before))
        : differs(news);
  }

  public void tick(ClusterMap map) {
    if (map.members().isEmpty()) {
      return;
    }
    countSleep();
    long nowMillis = monotonicMillis();
    if (nowMillis - choseAtMillis
        >= (isAgreed() && hasAllFounders ? ASK_MILLIS : URGENT_ASK_MILLIS)) {
      choseAtMillis = nowMillis;
      hasAllFounders = map.members().size() >= map.copies();
      firstAskedAtMillis = Math.min(firstAskedAtMillis, nowMillis);
      boolean isDisputed =
          trust == Trust.KEPT && peers.asksArbiters() && peers.recent().anyMatch(this::differs);
      peers.choose(map, /* keepsEarlier= */ !isAgreed(), isDisputed);
      peers.askAll();
      review();
    } else if (nowMillis - DISPUTE_WAIT_MILLIS >= disputedAtMillis) {
      review();
    }
    if (unconfirmed != null) {
      check(checkForDispatcher);
    }
    noteConfirmation();
    // A node that was upgraded by mistake may be put back, and its release could not read the file.
    boolean mayStore = map.hasFormat(ClusterMap.FORMAT_MIN);
    if (mayStore && trust == Trust.KEPT && !storing && nowMillis >= storeAtMillis) {
      store(map.formatVersion());
    }
  }

  private void review() {
    if (firstAskedAtMillis == NEVER
        || (disputedAtMillis != NEVER
            && monotonicMillis() - disputedAtMillis < DISPUTE_WAIT_MILLIS
            && !peers.haveAllAnswered())) {
      return;
    }
    disputedAtMillis = NEVER;
    List<Reading> kept = peers.valid().filter(this::keepsTime).map(Heard::time).toList();
    if (trust == Trust.KEPT) {
      // By the votes of a few neighbours, a minority's drift would spread.
      if (peers.asksArbiters()) {
        stayWithPeers();
      }
      machinesMajority().ifPresent(this::followRateOf);
      warnOfOwnClock();
    } else if (!kept.isEmpty()) {
      Reading time = TimeVote.amongKept(kept);
      if (time.agreesWith(ownGuess()) || peers.haveAllAnswered() || !awaitsPeers()) {
        borrow(time);
      }
    } else if (trust == Trust.BORROWED) {
      startKeeping();
    } else {
      guess();
    }
  }

  private void stayWithPeers() {
    List<Reading> times = peers.votes(current(), this::keepsTime, each -> voteOf(each.time()));
    Reading agreed = TimeVote.amongKept(times);
    if (agreed.offsetMillis() - offsetMillis > TOLERANCE_MILLIS) {
      pauseFoundAtMillis = monotonicMillis();
    }
    moveTo(agreed.offsetMillis(), "its peers' time");
  }

  /**
   * A peer that has just woken answers late, and so may seem only a little behind. To follow it as
   * if it had drifted would lose the time for which it stood still.
   */
  private Reading voteOf(Reading time) {
    long nearestMillis = time.nearestTo(offsetMillis);
    boolean mayBeEither =
        nearestMillis < offsetMillis
            && offsetMillis - nearestMillis <= TOLERANCE_MILLIS
            && offsetMillis - (time.offsetMillis() - time.errorMillis()) > TOLERANCE_MILLIS;
    return Reading.exact(mayBeEither ? offsetMillis : nearestMillis);
  }

  /** Slews toward the machines' clocks less the gap. Whatever is too far for that is a new gap. */
  private void followRateOf(Reading machines) {
    if (machines.agreesWith(current())) {
      setGap(0);
    } else if (!machines.minus(gapMillis).agreesWith(current())) {
      setGap(machines.offsetMillis() - offsetMillis);
    }
    long behindMillis = machines.minus(gapMillis).offsetMillis() - offsetMillis;
    if (Math.abs(behindMillis) >= ROUNDING_MILLIS + machines.errorMillis()
        && monotonicMillis() - slewedAtMillis >= MILLIS_PER_MILLI_OF_SLEW) {
      slewedAtMillis = monotonicMillis();
      moveBy(Long.signum(behindMillis));
    }
  }

  private void borrow(Reading time) {
    moveTo(time.refinedBy(ownGuess()).offsetMillis(), "its peers' time");
    trust = Trust.BORROWED;
    if (time.errorMillis() <= TOLERANCE_MILLIS / 2) {
      startKeeping();
    }
  }

  /** No peer that answers keeps the time, so the cluster has been down. */
  private void guess() {
    TimeVote vote =
        peers.vote(ownGuess(), each -> each.machine().minus(each.gapMillis()), awaitsPeers());
    Optional<Reading> majority = vote.majority();
    boolean isComplete = peers.haveAllAnswered();
    if (majority.isEmpty() && !isComplete && (awaitsPeers() || peers.valid().findAny().isEmpty())) {
      return;
    }
    long guessMillis = majority.orElseGet(() -> vote.likeliest(passedOffsetMillis)).offsetMillis();
    moveTo(
        guessMillis + TOLERANCE_MILLIS < passedOffsetMillis ? passedOffsetMillis : guessMillis,
        "the likeliest time");
    trust = Trust.GUESSED;
    if (hasAllFounders && (isComplete || (majority.isPresent() && !isStarting()))) {
      startKeeping();
    }
  }

  private void startKeeping() {
    trust = Trust.KEPT;
    storeAtMillis = monotonicMillis();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the main thread writes it.
  private void moveBy(long millis) {
    offsetMillis += millis;
    if (millis > TOLERANCE_MILLIS) {
      catchUps++;
    }
  }

  private void moveTo(long nextOffsetMillis, String what) {
    long stepMillis = nextOffsetMillis - offsetMillis;
    moveBy(stepMillis);
    if (Math.abs(stepMillis) > TOLERANCE_MILLIS) {
      LOG.warn("This node's time moves by {} ms, to {}", stepMillis, what);
      // The question shows the new time to any peer that is behind it.
      peers.askAll();
    }
  }

  /** The monotonic clock leaves out a sleep, which has passed all the same. */
  private void countSleep() {
    long missedMillis = machine.sleptMillis() - sleptMillis;
    if (missedMillis > TOLERANCE_MILLIS) {
      sleptMillis += missedMillis;
      pauseFoundAtMillis = monotonicMillis();
      moveBy(missedMillis);
      peers.startOver();
    }
  }

  private void setGap(long millis) {
    if (millis == gapMillis) {
      return;
    }
    if (gapMillis == 0) {
      LOG.warn(
          "Most machines' clocks are {} ms {} cluster time. If they are right, run:"
              + " tidewater node accept-clocks",
          Math.abs(millis),
          millis > 0 ? "ahead of" : "behind");
    } else if (millis == 0) {
      LOG.info("Most machines' clocks agree with cluster time again");
    }
    gapMillis = millis;
    storeAtMillis = monotonicMillis();
  }

  private void warnOfOwnClock() {
    long errorMillis = machineErrorMillis();
    wrongSinceMillis = errorMillis == 0 ? NEVER : Math.min(wrongSinceMillis, monotonicMillis());
    // Until the peers are asked again, a step of every clock looks like one of this clock alone.
    if (!warned && monotonicMillis() - 2 * ASK_MILLIS >= wrongSinceMillis) {
      warned = true;
      LOG.warn(
          "This machine's clock differs from the others' by {} ms. The node goes by cluster time",
          errorMillis);
    } else if (errorMillis == 0 && warned) {
      warned = false;
      LOG.info("This machine's clock agrees with the others again");
    }
  }

  private void store(int format) {
    Uptime uptime = machine.uptime();
    Passed passed = new Passed(wallMillis(), gapMillis, resets, uptime);
    storeAtMillis = monotonicMillis() + STORE_MILLIS;
    storing = true;
    platform
        .background()
        .run(
            Background.Pool.MAINTENANCE,
            () -> {
              FILE.write(platform.disk(), format, passed);
              return passed;
            },
            _ -> storing = false,
            failure -> {
              storing = false;
              StoredFile.tolerateFullDisk(failure);
            });
  }

  private boolean isStarting() {
    return firstAskedAtMillis != NEVER
        && monotonicMillis() - firstAskedAtMillis <= START_WAIT_MILLIS;
  }

  private boolean keepsTime(Heard peer) {
    return peer.kept() && peer.resets() == resets;
  }

  private boolean disputes(Heard peer) {
    return keepsTime(peer) && !peer.time().agreesWith(current());
  }

  private boolean differs(Heard peer) {
    return keepsTime(peer)
        && Math.abs(peer.time().nearestTo(offsetMillis) - offsetMillis) > DIFFERENCE_MILLIS_MAX;
  }

  private boolean isAhead(Reading time) {
    return time.nearestTo(offsetMillis) - offsetMillis > TOLERANCE_MILLIS;
  }

  private Optional<Reading> machinesMajority() {
    return peers.vote(ownMachine(), Heard::machine, /* awaitsSilent= */ false).majority();
  }

  private Reading current() {
    return Reading.exact(offsetMillis);
  }

  private Reading ownGuess() {
    return ownMachine().minus(gapMillis);
  }

  /** Reads both clocks in one millisecond, as a stall between them would look like a step back. */
  private Reading ownMachine() {
    while (true) {
      long atMillis = monotonicMillis();
      long shown = machine.wallMillis();
      if (monotonicMillis() == atMillis) {
        return Reading.exact(shown - atMillis);
      }
    }
  }
}
