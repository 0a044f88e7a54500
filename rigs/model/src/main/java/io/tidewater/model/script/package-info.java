/** Scripts: drawing them, playing them through a door, and shrinking those that fail. */
@NullMarked
package io.tidewater.model.script;

import org.jspecify.annotations.NullMarked;
