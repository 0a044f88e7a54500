/** The data directory and the index on a real file system. */
@NullMarked
package io.tidewater.server.storage;

import org.jspecify.annotations.NullMarked;
