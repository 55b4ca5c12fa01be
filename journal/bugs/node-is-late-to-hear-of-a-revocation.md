# A node took a revoked token after a pause or an outage, and a sequencer asked no peer

- **Found by:** an independent test under faults, by a model.
- **How it showed:** A node was paused while `token --revoke-subject` ran. When it woke, the token read a later row there, and saved one. After an outage of the bucket, it sold for up to 4 s more.
  And a sequencer that could not read `revoked` took it for as long as that lasted, while its peers refused it.
- **Cause:** A request never looked at the age of the node's list. And a node asked only peers that it had dialled, which the sequencer of all lanes has none of.
- **Fix:** `access::news` keeps that age, and a peer tells the age of its own.
  - Past 10 s, a new request first waits up to 500 ms for a read of the list and the identity.
  - If the node has not been running, it also refuses each use of a token as `unavailable` until it has news, for 10 s at most. That covers open sessions.
  - A node without a dialled link asks the cluster's members.
- **Not taken:** Refusing for as long as the list is stale. A fault of that one object would then stop every sale.
- **Tests:** `test_a_node_that_slept_through_a_revocation_saves_nothing_for_it`, `test_so_it_does_on_a_sequencer_that_cannot_read_the_list`, and those in `news.rs`. The read before a request has `a_request_does_not_get_in_on_a_stale_list_while_the_bucket_answers`.
- **Cost:** Each check of a token reads the clock once more. While no node can read the list, each HTTP request with a token waits up to 500 ms.

**A further cost,** measured by an independent check, by a model: while `revoked` hangs for all nodes, interactive sales on one shop fell from 14.5 a second to 1.3, and none failed. Waiting less often would let a revoked token in just after an outage, so the wait stays.

## What a node let in during an outage

- **Found by:** an independent test of the operator's commands, by a model.
- **How it showed:** The bucket failed just after a revocation. Commits that the token sent in the outage's last second waited in the node, and were saved.
- **Cause:** A node that heard nothing went by its last list, and nothing checks a waiting commit again.
- **Fix:** A node that has read neither `revoked` nor `identity` for 6 s, and has no news from a peer, counts as paused. So it refuses tokens once its news is 10 s old. While it is behind, it reads both each second. A fault of one of the two objects still stops no sale.
- **Tests:** `test_a_commit_that_waits_out_an_outage_is_not_saved_for_a_token_that_ended_in_it`. `a_node_keeps_its_last_list_except_around_a_pause_or_an_outage` replaces a test that demanded the old behaviour.
- **Cost:** From about 8 s into such an outage, reads with a token get `unavailable`, cached ones at an LSN too. Those without a token did so already. Open sessions go on up to a second after the bucket. A new node without its bucket sells nothing among nodes that are all of 0.5: a review by a model saw 27 of 53 sales refused there in 25 s. That stays, as nothing can tell such a node of a revocation, and it would save commits after the command had succeeded.
- **A review of the fix,** by another model, found that while `revoked` hung, one late read of `identity` refused all tokens for 10 s. The read of each second dropped the identity along with the list that hung. Each answer now counts by itself (`a_list_that_hangs_does_not_hide_that_the_identity_can_be_read`).

## A hub of 0.5

- **Found by:** the same test.
- **How it showed:** A new node without its bucket went on taking a revoked token, though a new peer had the list.
- **Cause:** It asked only the node that it was linked to, and 0.5 lacks the route.
- **Fix:** When that fails, it asks one of the other members.
- **Test:** `test_a_node_without_the_bucket_asks_its_peers_which_tokens_have_ended`.
- **Cost:** One more call a second from such a node.
