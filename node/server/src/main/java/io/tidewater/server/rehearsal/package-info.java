/** Nodes in a simulated world, which a server runs beside its own node to warm the JVM. */
@NullMarked
package io.tidewater.server.rehearsal;

import org.jspecify.annotations.NullMarked;
