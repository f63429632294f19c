# Four questions for separate machines

On one machine all nodes share a disk, which [limits both the load and a rebuild](rebuilds.md#the-disk-requests-of-a-copy). These questions are open. The sizes are estimates, from about 105 µs of storage CPU and 150 µs of client CPU for each uncached commit.
[The manual](../docs/scale.md#running-it) has the commands. Start each plan with a phase without a fault, in which the databases open.

| Question | Smallest cluster | Flags of `fleet machine` | Phase |
|---|---|---|---|
| 1. Does a node carry 133,000 commits/s with databases of 1 GB? If not, what limits it? | 5 storage and 12 application machines of 8 cores | `large --databases 1596 --processes 12 --rows 4600000` | `--rate 0 --warmup 150s --duration 60s` |
| 2. Do throughput and rebuild rate per node stay within 10% from 10 to 30 nodes? | 10 storage and 10 application machines of 4 cores, then 30 and 30 | `large`, with 133 databases for each process | The same, then at 70% of that rate `--warmup 30s --duration 120s --node-fault lose --node-rack 9` |
| 3. Do pools with group commit hold 400 commits/s through the loss of a zone, at 2 to 4 ms between zones? | 6 storage and 2 application machines of 4 cores, in three zones | `pool --databases 20 --processes 2 --group-commit` | `--warmup 30s --duration 60s --recovery 60s --node-fault external --nodes 2,5` |
| 4. Do power losses of many nodes under load lose nothing? | That of question 1 or 3 | As there | `--duration 60s --node-fault external --nodes 1,2,3` |

1. The peak needs about 14 cores, and 1 TB on each node. Smaller machines give only the rate per core. With small disks, lower `--rows` and `--memory-budget-mib` in proportion.
   Plans ignore `--write-buffer-mib` and `--page-cache-percent`. Set `write_buffer_mib` and `read_cache_mib` in the nodes' files, and limit their memory, or data that fits it gives the cached case.
2. Pass `-- --lost-timeout 15s` to `fleet init`, and the smaller cluster's rate to `fleet report --baseline-rate`. The share of repair needs 13 s to reach its maximum, so a short rebuild understates the rate.
   Give each remaining node the same bytes to copy at both sizes. A phase with `--node-fault kill --recovery 20s` also shows whether the [peak after a restart](absent-nodes.md#measurements) comes from the shared disk.
3. Use `fleet init --zones 3`, with the monitors on the first three hosts. Cut the zone off in the network, because `--node-fault kill` leaves its monitor running. Pools cannot be combined with `--app-fault`.
4. A power loss also ends `fleet machine`, which cannot resume. Run `sync` after the set-up, which saves its copy of the configuration in a directory below `--data`.
   Afterwards start `picket node` and `picket monitor` with the files there. `fleet report` then fails for those machines' missing phases, but still prints the number of verified databases.

## Rehearsals with processes

| For question | Run | Outcome |
|---|---|---|
| 2 | [Ten nodes and a lost rack](rebuilds.md#racks) | The report lacked the rebuild's rate, and now has it |
| 3 | Six nodes in three zones, pools of 8, without group commit or delay | Plans lacked zones and pools. Three databases now kept 400 commits/s each while a zone's nodes were down, and were verified |
| 4 | `SIGKILL` for three of five storage machines, with two of three monitors, and a start by hand after 3 s | No commit failed, and 20 of 20 databases were verified |
| 4 | `SIGKILL` for all six storage machines and all monitors at `5bd6c0af`, on tmpfs at 500 commits/s, and a start after 1 s | No commit failed, the p99.9 was 3.5 s, and 10 of 10 databases were verified. A kill keeps unflushed writes, so this does not answer the question |

## Not run for release 0.3.0

The time ended before a cluster was started, so all four questions remain open. The available machines have 32 GiB of disk, of which 8 GiB can lose unflushed writes, and a round trip of at least 2 ms.
That corrects the sizes above. These too are estimates.

| Question | Wrong guess | Corrected plan |
|---|---|---|
| 1 | 1,596 databases of 1 GB need 960 GB on each node. About 20 fit, and at 10 ms a commit they offer only 2,000 commits/s | 5 storage and 5 application machines of 8 cores. One run with `--databases 20 --rows 4600000` for the cost of a commit, and one with `--databases 1000 --rows 92000` for the rate |
| 2 | The default rows need 40 GB on each node | `--rows 115000 --memory-budget-mib 51`, which gives 10 GB, with `write_buffer_mib` 12.4 and `read_cache_mib` 380 |
| 4 | That the pools of question 3 suffice. Their verification fails if a commit that returned an error was stored | The machines of question 3, with `large --databases 100 --processes 2 --rows 23000` beside the pools |

## Results on separate machines

Questions 3 and 4 ran once. Questions 1 and 2 have not run.

- **Question 3: no.** Pools made 375 commits/s in health, and 332 and 303 through the loss of a zone, without an error. 19 of 20 databases were verified. The other looks like a race of the checker at the open, which is not proven.
- **Question 4: no loss was seen** in five power losses, three of all nodes and two of four of the six. All 100 databases with one connection were verified.
  The 10 pools are unverified: each holds 1 to 6 more commits than were acknowledged, and the checker cannot resolve their 80 commits of unknown outcome.
