/** An HTTP/1.1 server with bounded memory, which knows nothing of jobs. */
@NullMarked
package io.tidewater.gateway.http;

import org.jspecify.annotations.NullMarked;
