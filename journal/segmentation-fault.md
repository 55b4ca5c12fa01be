# The search for a segmentation fault

## The problem

In the checks of 0.6, one Python script died of SIGSEGV, and about 700 others did not. The script was not kept.

## What we tried

For 40 minutes on two cores, 4,368 random programs ran on 0.6's release build against one node, on Python 3.11 with SQLite 3.40 and on Python 3.12 with 3.54.
Each drew from about 40 statements, blocks, scripts, blobs, backups, `serialize` and unfinished cursors, with short turns and a rival that changed the schema.
Each also drew some of these: threads, a shared connection, closing it, daemon threads at exit, forks, timers that raise, eager garbage collection, an authorizer, an attached volume, `autocommit=False`, and the gRPC client.

All had `faulthandler`. Most ran for a second with `PYTHONMALLOC=debug` and glibc's `MALLOC_PERTURB_`, and 72 for 15 s under valgrind. Later runs favoured what had crashed, so the counts are no rates for real programs.

## What we saw

| crash | programs | cause | now |
|---|---|---|---|
| In a forked child, at a write | 30, nearly all from about 500 repeats of one seed | [Ours](bugs/forked-child-crashes-at-a-write.md) | Fixed. |
| One thread closes a connection while another writes | 7 | [Python's](bugs/close-crashes-another-threads-write.md), also on a file | Fixed in `fencepost.connect`. |
| At exit, in `PyGILState_Ensure` | 4 | A daemon thread was inside a statement, and SQLite called Python's authorizer after the interpreter had ended. | Open. It takes a daemon thread and an authorizer, and the process is already ending. |

Core files gave the place for some crashes of each kind, and the others were sorted by what their programs did.
The last kind did not show in 60 runs on a database in memory. The extension makes it likelier, as it runs pragmas in the middle of a statement, after waiting for a node.

Valgrind reported nothing in the extension or in SQLite. Its only reports were of `strncmp` in the dynamic loader, which we first took for finds.
Ten programs, all with threads, outlived their limit of 12 s, and were not looked into.

No program with one thread and no fork crashed. We cannot tell which of these, if any, the first script met.

## After the fixes

Another 790 programs ran on a debug build with both fixes, about 590 of them with the seed that had crashed children. None crashed in the extension, one crashed at exit as above, and two hung.
Two forked children died inside gRPC's own library, which had logged that another thread was in a call during the fork. That is a fourth way, and is open.

## Why Python alone does not mend the two that are left

We weighed these, and tried neither.

- **At exit.** An `atexit` handler could take each connection's lock for good, so that daemon threads stop outside SQLite. But a later handler that waits for such a thread would then hang, which is worse than a crash of a process that is ending.
- **At a fork.** `os.register_at_fork` could make the fork wait until no thread is inside gRPC. But a feed is one endless call, and gRPC has threads of its own that Python cannot see.
