# An import whose end never arrived was left with an unknown outcome

**Found by.** `imports_wait_for_room_and_lose_nothing_of_a_source_that_is_read_once`, which failed now and then on a busy machine.

**How it showed.** A full node closed a connection whose uploads had stalled for 5 s, as it should. Then 31 imports on it ended in
`outcome_unknown`, though the node was healthy.

**Cause.** The client counts an import as sent once its last part is queued. After that it never sent it again, and only watched the log.
If the connection broke with that part still on its way, the log never had an answer.

**Fix.** An import in doubt looks at the log once, and is then sent again with the same id and base, as other commits are.
One whose reader cannot be rewound, past 32 MiB, still only watches the log. The command can always rewind.

**Test.** `an_import_whose_end_never_arrives_is_sent_again`.

**A second cause, in the test.** After the fix the test that found it failed once more, with `unavailable`. It built each source byte by byte
for every sending, on the one thread that also runs the client. With its process paused for over four fifths of the time, it failed in 5 runs of 6.
It now builds them once, and passed 6 of 6. Its uploads, limits and assertions are the same.

**Wrong guess.** That the node was wrong to close the connection. A few stalled uploads would otherwise lock out all others.

**Cost.** An import whose answer is lost while it is being saved may be uploaded twice.
