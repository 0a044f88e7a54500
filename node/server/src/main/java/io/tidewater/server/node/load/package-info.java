/** What a busy node holds back, and whose turn comes next. */
@NullMarked
package io.tidewater.server.node.load;

import org.jspecify.annotations.NullMarked;
