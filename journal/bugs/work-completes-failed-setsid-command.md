# `work` completed the job of a failing command that used `setsid`

**Found by** an independent, model-run test.

**How it showed.** `bash -c "cd / && setsid PROGRAM"` completed its job whatever the program did, and a Python command that called `setpgrp()` always failed. Both had worked on 0.3.0.

**Cause.** 561c2d77 made each command the leader of a session. There `setsid` forks and exits 0, and `setpgid` is refused.

**Fix.** A small `bash` leads the session, and waits for the command. Unlike `dash`, it passes on variables with odd names.

**Test.** `CommandProcessesTest.aCommandThatStartsItsOwnSessionKeepsItsExitCode`. The reproduction failed before the fix, but this test was not seen to.

**Cost.** One more process for each job, not measured. A command's parent is no longer `work`, so the tests that signal `work` look one level further up.
