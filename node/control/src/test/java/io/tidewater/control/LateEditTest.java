package io.tidewater.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest.ChangePolicy;
import io.tidewater.protocol.message.ControlRequest.Edit;
import io.tidewater.protocol.message.ControlRequest.PutLimit;
import io.tidewater.protocol.message.ControlRequest.SetDuty;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A copy of an edit that arrives after a later edit of the same thing does not undo it. */
class LateEditTest {
  private static final TypeName MAIL = new TypeName("default", "mail");
  private static final Edit REMEMBER =
      new ChangePolicy(1, MAIL, new PolicyChange(Policy.EMPTY.withRemember(5L), List.of()));

  private final TestCluster cluster = TestCluster.founded(1, 5);

  static Stream<Arguments> edits() {
    return Stream.of(
        Arguments.of(REMEMBER, new ChangePolicy(1, MAIL, PolicyChange.DELETE)),
        Arguments.of(new PutLimit(1, "a", new Limit(0, 1)), new PutLimit(1, "a", null)),
        Arguments.of(
            new SetDuty(1, 5, ClusterMap.Duty.DRAINING),
            new SetDuty(1, 5, ClusterMap.Duty.ACTIVE)));
  }

  @ParameterizedTest
  @MethodSource("edits")
  void itIsRefusedByThisLeaderAndByTheNext(Edit first, Edit later) {
    Edit copy = make(first);
    make(later);
    assertStale(send(4, copy));
    for (int node = 1; node <= 5; node++) {
      cluster.machine(node).crash();
      cluster.machine(node).start();
    }
    cluster.awaitSteady();
    assertStale(send(4, copy));
  }

  @Test
  void anOldMapWillDoForWhatHasNotChangedSince() {
    Edit copy = make(REMEMBER);
    assertThat(send(4, copy)).isInstanceOf(ControlReply.class);
    Edit other = new PutLimit(1, "a", new Limit(0, 1));
    assertThat(send(4, other.knowing(requireNonNull(copy.knownVersion()))))
        .isInstanceOf(ControlReply.class);
  }

  @Test
  void aStaleEditTakesNoTurnInTheLog() {
    Edit copy = make(REMEMBER);
    make(new ChangePolicy(1, MAIL, PolicyChange.DELETE));
    long version = cluster.map().version();
    assertStale(send(4, copy));
    assertThat(cluster.map().version()).isEqualTo(version);
  }

  @Test
  void aConfirmedEditThatChangedNothingDoesNotUndoOneInTheSameDraft() {
    RecentEdits edits = new RecentEdits();
    Draft draft = new Draft(cluster.map());
    long known = cluster.map().version();
    Edit delete = new ChangePolicy(1, MAIL, PolicyChange.DELETE).knowing(known);
    assertThat(edits.admit(delete, draft)).isTrue();

    assertThat(edits.admit(REMEMBER.knowing(known), draft)).isTrue();
    draft.putPolicy(MAIL, Policy.EMPTY.withRemember(5L), 0);
    assertThat(edits.admit(delete, draft)).isFalse();
  }

  /** Returns the copy that took effect. */
  private Edit make(Edit edit) {
    for (int tries = 0; tries < 10; tries++) {
      Edit copy = edit.knowing(cluster.node(2).map().version());
      if (send(2, copy) instanceof ControlReply) {
        return copy;
      }
    }
    throw new AssertionError("never taken: " + edit);
  }

  private Reply send(int node, Edit edit) {
    return cluster.ask(node, _ -> edit);
  }

  private static void assertStale(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Refusal.Rejected.class, it -> assertThat(it.code()).isEqualTo(Edit.STALE));
  }
}
