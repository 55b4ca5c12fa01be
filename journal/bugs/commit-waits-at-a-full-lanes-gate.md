# A full lane held concurrent transactions back at their COMMIT

- **Found by:** reading, for the places at which a transaction that has begun can be refused. It was not seen on real nodes.
- **How it would show:** While a lane rations, a sale is refused at its `COMMIT`. Its shop's commits go in order, so each also waits at the lane's gate only once the last has passed it: a wait of 0.1 s allows 10 sales a second.
- **Cause:** A lane rations requests for turns, and a concurrent transaction asks for its turn last.
- **Fix:** Such a transaction passes the gate at its first request (`Service::admit`), and a reserved turn does not pass it.
- **Test:** `a_full_lane_holds_a_transaction_back_at_its_start_and_not_at_its_reserved_turn`, for the engine's part. The simulator does not run SQL.
- **Cost:** In a busy shop, a transaction that turns out only to read is rationed too. A serial transaction that begins with a lone `BEGIN` still meets the gate at its first write.
