# A large answer to SQL was cut short

**Found by** a test that failed now and then, and explained by an independent test of the guards, by a model.

**How it showed.** On a node of 1 GiB, clients that were a second late to read 7 MB lost their connections, or others got `OVERLOADED`.

**Cause.** An answer left as one frame, so all of it counted as a buffer. That budget is for small answers, and is full at 16 MiB.

**Fix.** An answer of over 256 KiB counts as a transfer, as an export does, and leaves in pieces. A client is closed only if that budget is full and it has not read for 5 s.

**Test.** `test_large_answers_wait_for_clients_that_are_late_to_read`. **Cost.** One copy of a large answer. Not measured.
