# What history positions and the new VFS cost

[History positions](history-positions.md), the [private WAL index](private-wal-index.md) and the [lock queue](lock-queue.md) all change the path of a commit.
These runs compare `dc3a28b`, which has them, with release 0.2.1. They alternated on an otherwise idle 32-core EPYC VM, and each cell has all three. The host delayed the first run of 0.2.1.

A row is a shape of `fleet run`. A number after its name is the offered rate of each database, and `tmpfs` is `server` in WAL mode without a disk. `reference` is a bare replicated append.

| Row | Code | Commits/s | p50, ms | p99, ms | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|---|
| slice-50 | 0.2.1 | 79916, 79709, 79860 | 8.847, 2.867, 2.802 | 44.040, 7.832, 7.438 | 38.9, 43.2, 42.8 | 221.7, 247.0, 242.0 |
| slice-50 | New | 79877, 79743, 79774 | 2.802, 2.769, 2.753 | 7.864, 11.665, 7.668 | 43.8, 44.3, 44.1 | 233.5, 235.4, 234.0 |
| slice | 0.2.1 | 115125, 155278, 160336 | 12.452, 8.520, 8.356 | 36.962, 35.127, 32.506 | 30.0, 23.9, 23.2 | 165.6, 149.1, 143.1 |
| slice | New | 168226, 176730, 176214 | 8.225, 7.832, 7.897 | 28.049, 26.739, 26.739 | 23.7, 22.5, 22.8 | 133.1, 127.0, 126.7 |
| server-400 | 0.2.1 | 38328, 40413, 41846 | 1619.001, 1434.452, 1216.348 | 2852.127, 2516.582, 2248.147 | 45.2, 42.8, 40.9 | 160.6, 142.9, 133.7 |
| server-400 | New | 53228, 53217, 53239 | 3.064, 2.589, 2.310 | 15.532, 12.255, 10.879 | 35.1, 34.8, 34.9 | 121.9, 113.0, 112.9 |
| server | 0.2.1 | 37908, 40506, 42256 | 2.916, 2.785, 2.687 | 11.338, 11.076, 10.617 | 47.4, 43.3, 41.2 | 165.8, 142.9, 133.9 |
| server | New | 60406, 65439, 67132 | 2.130, 1.942, 1.901 | 4.014, 3.916, 3.768 | 31.5, 28.9, 28.6 | 112.5, 99.8, 101.2 |
| server-wal | 0.2.1 | 54714, 62510, 67257 | 2.343, 2.040, 1.901 | 4.620, 4.080, 3.703 | 34.2, 30.9, 28.5 | 118.0, 101.2, 94.4 |
| server-wal | New | 60946, 63543, 65910 | 2.081, 1.982, 1.917 | 4.325, 4.391, 3.981 | 33.5, 32.0, 31.5 | 105.3, 96.8, 95.0 |
| server-driver | 0.2.1 | 56626, 63407, 66274 | 2.228, 1.991, 1.909 | 4.489, 3.965, 3.703 | 33.4, 31.7, 30.2 | 188.6, 181.6, 173.6 |
| server-driver | New | 66559, 71034, 74398 | 1.909, 1.794, 1.712 | 3.703, 3.359, 3.277 | 30.3, 28.2, 27.9 | 145.2, 136.8, 136.8 |
| tmpfs-400 | 0.2.1 | 53309, 53195, 53229 | 1.044, 0.930, 0.901 | 3.736, 3.195, 3.113 | 37.6, 37.1, 36.5 | 148.5, 140.8, 136.3 |
| tmpfs-400 | New | 53218, 53297, 53174 | 0.926, 0.901, 0.889 | 3.178, 2.998, 2.933 | 37.1, 36.3, 36.6 | 139.3, 132.2, 134.7 |
| tmpfs | 0.2.1 | 126554, 127834, 121997 | 0.958, 0.958, 0.995 | 2.638, 2.474, 2.621 | 26.1, 26.9, 24.9 | 115.6, 114.4, 111.2 |
| tmpfs | New | 124845, 127760, 116556 | 0.979, 0.958, 1.057 | 2.556, 2.425, 2.654 | 27.9, 25.1, 23.9 | 117.1, 107.9, 108.6 |
| lone | 0.2.1 | 1916, 2064, 1995 | 0.498, 0.459, 0.473 | 0.885, 0.844, 0.864 | 418.8, 368.7, 411.1 | 752.3, 705.3, 724.4 |
| lone | New | 2041, 2054, 2148 | 0.461, 0.463, 0.442 | 0.967, 0.819, 0.811 | 385.6, 393.0, 379.5 | 708.8, 687.0, 664.8 |
| wide | 0.2.1 | 475, 546, 515 | 2.015, 1.729, 1.851 | 4.981, 4.653, 4.751 | 876.4, 766.8, 836.6 | 3402.5, 3077.7, 3156.1 |
| wide | New | 526, 573, 583 | 1.810, 1.688, 1.663 | 4.096, 4.293, 3.785 | 886.3, 777.2, 756.0 | 3032.1, 2965.2, 2895.7 |
| cold | 0.2.1 | 2458, 2481, 2323 | 0.375, 0.371, 0.395 | 0.901, 0.877, 0.995 | 204.2, 204.9, 213.0 | 799.1, 790.6, 838.9 |
| cold | New | 2461, 2444, 2413 | 0.371, 0.377, 0.383 | 0.918, 0.909, 0.889 | 202.5, 205.9, 209.9 | 795.4, 792.1, 808.1 |
| reopen | 0.2.1 | 228, 249, 223 | 4.325, 3.981, 4.424 | 6.324, 5.767, 5.931 | 4798.1, 4317.1, 4814.0 | 2907.4, 2653.9, 2973.3 |
| reopen | New | 232, 229, 239 | 4.260, 4.358, 4.096 | 6.062, 5.898, 5.603 | 4820.6, 4819.5, 4612.9 | 2917.9, 2969.0, 2766.3 |
| reference-50 | 0.2.1 | 79771, 79725, 80101 | 2.131, 2.076, 2.072 | 4.801, 4.532, 4.514 |  |  |
| reference-50 | New | 79852, 79749, 79757 | 2.022, 2.016, 2.111 | 4.495, 4.329, 4.591 |  |  |
| reference | 0.2.1 | 277140, 279506, 281467 | 5.673, 5.576, 5.577 | 10.204, 10.074, 9.808 |  |  |
| reference | New | 281019, 288965, 281883 | 5.544, 5.416, 5.559 | 10.141, 10.003, 9.868 |  |  |

The gains with a rollback journal come from replacing the search of all open files with a hash table. The median storage CPU is 3% higher in `slice-50`, which has not been traced.
An earlier run had shown `reopen` 10% and `cold` 5% slower, with equal numbers of messages. That did not repeat.
