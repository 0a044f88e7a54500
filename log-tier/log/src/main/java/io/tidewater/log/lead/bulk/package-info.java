/** Operations on many jobs at once, such as purges, redrives and exports, in bounded steps. */
@NullMarked
package io.tidewater.log.lead.bulk;

import org.jspecify.annotations.NullMarked;
