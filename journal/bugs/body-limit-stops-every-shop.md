# A proxy's limit on bodies stopped every shop

Behind a proxy that refuses bodies over 1 MiB, a node passed its trial, whose bodies had 32 KiB. Once a flush was too large it got 413, which counted as a passing fault. Each new try had more commits, up to one put of 167 MB, and in the end the whole lane was `overloaded`.

| option | |
|---|---|
| Cut a large flush into several segments | Not built. It must guess the size before compression, and a bulk load would reach each level sooner. |
| Halve the parts after a 413 | Not built. A slot can have 4 MiB and cannot be halved. |
| **Parts of 8 MiB, and a put of 10 MiB at start** | Chosen. Blocks are shared out after compression, so a part that hangs gets a new key without being compressed again. |

413 and `EntityTooLarge` are now wrong settings: they are not repeated, and the message names the limit. Merges keep their steps of 64 MiB, because a segment's root lists every part and is written again at each step. So a limit between the two sizes stops merges and retention, and the log says why, but sales go on.

The cost is 10 MiB for each start of a node. The node waits 2 s for the answer at most, so on a thin link a proxy that reads the whole body first is not found out.

Tests: `no_put_of_a_flush_is_larger_than_the_one_that_a_node_tries_at_start`, `a_store_that_would_refuse_a_flush_for_its_size_is_unfit`.
