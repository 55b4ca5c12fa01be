# A quiet shop takes no turn

Each sale in SQL asked the sequencer for a turn, waited for the grant, committed and released. An ordinary shop makes three sales a second, so nearly every turn kept nobody out.

| option | |
|---|---|
| The home keeps its turn until another writer asks | Not built. Each kept turn must be renewed, its chain and base must advance, and it needs a message to take it back. Every other writer of a quiet shop would wait for that, or for the lapse if the home has died. |
| **No turn until there is a rival** | The sale runs on the replica's head, and its commit is its only message. The sequencer, the edge machine and the messages are unchanged. |
| The same, also on top of the node's own unsaved commits | Not built. It would save the 13% of turns that are left, but a conflict must hold for every copy of a commit, and for a chained one only the end of its turn sees to that. |

A brief request runs *optimistically* if no other writer of its volume is under way on its node, and none has lost in the last second (`sql/src/runner.rs`). A hot shop always has a writer under way, so it takes turns as before. Four things needed care:

- **A permit names a tenure**, which only a grant gave. The base now names the permit's tenure and a turn that nobody holds, as after a peek. The planted fault `commit-without-a-turn-in-any-tenure` shows a sale that applies twice without that.
- **The head may be behind.** So only a run that commits counts, and any other is repeated in a turn. A first draft had such a run confirm its reads. That passes over a commit with an id and no writes, so a resend got its statement's error in place of `ALREADY_SAVED`. A test on real nodes found that. The simulator could not, as it has no clients' ids.
- **A batch can stay open**, as when its `COMMIT` fails on a deferred key. It too runs again in a turn.
- **A refused plain commit is sent again**, and then waits up to 6 s for others' turns. An optimistic one gives up at once.

## Measurements

Old and new nodes ran side by side on four cores each, optimised without LTO, for 11 s after 8 s of warming, with `fencepost bench --scenario stores --median-mib 2 --largest-mib 16 --hot-mib 32 --nodes 3`. **Other work kept those cores full**, at a load of 80 to 130, so only the ratios mean anything. No sale failed, and no answer was wrong.

| options | figure | before | after |
|---|---|---|---|
| `--sql-over-http --rows --stores 300 --hot-volumes 0`, twice | nodes' µs a sale | 1,389; 1,381 | 1,271; 1,216 |
| `--sql-over-http --stores 1` | p99, ms | 92 | 92 |
| The same with `--flat-out --tills 240` | sales a second | 1,366 | 1,395 |
| `--stores 1 --flat-out`, through the extension | sales a second | 393 | 389 |

A write that fails or changes nothing now runs twice. The other cost is wasted runs where several nodes write one volume. These are counts from eight tiny volumes, which have no home, with a bucket of 20-80 ms:

| writers of a volume | sales | took a turn | of which after a wasted run |
|---|---|---|---|
| One node, 3 sales a second | 307 | 40 | 0 |
| Three nodes, 3 in all | 316 | 90 | 21 |
| Three nodes, 12 in all | 1,161 | 865 | 173 |

One cost is inferred. A sale that is sent just after its node is cut off, before the link counts as silent, can end as `OUTCOME_UNKNOWN`, where a request for a turn would have ended as `UNAVAILABLE`.
