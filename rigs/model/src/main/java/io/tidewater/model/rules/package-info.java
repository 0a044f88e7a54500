/** The manual as a program. {@code Life} has the rules, and {@code Model} applies them. */
@NullMarked
package io.tidewater.model.rules;

import org.jspecify.annotations.NullMarked;
