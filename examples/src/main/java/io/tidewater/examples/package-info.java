/**
 * Small programs that use the Java client. Each takes a node's {@code host:port} as its argument.
 */
@NullMarked
package io.tidewater.examples;

import org.jspecify.annotations.NullMarked;
