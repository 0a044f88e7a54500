/**
 * One node as a process: its settings, and the life cycle that joins storage, threads and sockets.
 */
@NullMarked
package io.tidewater.server;

import org.jspecify.annotations.NullMarked;
