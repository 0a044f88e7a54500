/** What a replica remembers: its entries, its voters and its hard state. */
@NullMarked
package io.tidewater.consensus.state;

import org.jspecify.annotations.NullMarked;
