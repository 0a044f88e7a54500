package io.tidewater.log.store.finished;

import java.util.List;

/**
 * A source leaves out of a copy the records that damaged ones may have replaced, but only once it
 * knows of the damage. This says since when it has. The asker passes it from each page to its next
 * request.
 *
 * @param node the source
 * @param tables the IDs of those that it knew to be damaged
 * @param from the first record that it sent knowing that
 */
public record Screening(int node, List<Long> tables, long from) {}
