# No alert watched the outbox, and its metrics hung with the database

**Fixed.** An independent, model-run reading of 0.5.0 found that the manual asked for an alert which `deploy/alerts.yml` lacked. A scrape also waited for up to a minute on a frozen PostgreSQL, behind all earlier scrapes, so `database_up` never showed 0.

**Fix.** Four rules, with runbooks. Scrapes share one count of the rows, and wait five seconds for it.

**Tests.** `deploy/alerts-test.yml`, `OutboxUpkeepTest.metricsAnswerWhileTheDatabaseDoesNot`.
