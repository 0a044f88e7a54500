package io.tidewater.model.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Call.Taker;
import io.tidewater.model.history.Call.Upset;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Written histories on either side of each excuse that the model makes for the product. */
final class ExcusesTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final Answer NOTHING = new Answer.Offers(List.of());

  private final List<Exchange> history = new ArrayList<>();

  @Test
  void aListingMayLackAJobThatAStoppingWorkerCouldHaveLeased() {
    set(Field.CONCURRENCY);
    enqueue("a", "t", null, 0);
    listBesideIdleWorkerOf("t");
    judge();
  }

  @Test
  void butNotADelayedOne() {
    set(Field.CONCURRENCY);
    enqueue("a", "t", null, 60_000);
    listBesideIdleWorkerOf("t");
    assertLastAnswerIsWrong();
  }

  @Test
  void norAPausedOne() {
    set(Field.PAUSED);
    enqueue("a", "t", "k", 0);
    listBesideIdleWorkerOf("t");
    assertLastAnswerIsWrong();
  }

  @Test
  void norABlockedOne() {
    enqueue("a", "u", "k", 0);
    enqueue("b", "t", "k", 0);
    listBesideIdleWorkerOf("t");
    assertLastAnswerIsWrong();
  }

  @Test
  void norOneOfAnotherType() {
    enqueue("a", "t", "k", 0);
    listBesideIdleWorkerOf("u");
    assertLastAnswerIsWrong();
  }

  @Test
  void aRestoredClusterCountsItsOwnStarts() {
    startTwoAtRateOfOneAround(Upset.RESTORE);
    judge();
  }

  @Test
  void butARateHoldsThroughASalvage() {
    startTwoAtRateOfOneAround(Upset.SALVAGE);
    assertLastAnswerIsWrong();
  }

  @Test
  void aRunningTypeMayLeaveItsPoolsLastSlotFree() {
    runOneOfTwoBesideAnotherType();
    add(4_000, 1_100, poll(Taker.WORKER, null, 1_100), NOTHING);
    judge();
  }

  @Test
  void butNotTwoSlots() {
    runOneOfTwoBesideAnotherType();
    add(4_000, 1_100, poll(Taker.WORKER, null, 1_100), NOTHING);
    add(4_000, 1_100, poll(Taker.WORKER, null, 1_100), NOTHING);
    assertThatExceptionOfType(Mismatch.class).isThrownBy(this::judge);
  }

  @Test
  void norASlotOfAnotherPool() {
    add(0, 10, poll(Taker.POLLER, null, 10), NOTHING);
    add(0, 10, poll(Taker.POLLER, null, 10), NOTHING);
    runOneOfTwoBesideAnotherType();
    add(4_000, 1_100, poll(Taker.POLLER, null, 1_100), NOTHING);
    assertLastAnswerIsWrong();
  }

  @Test
  void aLookUpMayShowAnExtensionWhoseResendIsStale() {
    lookUpInsideStaleShortening(1_100);
    judge();
  }

  @Test
  void butTheLeaseMustBeOverByTheResend() {
    lookUpInsideStaleShortening(150);
    assertLastAnswerIsWrong();
  }

  @Test
  void aJobThatAStoppingWorkerGaveBackUnseenMayStartBeforeALaterExpiry() {
    offerAfterStoppedWorkerAndExpiryOf(60_000);
    judge();
  }

  @Test
  void butNotAfterIt() {
    offerAfterStoppedWorkerAndExpiryOf(1_000);
    assertLastAnswerIsWrong();
  }

  private void lookUpInsideStaleShortening(long answeredAfterMillis) {
    enqueue("a", "t", null, 0);
    Answer.Offers offers = offer("a");
    add(3_000, 10, poll(Taker.POLLER, null, 0), offers);
    var name = new Name("q", "a");
    long endsAt = START_MILLIS + 3_727;
    var view =
        new Answer.View(
            name, "t", "a", "key", Answer.Shown.LEASED, 1, endsAt, "", Standing.NONE, null, null);
    add(3_540, 10, new Call.LookUp(name, 0), new Answer.Jobs(List.of(view)));
    var shortening = new Call.Report(offers.offers().getFirst(), Call.Action.EXTEND, 200L, "");
    add(3_500, answeredAfterMillis, shortening, new Answer.Stale());
  }

  private void offerAfterStoppedWorkerAndExpiryOf(long millis) {
    set(Field.CONCURRENCY);
    enqueue("a", "t", null, 0);
    add(3_000, 30, poll(Taker.WORKER, "t", 30), NOTHING);
    add(
        4_000,
        10,
        new Call.SetPolicy("q", "*", Field.EXPIRES, List.of(millis), "q"),
        new Answer.Ok());
    add(9_000, 10, poll(Taker.POLLER, null, 0), offer("a"));
  }

  private void listBesideIdleWorkerOf(String type) {
    add(3_000, 30, poll(Taker.WORKER, type, 30), NOTHING);
    var filter = new Call.Filter("q", "t", null, null, 0, Long.MAX_VALUE);
    add(3_010, 10, new Call.Listing(false, filter), new Answer.Jobs(List.of()));
  }

  private void startTwoAtRateOfOneAround(Upset upset) {
    set(Field.RATE);
    enqueue("a", "t", null, 0);
    enqueue("b", "t", null, 0);
    add(3_000, 10, poll(Taker.POLLER, null, 0), offer("a"));
    add(3_100, 100, new Call.Disturb(upset), new Answer.Ok());
    add(3_300, 10, poll(Taker.POLLER, null, 0), offer("b"));
  }

  private void runOneOfTwoBesideAnotherType() {
    enqueue("a", "t", null, 0);
    enqueue("b", "t", null, 0);
    enqueue("c", "u", null, 60_000);
    add(3_000, 10, poll(Taker.WORKER, null, 30), offer("a"));
  }

  private void set(Field field) {
    prepare(new Call.SetPolicy("q", "*", field, List.of(1L), "q"), new Answer.Ok());
  }

  private void enqueue(String id, String type, @Nullable String orderKey, long delayMillis) {
    var name = new Name("q", id, orderKey);
    prepare(
        new Call.Enqueue(name, type, id, delayMillis, null, false, Standing.NONE),
        new Answer.Saved());
  }

  private void prepare(Call call, Answer answer) {
    add(100L * history.size(), 10, call, answer);
  }

  private void add(long atMillis, long millis, Call call, Answer answer) {
    long startNanos = (START_MILLIS + atMillis) * 1_000_000;
    history.add(
        new Exchange(history.size(), startNanos, startNanos + millis * 1_000_000, call, answer));
  }

  private void judge() {
    Model.check(history, 1, _ -> {});
  }

  private void assertLastAnswerIsWrong() {
    assertThatExceptionOfType(Mismatch.class)
        .isThrownBy(this::judge)
        .satisfies(wrong -> assertThat(wrong.exchange()).isEqualTo(history.getLast()));
  }

  private static Call poll(Taker taker, @Nullable String type, long waitMillis) {
    return new Call.Poll("q", type, 1, waitMillis, null, null, taker);
  }

  private static Answer.Offers offer(String id) {
    return new Answer.Offers(
        List.of(new Answer.Offer(new Name("q", id), "t", id, 1, null, 30_000, id, null, null)));
  }
}
