# What the code assumes of its dependencies

Each assumption was checked against the source of the locked version, or measured on Linux.

| Dependency | Assumption | Finding |
| --- | --- | --- |
| `ed25519-zebra` 5.0.1 | A batch and single checks give the same verdict. | Both decompress `A` and `R` alike, require a canonical `s`, and multiply by the cofactor. A batch can differ only by its 128-bit coefficients, which come from a cryptographic generator. |
| | The library refuses a key of small order. | **It does not,** as ZIP 215 requires. The ledger refuses such an issuer itself. Such a member key endangers only its own account. |
| `redb` 5.0.1 | A backend zeroes new positions, and fails a read beyond its length. | The trait requires both, and `backends_zero_new_positions_and_refuse_reads_beyond_their_length` tests them. |
| | A two-phase commit syncs the pages before it switches the header. | Its documentation says so. The default is one phase with checksums, which the page cache can satisfy after a failed sync. |
| | redb locks the file. | **Not with a custom backend:** the lock methods default to `Unsupported`. The store takes its own `flock`. |
| Linux UDP | A socket gets the receive buffer that it asks for. | **The kernel silently limits the request to `net.core.rmem_max`,** and then doubles it. With a limit of 4 MiB, requests of 4 and 64 MiB both held 6,553 datagrams of 200 bytes. |
| | A node's default buffer covers a pause of its receive thread. | 212,992 bytes held 166 datagrams of 200 bytes or 92 of 1,400 on loopback: 0.75 s at peak load. Later ones count as radio loss. |
