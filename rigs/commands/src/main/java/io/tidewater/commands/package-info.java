/** The commands that run rigs. */
@NullMarked
package io.tidewater.commands;

import org.jspecify.annotations.NullMarked;
