package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Position;
import io.tidewater.platform.SetAside;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each invariant can fail. The simulator shows that none does. */
class GroupStoreTest {
  private final GroupStore store = new GroupStore(1);

  @BeforeEach
  void commitTwoOfThreeEntriesInTermFive() {
    store.save(HardState.NEW.voting(5, 2));
    for (int i = 0; i < 3; i++) {
      store.append(entryOf(5));
    }
    store.commitThrough(2);
  }

  @Test
  void termsAndVotesNeverGoBack() {
    assertBreaks("the term never falls", () -> store.save(HardState.NEW.voting(4, 2)));
    assertBreaks("votes once in a term", () -> store.save(HardState.NEW.voting(5, 3)));
    assertBreaks("terms never fall along the log", () -> store.append(entryOf(4)));
    assertBreaks("terms never fall along the log", () -> store.append(entryOf(6)));
  }

  @Test
  void whereATermEndedOutlivesTheLogAndARestart() {
    store.save(HardState.NEW.voting(6, 2));
    store.append(entryOf(6));
    assertThat(store.termEnds()).containsExactly(new Position(5, 2));
    store.commitThrough(4);
    store.startFrom(new Checkpoint(9, 6, Membership.stable(List.of(1)).encode()));

    Replay replay = new Replay();
    replay.accept(store.stateRecord(), 0, 0);
    GroupStore restarted = replay.toStore(1, 0);
    assertThat(restarted.termEnds()).contains(new Position(5, 3));
    assertThat(savedBy(restarted).termEnds()).contains(new Position(5, 3));
  }

  @Test
  void earlierReleasesCanReadTheControlGroupAndAShardThatHasNotStarted() {
    GroupStore control = new GroupStore(SetAside.CONTROL_GROUP);
    control.save(HardState.NEW.voting(5, 2));
    control.startFrom(new Checkpoint(2, 5, Membership.stable(List.of(1)).encode()));

    for (GroupStore each : List.of(control, store)) {
      assertThat(each.termEnds()).isNotEmpty();
      assertThat(savedBy(each).termEnds()).isNull();
    }
  }

  @Test
  void theOldestTermEndsStayUntilTheyAreAppliedAndLetGo() {
    for (int term = 6; term <= 1_000; term++) {
      store.save(HardState.NEW.voting(term, 2));
      store.append(entryOf(term));
      store.commitThrough(store.log().last());
    }
    store.forgetOldTerms();
    assertThat(store.termEnds())
        .hasSize(64)
        .startsWith(new Position(5, 3))
        .endsWith(store.log().end());

    while (store.applied() < store.commit()) {
      store.markApplied(store.applied() + 1);
    }
    store.forgetOldTerms();
    assertThat(store.termEnds()).hasSize(16).endsWith(store.log().end());
  }

  @Test
  void onlyDamageTakesACommittedEntry() {
    assertBreaks("what is committed is in the log", () -> store.commitThrough(4));
    assertBreaks("a committed entry is never replaced", () -> store.truncateAfter(1));
    store.commitThrough(1);
    assertThat(store.commit()).isEqualTo(2);
    store.loseEntriesAfter(1);
    assertThat(store.commit()).isEqualTo(1);
    assertThat(store.hardState().lostEntries()).isTrue();
  }

  @Test
  void anEntryIsAppliedInOrderOnceItIsCommittedAndStoredOnceItIsOnDisk() {
    assertBreaks("applied in order", () -> store.markApplied(2));
    store.markApplied(1);
    assertBreaks("positions in order", () -> store.markStored(1));
    for (int position = 1; position <= 3; position++) {
      store.entryWritten(position);
    }
    store.writeSucceeded(false);
    store.markStored(1);
    assertBreaks("positions in order", () -> store.markStored(2));
    store.markApplied(2);
    assertBreaks("applied in order", () -> store.markApplied(3));
    assertBreaks("an applied entry stays", () -> store.loseEntriesAfter(1));
  }

  private static HardState.Saved savedBy(GroupStore store) {
    return HardState.Saved.CODEC.decode(store.stateRecord().data());
  }

  private static Entry entryOf(long term) {
    return new Entry(term, Entry.Kind.NO_OP, Entry.NO_DATA);
  }

  private static void assertBreaks(String invariant, Runnable step) {
    assertThatThrownBy(step::run).hasMessageContaining(invariant).hasMessageContaining("group 1");
  }
}
