/** A real one-node cluster inside an application's tests. */
@NullMarked
package io.tidewater.embedded;

import org.jspecify.annotations.NullMarked;
