# One machine for an SQL stream, and forwarding in the simulator

## The problem

A review of 0.6 found "is a transaction open, and may it have committed?" inferred in eight files. The state lay in two flags, in a baton's `is_open`, in four signs around the baton, and in words that each file read anew.
Three [losses](bugs/failed-script-swallows-later-sales.md) had come from cases between those. And the simulator had its own copy of the loop that forwards a request, so the real one met no seeded faults.

## What was built

- `outcome::StreamState` has seven states and `step(state, event)`. The node asks it whether a statement may run, what to tell a driver, and whether a request might commit.
- A request's words are read once, into an `Intent`. A statement's are read into a `Verb`.
- The crate `forward` has the loop, its waits and its suspicion of peers. It knows neither HTTP nor SQLite. The node and the simulator each give it a way to send.
- The node's SQL and the extension cut words with the tokenizer of `dbfile`.

## Options

| question | options | choice |
|---|---|---|
| Where does a refusal put the state? | In the signed part of a new kind of baton, or in signs around the old one. | The signs. A node of 0.6 calls any other baton invalid, and a driver then drops its stream and saves its next statement alone. A node that is still starting also has no key. Two functions now translate signs and states, and nothing else reads them. |
| Does the baton need its state for "given up, and this request begins anew"? | 0.6 had one, which ran as an idle stream. | No. `GivenUp` runs like `Aborted`: a `BEGIN` that works ends it. So one that fails no longer frees the stream. |
| Does a lone `BEGIN` end a failure? | Never, as in 0.6; always; or only if the driver was told that the transaction is open. | The last. "Never" fails the first `transaction()` after each failed script. "Always" saves half a sale behind a driver's own `BEGIN`. |

## What the model found

The model has a program that goes on after errors, a driver that may send its own `BEGIN`, and the real machine. It has 621 states, and breaks a promise without any one of its eight rules.

My first version had no driver that forgets its transaction at a refusal. One rule was then needless, which showed that the driver was too kind.
With that driver, the fix that had just been made failed: an error rolls the sale back, the next request is refused, the driver sends `BEGIN`, and the rest is saved. A refusal now turns `Aborted` into `Refused`.
`test_a_lone_begin_after_a_refusal_saves_no_rest` failed on a real node before that change. I did not see a real driver take this path.

## The simulator

Its test of outcomes keeps its 100 seeds, its faults, its stalls and its checker. A sender still gives up after 20 to 1,500 ms, and now also when it suspects the peer.
"No time left" was a draw of 30% at each retry, and is now a real deadline, which is short for 30% of the sales. Each case that the test must reach is reached in at least 62 seeds, where it needs 10.
It catches all four faults that were planted in `forward`: silence, or a suspected peer, taken for a request that never left; a failed recall taken for a verdict; and an unknown outcome called unsaved.

## What is not done

- `Runner` still takes Hrana's types, which reach a dozen files of `sql`. Renaming them would have collided with the work on concurrent transactions in the same files.
- `Nesting` and `searched.rs` still guess from words what a refused request meant, since its body may be unread. That guess is one input of the machine, its `Aim`.
- The receiving end of a forwarded request is still in `node/src/http/sql/forward.rs`, as it decodes and runs SQL.
- The shell's `Splitter` keeps its own scanner, since it must resume inside a quote or a comment from line to line.
- A stream without state gets the same baton back, and there is no route `v1`. The manual says so.
