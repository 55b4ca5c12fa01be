# A session's Finish was answered after 14 s

**Found by** an independent check of clients' requests, by a model.

**How it showed.** With a read of its attempt under way and a bucket that hung, a `Finish` took up to 14 s, where the limit is 10.

**Cause.** It waited for the read, and its commit or confirmation then started a deadline of its own.

**Fix.** One deadline covers all of it, from the call's arrival.

**Test.** `a_finish_that_waits_for_a_read_of_its_attempt_keeps_its_own_deadline`. **Cost.** Such a commit has less time, and so is more often unknown.
