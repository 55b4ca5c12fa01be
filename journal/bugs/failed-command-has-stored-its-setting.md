# `retention` exited with 1 after it had stored its setting

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The bucket failed just after the put. The command's message and exit code were those of a run that had changed nothing, and history then expired.

**Cause.** The commands that open the bucket had no unknown outcome.

**Fix.** If the bucket fails during a change, `retention`, `lanes`, `token` and `upgrade --finish` exit with 3, and say that it may have taken effect. The first fix left `token` out, which an independent check then showed for `--rotate`.

**Test.** `a_setting_that_may_be_stored_has_an_unknown_outcome`.

**Cost.** None.
