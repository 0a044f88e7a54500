/** Programs to copy into an application. docs/using/recipes.md explains each. */
@NullMarked
package io.tidewater.recipes;

import org.jspecify.annotations.NullMarked;
