# The HTTP API refused a policy that was sent back as it was read

**Cause.** A reply has the name, the values in force and `own`, and a `PUT` took only bare fields.

| Option | Verdict |
|---|---|
| Take the values in force | It pins inherited ones |
| Take only `own` | It ignores an edit of the others |
| Take what differs from the present policy | A default that has changed since the read looks like an edit, and is pinned. A resend of an edit of `own` undoes it |
| Refuse a reply that is out of date | A resend fails, and so does putting back a saved copy |
| Give each reply a checksum of each field | Chosen. The edits follow from the body alone, so a resend does the same |

**Cost.** Each policy in a reply has 80 more characters, as `as_read`.

**Tests.** `HttpControlsTest`, and `TokensTest` for a queue's admin who sends back a quota.
