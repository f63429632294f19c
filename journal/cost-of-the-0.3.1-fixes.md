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

Only the saturated client's CPU lies outside the release's range, by about 2%. The agent and readers are not measured here.

Two later comparisons with `35f76b0e` used the same method on a busier host:

| Shape, saturated | Commit | Commits/s of 0.3.0 | With the fixes |
|---|---|---|---|
| `server` | `f9a2df16` | 61,100 (56,500-63,000) | 60,300 (59,500-65,000) |
| `pool`, for 10 s | `fba19e08` | 608 (556-640) | 661 (659-712) |

In both, the whole run took 3% more CPU time. The pool's runs follow the [change of the lock queue](bugs/bug-busy-error-precedes-timeout.md), and their storage CPU per commit varied by a tenth.

## The release

The first command ran again for `35f76b0e` and `99ac3b64`, on a quiet host. Later commits do not change a successful commit's path.

| Phase | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| Saturated | Commits/s | 68,300 (64,800-69,400) | 65,400 (64,800-68,000) |
| | p99, ms | 3.42 (3.38-4.10) | 3.80 (3.59-3.80) |
| | Storage CPU per commit, µs | 28.6 (28.3-32.9) | 30.4 (29.6-30.7) |
| | Client CPU per commit, µs | 119.0 (118.7-125.7) | 127.4 (118.5-129.3) |
| 400/s for each database | p99, ms | 13.6 (11.3-26.6) | 13.3 (12.5-14.5) |
| | Client CPU per commit, µs | 132.2 (129.9-135.6) | 137.5 (137.1-139.0) |

The client's CPU lies outside the range of 0.3.0 in both phases, by 7 and 4% in the median. The other medians lie inside it.

## Large databases

The `large` command of [the manual](../docs/performance.md) ran in the same way for `35f76b0e` and `9ded15e7`. The host kept the VM's processors waiting for 706 s in one run of 0.3.0,
and for 294 and 435 s in two runs with the fixes; the other three waited for 3 to 28 s.

| Phase | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| Saturated | Commits/s | 22,200 (9,650-23,400) | 21,000 (17,500-22,900) |
| | p99, ms | 5.44 (5.21-22.3) | 5.67 (5.47-8.26) |
| | Storage CPU per commit, µs | 172 (163-239) | 179 (162-186) |
| | Client CPU per commit, µs | 251 (232-346) | 274 (256-288) |
| 50/s for each database | p99, ms | 4.16 (4.01-49.3) | 4.72 (4.52-7.50) |
| | Storage CPU per commit, µs | 477 (468-484) | 484 (479-485) |
| | Client CPU per commit, µs | 403 (398-529) | 435 (420-444) |

Every median lies inside the range of 0.3.0 or at its edge, but one disturbed run makes that range wide. Against its two undisturbed runs, every run with the fixes has more client CPU,
by 8 to 9% in the median, and a higher p99 at 50 commits/s. So that is probably a cost. Its cause was not profiled.
