# Crates that show the architecture

## Problem

In 0.3.0 the crate `gateway` was a server, the operator's client and an IEC 104 station, and the client imported the
gateway's `view`. No module owned the order of commands: it was judged in the client, in four checks in an HTTP handler,
in `Admission` and in the flood. The stop protocol lay in `node`, behind a mutex and a file, so the simulator could not run
it. The meter was a directory of `settlement`, and the layouts of earlier releases lay beside the live types.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The limits that client and gateway share, and `Refusal` | In `api`, or in `commands` | `commands`. `api` converts `StopOrder`, so the other direction is a cycle. The cost is `utoipa` in a crate without I/O |
| The HTTP server of the gateway and the station | In `api`, or a crate | The crate `http-server`. In `api`, every user of a JSON type would depend on `node` and on TLS |
| The stop's storage | A trait for the file, or events | `poll_store` and `handle_stored`, so that a test can crash a node between them. `node` keeps the mutex and `stop.bin` |
| The rules for a request, which were methods of `FleetView` | Move the view, or pass what they read | `SubmissionContext` has the eight values that they read. The handler's four checks are one call |
| `StopState` and `KeyHistory` | `commands`, or `types` | They stay in `types`, because the service interface names them |
| `migration` | Above the stores, converting each file once, or below them | Below. Signatures cover the old encodings, so the files cannot be rewritten and must stay readable |
| How much of the ledger of 0.1.0 moves | All, or the layouts | The layouts and their keys. The queries, the reports and the recovery need SQLite, `settlement` and the live ledger, on which `fleet` would then depend. They stay in `ledger/src/v1` |

Old formats that stay with their owners: `settlement/src/version_2.rs`, because a sealed statement is opened inside
`settlement` and names its types; `ledger/src/close/v1_records.rs`, which is part of the close; and the SQL migrations of the
gateway's stores. So `migration` protects the layouts from accidental change, but has not taken 0.1.0 off the ledger's live paths.

## Build times

Seconds of wall time after appending a function to one file: the range of three incremental builds, in the `dev` profile,
on 4 cores of a machine with other builds on its other cores. Before is `08d2a976`, after is `3c400eb1`.

| Edited file | Its crate's unit tests, before | After | All binaries, before | After |
|---|---|---|---|---|
| The client's `issuer.rs` | 3.5 to 3.9 | 1.7 to 1.9 | 6.2 to 7.0 | 6.6 to 7.3 |
| The stop's `register.rs` | 0.6 to 0.7 | 0.9 to 1.1 | 6.7 to 8.5 | 7.0 to 7.6 |
| The meter's `step.rs` | 1.6 to 1.9 | 0.7 to 0.8 | 7.8 to 8.9 | 9.2 to 10.4 |

The tests of the client and of the meter build in half the time. The binaries build no faster, and after an edit of the meter
about 1.5 s slower: everything above it is still compiled, and there are seven crates more. The split pays in dependencies that
the compiler enforces, not in build time. Clean builds were not compared.

## What failed

- `impl IntoResponse for Refusal` broke the orphan rule once `Refusal` had left the gateway. A wrapper in the gateway compiled,
  but the client's tests script gateways with the real status codes. `ErrorResponse` therefore lives in `api`, which depends on `axum`.
- The test of a stop's delivery needed both a mesh of four hosts and a failing disk. It is now two tests: the mesh in `commands`,
  and the disk in `node`.

## Import cycles

Six cycles between files went, in `audit`, the close and the ledger's repair. Each was a shared type or function that lay in one
of its users, and moved to a file below both.
