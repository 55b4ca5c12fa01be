# The sinks and the migrator as libraries

## The problem

A review of 0.6, by a model, found about 5,000 lines of sinks and migrator in the binary's `commands/`. No program could use them, as they took `clap`'s arguments and printed as they went.

## The decision

They are the crates `sink` and `migrate`. Each takes a plain `Settings`, and the binary keeps the arguments, the signals, the progress bar and the printing.

| question | choice | what lost |
|---|---|---|
| Where does the code go that the migrator shares with the shell? | The crate `sql-client`, with the stream of SQL over HTTP and the splitter of scripts. | In `client`, every application and the extension would link `reqwest` and the nodes' SQLite. In `migrate`, the shell would depend on a tool that it does not use. |
| How does a sink say that it is waiting? | Through `tracing`, which the binary prints as the same plain lines. | A callback would have had to reach the bucket's retries, the audit and the sender. A sink runs for months, so its warnings belong in a program's log anyway. |
| How does the migrator? | By a callback. | `tracing` does not fit, since progress replaces a bar's text, and a warning must first clear the bar. |

## What is left

Messages of the libraries still name the command's options, such as `--sasl`. `sql-client` depends on all of `sql`, for Hrana's types and SQLite's test of a whole statement.
