# One large read never crossed a thin link

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** `replica --once` made no first copy of 1.7 MB over a steady 2 Mbit/s.
- **Cause:** A read of up to 2 MiB had 11 s, and a ping behind it 4 s.
- **Fix:** Large reads have connections of their own, on which pings may wait. The time in which their bytes arrive does not count against any of them. The client's session tells of a dead node in place of the pings.
- **Test:** `an_answer_is_waited_for_while_it_arrives_and_no_longer_than_usual_after_that`, and `test_so_does_the_commands_export`.
- **Second fix:** A read that broke after the timeout was not tried again. As for an import, the time of two broken transfers now does not count. The test is `a_large_read_that_breaks_after_its_timeout_is_sent_again`.
- **What is left, by reading:** The pages that come with a view's first round trip still have a fixed time.
- **Cost:** One more connection to a node, with frames of 16 KiB in place of 1 MiB. A read whose bytes keep coming may outlast the client's timeout.
