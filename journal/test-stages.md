# Compile once, and test in three stages

## The problem

`mvn verify` made each module wait for the tests of those that it uses, and ran tests that go by the wall clock beside seeded ones that take every core. It took 19 to 22 minutes.
`ChaosCommandTest` and `HttpServerTest` had each failed a run, and their files were deleted with the test.

## Options

| Option | Why not |
|---|---|
| A second Maven run in the same reactor | Maven 3.8 resolves a sibling only if the same run has compiled it, and then to its classes and not its shaded jar |
| JUnit's console launcher over class paths | Each module's JVM flags and exclusions would be written twice |
| **Install, and then run Surefire for each module** | Chosen. It writes the jars to the local repository, so two checkouts must not run `./test` at once |

`scripts/test-modules` runs the seeded modules side by side, then those on the wall clock, and then the two that judge times, one class at a time. No limit changed. It fails if a module with tests is in no stage.

## What it showed

- The examples' test of an application's own Netty had been getting that Netty from the modules that are shaded. Against the installed jars there was none, so the test now declares it.
- The kept files of a timed-out `SalvagedJobsTest` showed every step done in order, with 10 to 15 s for each command, at a load average of 130.
- In that run `TokensTest` got `unknown` for outcomes that should be `stale`. It passed alone, and was not traced.
