# Connections without a token each held a frame of 1 MiB

- **Found by:** a review of earlier records, by a model.
- **How it showed:** 1,800 silent connections took a node of 1 GiB past its memory.
- **Cause:** HTTP/2 buffers a whole frame before the node sees any of it.
- **Fix:** A frame is at most 32 KiB. A connection then costs a small fixed amount, and the limit on open files bounds their number.
- **Test:** `test_a_frame_of_http_2_is_no_larger_than_any_connections_buffer`.
- **Cost:** Uploads use more frames. Not measured.
