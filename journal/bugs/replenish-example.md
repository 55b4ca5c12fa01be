# The example revived a deleted shop, and ordered twice after a `REPLACE`

- **Found by:** an independent test, by a model, by reading.
- **How it showed:** `replenish.py`, catching up, wrote an order to a shop that had been deleted, which brought it back. A `REPLACE` of a low item looked like a new shortage.
- **Cause:** It wrote without looking at the shop, and judged each row alone, though a commit can delete a key and insert it again.
- **Fix:** Its transaction first checks that the shop has its table, and it compares each item's state before and after the whole commit.
- **Test:** `test_a_replaced_row_and_a_deleted_shop_get_no_order`.
- **Cost:** None.
