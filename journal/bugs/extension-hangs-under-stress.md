# Two fixes of the extension could hang a program

- **Found by:** a model that looked for a segmentation fault in Python, with random statements, threads, signals and exits under `-X dev`. No release had either bug.

| how it showed | cause | fix | test |
|---|---|---|---|
| In a shop with a full-text index, a write on a thread's second connection waited for ever for the first. | The guard runs a statement at each lock, which starts the count of SQLite's busy handler again. | The extension times those tries itself. | `test_a_wait_for_the_own_thread_ends_in_a_shop_with_full_text` |
| On Python 3.12, two threads that made their first connections at once stopped the process. | The second load held Python's lock while it waited for the first, which runs Python code. | It does not wait. | `test_two_threads_can_load_it_at_once` |

- **Cost:** None.
- **Left, by reading:** A busy handler of the program's own, which goes by that count, can still wait for ever for its own thread.
