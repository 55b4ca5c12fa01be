# What became of an SQL request

[Homes](homes.md) brought permits and recalls, and later bugs brought bans and spent batons. Their rules lay in five crates, inside loops that also did the I/O, and only tests on real processes reached them.

## The choice

`crates/outcome` now decides, without I/O. `Forwarding` and `Inquiry` name their next step and take its result. They are small `Copy` values with `Hash`, so a model's state simply contains them, and the model runs the node's own code.

| option | why not |
|---|---|
| One type for all roles | The sender, the holder and the sequencer are on different nodes, and share no state. So each role has a type, in one crate. |
| Async functions over a trait | The simulator could run them, but a model cannot copy or hash a future. |
| The whole of `node` and `sql` in the simulator | SQLite runs on threads that block, and HTTP on sockets. Neither replays. |

## What checks it

- **Stories**, in `outcome/tests/stories.rs`.
- **Two models**, `forwarded` and `cancelled`. Each has two tenures, a deposed sequencer that goes on answering, and permits that run out after two commits. Each of their 13 rules has a counterexample when it is dropped.
- **The simulator** (`sim/src/outcomes.rs`) passes sales between real engines under all 18 kinds of fault, and compares each answer with the history.

Not covered: the search for a client's id (`sql/src/ids/`) is one line in the model and absent from the simulator, and has its own seeded test. `Forwarding::to_holder` has only stories. The node's driver of `Forwarding`, and which gone streams need an inquiry (`Streams::resume`), are still tested only on real processes.

## What it found

[A cancelled transaction could still commit](bugs/recall-forgotten-before-the-ban.md). Also, a second recall of an id replaced the first one's limit, even with a lower one. It now keeps the higher.

A wrong turn: the first `cancelled` model never ended, as its deposed sequencer accepted one id again and again.
