# A bucket whose clock was set back counted as put back

- **Found by:** an independent check of clients' records under faults, by a model.
- **How it showed:** The S3 server's clock was 30 s ahead, and was corrected. After two nodes had restarted, every named consumer got `diverged`. Release 0.5 passed.
- **Cause:** [Our fix for a way back with all dates](way-back-with-dates-is-unnoticed.md) ordered witnesses by their dates.
- **Fix:** A witness's key has the nonce of the first in its line, and its own number in that line. Within a line, those are compared. A copying starts a new line, and so does a node of 0.5. Between lines the dates still decide: my first version took any other line for a later one, and a review put a snapshot back twice unnoticed.
- **Tests:** `witnesses_keep_their_order_whatever_the_buckets_clock_does` and `a_nodes_note_shows_each_way_back_to_an_earlier_witness`.
- **Cost:** None. A clock that is set back just as a new line begins still asks for one needless confirmation.
