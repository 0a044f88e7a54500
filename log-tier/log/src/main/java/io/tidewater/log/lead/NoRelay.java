package io.tidewater.log.lead;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Stands for the relay in a standby's shard, of which no dispatcher has any job. */
public final class NoRelay implements ShardLeader.Listener {
  @Override
  public boolean isDispatched(long sequence) {
    return false;
  }

  @Override
  public boolean mayBeDispatched(long sequence) {
    return false;
  }

  @Override
  public boolean refer(JobRef job, Outcome outcome, Consumer<Outcome.Status> done) {
    return false;
  }

  @Override
  public boolean hasShortLeasesFrom(long hash) {
    return false;
  }

  @Override
  public void foundLeased(JobRef job) {}

  @Override
  public void forEachOldestDue(ObjLongConsumer<TypeName> visitor) {}

  @Override
  public void recallBuffered() {}

  @Override
  public void revokeFrom(long hash) {}

  @Override
  public void rescan() {}

  @Override
  public void stopped() {}

  @Override
  public void added(JobRef job) {}

  @Override
  public void changed(@Nullable JobRef before, JobRef after) {}

  @Override
  public void removed(long sequence, @Nullable JobRef before) {}

  @Override
  public void evicted(JobRef job) {}

  @Override
  public void spillingPlain(TypeName name, long lastSequence) {}
}
