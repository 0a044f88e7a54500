# A refused PostgreSQL URL was printed with its password

**Fixed.** An independent, model-run check of 0.5.0's assumptions about other software found it. With an unescaped `/` in the password, `outbox init` and `outbox run` printed the whole URL.

**Cause.** The JDBC driver logs a URL that it refuses, through `java.util.logging`. The same mistake had two more forms: a password such as `12/abc` passed for a port and a database, which errors name, and a URL given without `--postgres` was quoted as an unmatched argument.

**Fix.** The driver's logger is off. A URL with an `@` past its hosts is refused, unless that is in a parameter's value, and the error says to percent-encode. Usage errors cut a PostgreSQL URL off after its scheme.

**Tests.** `OutboxTest.noMistakeInAUrlOrItsOptionPrintsThePassword`, `DatabaseTest`.

**Cost.** An `@` in a database's name must be written `%40`.
