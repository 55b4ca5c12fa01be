# A consumer that was past the head looked up to date

- **Found by:** a review of the code, by a model.
- **How it showed:** After a bucket was put back, `fencepost consumers` gave a lag of 0 for a kept consumer whose feed could only fail.
- **Cause:** The lag is the head less the cursor, and stopped at 0.
- **Fix:** The command shows `diverged` for such a cursor. So do the status and its page, which list such consumers first. The metrics have `fencepost_consumer_diverged`, since any number in the place of the lag would be untrue.
- **Test:** `a_consumer_that_is_past_the_head_does_not_look_up_to_date`. It fails with the command's fix taken out. No test covers the page.
- **Cost:** One more series for each of up to 100 consumers.
