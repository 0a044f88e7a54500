package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.embedded.EmbeddedTidewater;
import io.tidewater.protocol.ClosedForRestore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A restore that has found the cluster empty and open, and then stands still while another run of
 * it gets ahead. This lies in the client's package, to stop a restore at that point.
 */
@Timeout(120)
class OverlappingRestoresTest {
  @AutoClose private final EmbeddedTidewater fresh = EmbeddedTidewater.start();
  private final Admin admin = fresh.client().admin();
  private byte[] backup = {};

  @BeforeEach
  void backUpOneJob() throws IOException {
    try (var old = EmbeddedTidewater.start()) {
      old.client().enqueue("t", "");
      old.client().admin().changePolicy("default", "*", new PolicyEdit().concurrency(5));
      old.client().admin().changePolicy("mail", "urgent", new PolicyEdit().paused(false));
      var out = new ByteArrayOutputStream();
      old.client().admin().backups().write(out, _ -> {});
      backup = out.toByteArray();
    }
  }

  private Backups.Load begin() throws IOException {
    return admin.backups().loadOf(new ByteArrayInputStream(backup), /* merge= */ false);
  }

  @Test
  void doesNotOpenTheClusterThatTheOtherIsLoading() throws IOException {
    Backups.Load late = begin();

    begin()
        .run(_ -> {
          assertThatThrownBy(() -> late.run(_ -> {})).isInstanceOf(TidewaterException.class);
          assertThatThrownBy(() -> admin.lookUp("any")).hasMessage(ClosedForRestore.REASON);
        });

    assertThat(admin.purge(Selections.all()).run()).isOne();
  }

  @Test
  void loadsNothingOnceTheOtherHasFinished() throws IOException {
    Backups.Load late = begin();
    begin().run(_ -> {});
    admin.purge(Selections.all()).run();

    assertThatThrownBy(() -> late.run(_ -> {})).hasMessageContaining("has finished");

    assertThat(admin.purge(Selections.all()).run()).isZero();
  }

  @Test
  void leavesTheClusterToAProducerThatGotIn() throws IOException {
    Backups.Load late = begin();
    fresh.client().enqueue("t", "");

    assertThatThrownBy(() -> late.run(_ -> {})).hasMessageContaining("has jobs");

    assertThat(admin.purge(Selections.all()).run()).isOne();
  }

  @Test
  void liftsNoPauseThatIsSetMeanwhile() throws IOException {
    Backups.Load late = begin();
    admin.changePolicy("default", "*", new PolicyEdit().paused(true));

    late.run(_ -> admin.changePolicy("mail", "*", new PolicyEdit().paused(true)));

    assertThat(admin.topology().policyOf("default", "t").paused()).isTrue();
    assertThat(admin.topology().policyOf("mail", "urgent").paused()).isTrue();
  }
}
