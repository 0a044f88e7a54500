/** Lets the jobs of an order key start in turn. */
@NullMarked
package io.tidewater.log.lead.order;

import org.jspecify.annotations.NullMarked;
