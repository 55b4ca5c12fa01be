# A checksum on every put

**The problem.** Release 0.1 sent `UNSIGNED-PAYLOAD` and no checksum, on the argument that each object has a CRC of its own.
But that CRC is checked only by a reader, long after the commit is acknowledged. One bit flipped by a proxy gave a commit its
LSN, and after the next takeover every volume of that slot answered `damaged`.

| option | verdict |
|---|---|
| Read each object back | A second request before each acknowledgement. Not built. |
| Sign the payload, or send its SHA-256 | A cryptographic hash of every body on the commit path, which 0.1 had turned off for its cost. |
| `Content-MD5` | Nearly every store checks it, but it is slower still, and `object_store` does not send it with a put. |
| CRC-64/NVME | Chosen. One setting of `object_store`, computed by the same SIMD library as our own CRCs. We did not measure its cost apart. |

The risk was a store that takes the header and ignores it, as the algorithm is recent. So the test does not stop at "the
put succeeds": a loopback proxy flips a bit in the body, and the key must stay free (`tests/store/checksums.rs`). MinIO of
2025-01-20 answers 400. We have not tried older ones, or S3 itself.

The refusal needed no new rule. A 400 was already "unknown, send it again", and the repeat succeeds.
