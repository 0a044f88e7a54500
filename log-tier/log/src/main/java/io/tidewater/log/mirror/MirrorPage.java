package io.tidewater.log.mirror;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What comes with the new records of one pull.
 *
 * @param statuses of those records
 * @param finished records of finished jobs, which only ever add
 * @param delta an encoded {@link Delta}; null until the new records reach the shard's end
 * @param spare a number among the new records' that the primary has left out, under which the
 *     standby stages the delta. It has none of its own
 * @param moment present if the standby now has all that makes the shard as it was at one moment
 * @param mends those of the {@link Ask#damaged} records that the primary has whole; null for none
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record MirrorPage(
    Cursor next,
    List<JobRef> statuses,
    List<Note> finished,
    byte @Nullable [] delta,
    long spare,
    @Nullable Moment moment,
    @Extension(value = 7105, advisory = true) @Nullable List<byte[]> mends) {
  static final Codec<MirrorPage> CODEC = Codec.of(MirrorPage.class);

  /**
   * That of a snapshot.
   *
   * @param mapVersion every edit of the settings that was confirmed by then is in this map
   * @param isLast the primary is closed, and will confirm no more
   */
  public record Moment(long mapVersion, boolean isLast) {}
}
