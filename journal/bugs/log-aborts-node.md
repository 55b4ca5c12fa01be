# A log that could not be written ended or froze nodes

- **Found by:** independent tests of the core and of the operator's tools, by models.
- **How it showed:** With a full disk or a closed pipe, each successor in a takeover aborted. With a pipe that nobody read, none took over.
- **Cause:** Lines were written on the runtime's threads, and the logging library reports a failed write with `eprintln!`, which panics.
- **Fix:** A thread of its own writes the log from a bounded queue. Lines that do not fit or fail are counted, and the next line says how many.
- **Test:** `test_a_node_takes_over_whatever_becomes_of_its_log`.
- **Cost:** One thread. A node that aborts can lose its last few lines, though not the message of the panic.
