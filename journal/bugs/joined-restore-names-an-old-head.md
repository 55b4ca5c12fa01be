# A restore that was sent again conflicted with an old head

- **Found by:** a review of the design, by a model.
- **How it showed:** The conflict named LSN 3, although LSN 4 had been acknowledged before that sending.
- **Cause:** It joined the first sending's job, which had read the head earlier.
- **Fix:** A request that has joined a job does not take an error that names a head. The next job answers it.
- **Test:** `a_later_request_shares_a_result_but_no_head_from_before_it_came`.
- **Not chosen:** To share no failure at all. A job that outlasts each request and then meets damage would never say so.
- **Cost:** One more read of the head, in that case only.
