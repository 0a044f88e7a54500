/** Relays jobs from a table in PostgreSQL to a cluster. docs/using/outbox.md describes it. */
@NullMarked
package io.tidewater.cli.outbox;

import org.jspecify.annotations.NullMarked;
