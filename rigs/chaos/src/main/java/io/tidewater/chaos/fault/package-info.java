/** Real nodes, and what is done to them. */
@NullMarked
package io.tidewater.chaos.fault;

import org.jspecify.annotations.NullMarked;
