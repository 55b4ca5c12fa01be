# Idle connections used up a node's open files

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** With a hard limit of 4,096 files and 4,300 idle connections, a new client got no answer. After a short outage the node could not dial its bucket, so connected tills failed too.
- **Cause:** The budget for connections knew only of memory, which had room for more of them than the node could open.
- **Fix:** That budget now leaves 4,096 files, or half of them if that is less. So the longest idle are closed, and busy ones and feeds get their usual shares of it.
- **Test:** `test_idle_connections_leave_open_files_for_a_new_till`.
- **Cost:** Under a limit of 4,096, a node keeps 2,048 plain connections, and 1,100 with TLS. Connections that were upgraded, as those of other nodes are, count against no limit on files.
