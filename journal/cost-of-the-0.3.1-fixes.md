# What the fixes of release 0.3.1 cost on the commit path

`bin/fleet run server --duration 15s '--phase=--rate 400' '--phase=--rate 0'` ran on an otherwise idle 32-core VM, three times each for release 0.3.0 (`35f76b0e`) and for `e858acf0`, alternately.
Cells give the median and the range.

| Phase | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| Saturated | Commits/s | 71,200 (68,700-72,900) | 69,700 (68,400-70,000) |
| | p99, ms | 3.38 (3.26-3.82) | 3.44 (3.38-3.47) |
| | Storage CPU per commit, µs | 28.0 (27.2-32.2) | 28.3 (28.2-28.9) |
| | Client CPU per commit, µs | 117.7 (111.9-117.9) | 119.8 (119.0-122.1) |
| 400/s for each database | p99, ms | 11.9 (9.8-27.4) | 11.4 (11.1-13.0) |
| | Client CPU per commit, µs | 129.5 (127.2-135.2) | 132.7 (132.2-137.9) |

Only the saturated client's CPU lies outside the release's range, by about 2%. The `large` shape, the agent and readers are not measured here.

Two later comparisons with `35f76b0e` used the same method on a busier host:

| Shape, saturated | Commit | Commits/s of 0.3.0 | With the fixes |
|---|---|---|---|
| `server` | `f9a2df16` | 61,100 (56,500-63,000) | 60,300 (59,500-65,000) |
| `pool`, for 10 s | `fba19e08` | 608 (556-640) | 661 (659-712) |

In both, the whole run took 3% more CPU time. The pool's runs follow the [change of the lock queue](bug-busy-error-precedes-timeout.md), and their storage CPU per commit varied by a tenth.
