/** A check of the product's promises that knows only its public interfaces. */
@NullMarked
package io.tidewater.chaos;

import org.jspecify.annotations.NullMarked;
