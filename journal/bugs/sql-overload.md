# SQL collapsed under overload (fixed)

- **How it showed:** Three nodes on one core, offered twice the sales that they could carry, saved 2 to 5% of what they could carry. Sales got `OUTCOME_UNKNOWN` and `SQLITE_INTERRUPT`.
- **Cause:** Every sale started. Each of its steps then waited behind thousands of tasks, so it ran out of time with its work half done. The gate for [HTTP starts](short-of-cpu.md#a-crowd-of-http-clients) did not cover SQL.
- **Fix:** SQL and those starts wait in one queue (`node/src/bounds/admission.rs`), before their bodies are decoded. Sixteen start for each thread in a round of the node's tasks.
  Once the queue has stood for 2 s, whoever has waited 0.25 s is refused. A call that another node has passed on may wait 2 s, and one of an open transaction does not wait.
- **A wrong guess:** we took `yield_now` for a round. Tokio moves a thread's overflow to a shared queue, and visits that only now and then, so a task that yields passes all of it.
  Started sales piled up there: their median was 4 s, and hundreds a second ended in doubt. A round now goes through the shared queue whenever that has tasks.
- **Hot shops:** a round lasts tens of milliseconds in an overload, and a shop's writers run one after another. So those that queue share one task (`sql/src/runner/write_queue.rs`).

Each row is one run of 20 or 30 s, on a machine with a load of 50 to 80. What the nodes carry was measured just before, and moved by a fifth between runs.

| nodes, and a sale's CPU | offered | saved, of what they carry | other answers |
|---|---|---|---|
| Three on one core, 0.35 ms; rounds by `yield_now` | 2 times | 43%; 72% | refusals, doubts and timeouts |
| The same, with true rounds | 2 times | 104% | refusals only |
| The same | 3 times | 64% | refusals only |
| Two with a core each, 0.6 ms | 3 times | 79% | refusals only |

- **What is left:** The aim was 90% at three times. A refusal still costs its HTTP request, which by these figures is 60 to 80 µs, so only sales of over about 1.5 ms would reach that.
  A home whose guests alone are too many refuses nearly all of its own clients. The queue sees neither the loop's thread nor the wait for a thread to prefetch on.
  Each volume's share of the memory for requests stays: writers behind a stuck transaction use no CPU, so no delay shows them.
- **A later profile** of the three nodes, at 47%, gave a refusal about 45 µs against a sale's 240. Some 20 of them are the kernel's, and the rest is spread thinly over HTTP and the runtime. The kernel's part alone allows only 82% there.
  Two nodes that carry 4,800 sales of 0.4 ms saved 3,700 when offered 12,000. Refusing on arrival would spare a task's second run, but was not built: the short wait also slows tills that try again at once.
- **Since then** requests [wait for 2 s, and a full queue refuses them on arrival](../sql-waits-and-is-refused.md).
- **A test of what is left,** expected to fail: `test_a_node_saves_nine_tenths_of_its_capacity_when_offered_three_times_that`. It takes over 20 s of two cores, so it runs only with `FENCEPOST_OVERLOAD=1`. A debug build on one core saved 63% and 81% in two runs. The simulator [does not show the loss](../cost-of-0.6.md), and no test shows it for pages.
- **Tests:** `test_sql_overload.py`, in which nothing was refused without the fix, and the rule's own. For sessions, `a_crowd_of_begins_starts_in_rounds_and_counts_as_reached_only_then`.
