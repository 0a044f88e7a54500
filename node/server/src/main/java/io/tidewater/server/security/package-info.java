/** TLS, tokens, and the one place where rights are enforced. */
@NullMarked
package io.tidewater.server.security;

import org.jspecify.annotations.NullMarked;
